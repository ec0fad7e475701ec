package io.twinsite.model;

import java.util.Arrays;

/**
 * A reusable view of a {@link Content} whose body and user attributes are ranges of arrays. A method that receives a view
 * must not keep it or its arrays.
 */
public final class ContentView {
    private static final byte[] NO_BYTES = {};

    /** Follows the client's 32 bits in the encoded flags. */
    private static final long HAS_EXPIRY = 1L << Integer.SIZE;

    private long expiryMillis;
    private int flags;
    private int encoding;
    private byte[] bodyBuffer = NO_BYTES;
    private int bodyOffset;
    private int bodyBytes;
    private byte[] attributeBuffer = NO_BYTES;
    private int attributeOffset;
    private int attributeBytes;
    private int bodyChecksum;
    private boolean hasBodyChecksum;

    public ContentView wrap(Content content) {
        wrapBody(content.flags(), content.encoding(), content.body(), 0, content.body().length);
        byte[] attributes = content.userAttributes().getEncoding();
        setAttributes(attributes, 0, attributes.length);
        expiryMillis = content.expiryMillis();
        return this;
    }

    /** Views the result of {@link Content#writeTo} at the position of {@code reader}, and advances past it. */
    public ContentView wrap(ByteReader reader) {
        // The SDKs set only the top byte of flags, so the byte-reversed value is a one-byte varint.
        long encodedFlags = reader.readVarLong();
        flags = Integer.reverseBytes((int) encodedFlags);
        expiryMillis = (encodedFlags & HAS_EXPIRY) == 0 ? Content.NO_EXPIRY : reader.readVarLong();
        encoding = reader.readVarInt();
        int length = reader.readVarInt();
        setBody(reader.getBuffer(), reader.skipBytes(length), length);
        length = reader.readVarInt();
        setAttributes(reader.getBuffer(), reader.skipBytes(length), length);
        return this;
    }

    /** Views a content without user attributes or an expiry time. */
    public ContentView wrapBody(int newFlags, int newEncoding, byte[] buffer, int offset, int length) {
        flags = newFlags;
        expiryMillis = Content.NO_EXPIRY;
        encoding = newEncoding;
        setBody(buffer, offset, length);
        setAttributes(NO_BYTES, 0, 0);
        return this;
    }

    /** Views {@link Content#EMPTY}, which releases the arrays. */
    public ContentView clear() {
        return wrapBody(0, Content.RAW, NO_BYTES, 0, 0);
    }

    /** Views another encoding of the body, and keeps the other fields. */
    public void replaceBody(int newEncoding, byte[] buffer, int offset, int length) {
        encoding = newEncoding;
        setBody(buffer, offset, length);
    }

    /** See {@link Content#expiryMillis}. */
    public long getExpiryMillis() {
        return expiryMillis;
    }

    public void setExpiryMillis(long expiryMillis) {
        this.expiryMillis = expiryMillis;
    }

    public int getFlags() {
        return flags;
    }

    public int getEncoding() {
        return encoding;
    }

    public byte[] getBodyBuffer() {
        return bodyBuffer;
    }

    public int getBodyOffset() {
        return bodyOffset;
    }

    public int getBodyBytes() {
        return bodyBytes;
    }

    public int getUserAttributeBytes() {
        return attributeBytes;
    }

    /** Returns the {@link Content#getSizeBytes} of the content. */
    public int getSizeBytes() {
        return bodyBytes + attributeBytes;
    }

    /** Returns the CRC32C of the body: the stored one for the content of a record, and otherwise one computed once. */
    public int getBodyChecksum() {
        if (!hasBodyChecksum) {
            setBodyChecksum(Checksums.computeCrc32c(bodyBuffer, bodyOffset, bodyBytes));
        }
        return bodyChecksum;
    }

    public Content decodeContent() {
        return decodeWithBody(
                bodyBytes == 0 ? NO_BYTES : Arrays.copyOfRange(bodyBuffer, bodyOffset, bodyOffset + bodyBytes));
    }

    /** Returns the content with {@code body} in place of its own, which is not read. */
    public Content decodeWithBody(byte[] body) {
        return new Content(
                flags,
                encoding,
                body,
                Attributes.copyOf(attributeBuffer, attributeOffset, attributeBytes),
                expiryMillis);
    }

    /** Writes what {@link #wrap(ByteReader)} and {@link Content#readFrom} read. */
    public void writeTo(ByteWriter writer) {
        writeFields(bodyBytes, writer);
    }

    /** Like {@link #writeTo}, with an empty body. */
    void writeWithoutBody(ByteWriter writer) {
        writeFields(0, writer);
    }

    // Storing a reference in a long-lived object costs a write barrier, so an unchanged one is not stored.
    void setBody(byte[] buffer, int offset, int length) {
        if (bodyBuffer != buffer) {
            bodyBuffer = buffer;
        }
        bodyOffset = offset;
        bodyBytes = length;
        hasBodyChecksum = false;
    }

    void setBodyChecksum(int checksum) {
        bodyChecksum = checksum;
        hasBodyChecksum = true;
    }

    private void setAttributes(byte[] buffer, int offset, int length) {
        byte[] retainedBuffer = length == 0 ? NO_BYTES : buffer;
        if (attributeBuffer != retainedBuffer) {
            attributeBuffer = retainedBuffer;
        }
        attributeOffset = length == 0 ? 0 : offset;
        attributeBytes = length;
    }

    private void writeFields(int writtenBodyBytes, ByteWriter writer) {
        long encodedFlags = Integer.toUnsignedLong(Integer.reverseBytes(flags));
        if (expiryMillis == Content.NO_EXPIRY) {
            writer.writeVarLong(encodedFlags);
        } else {
            writer.writeVarLong(encodedFlags | HAS_EXPIRY);
            writer.writeVarLong(expiryMillis);
        }
        writer.writeVarLong(encoding);
        writer.writeBytes(bodyBuffer, writtenBodyBytes == 0 ? 0 : bodyOffset, writtenBodyBytes);
        writer.writeBytes(attributeBuffer, attributeOffset, attributeBytes);
    }
}
