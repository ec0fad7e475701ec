package io.twinsite.model;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A reusable view of an encoded {@link Document}, or of only its key and metadata. Storage copies the encoded parts
 * instead of decoding and encoding them again. A method that receives a view must not keep it or its buffer.
 */
public final class EncodedDocument {
    private static final byte[] NO_BYTES = {};
    private static final int VECTOR_BYTES = 2 * Long.BYTES;

    private byte[] buffer = NO_BYTES;
    private @Nullable Key key;

    private int startOffset;
    private int metadataOffset;
    private int localAttributesOffset;
    private int contentOffset;
    private int bodyPrefixOffset;
    private int bodyOffset;
    private int bodyBytes;
    private int userAttributeBytes;
    private int endOffset;

    private Site site = Site.EAST;
    private long timestamp;
    private long eastTimestamp;
    private long westTimestamp;
    private int state;
    private long cas;
    private long changeSequence;

    /** Views the document at the position of {@code reader}, with the validation of {@link Document#readFrom}. */
    public void wrapDocument(ByteReader reader) {
        wrapMetadata(reader);
        reader.readVarLong();
        reader.readVarInt();
        bodyPrefixOffset = reader.getPosition();
        bodyBytes = reader.readVarInt();
        bodyOffset = reader.skipBytes(bodyBytes);
        userAttributeBytes = reader.readVarInt();
        reader.skipBytes(userAttributeBytes);
        endOffset = reader.getPosition();
    }

    /** Views the key and the {@link DocumentMetadata} at the position of {@code reader}. The view has no content. */
    public void wrapMetadata(ByteReader reader) {
        int keyOffset = reader.getPosition();
        wrapMetadata(Key.readFrom(reader), keyOffset, reader);
    }

    /** Like {@link #wrapMetadata(ByteReader)}, with {@code reader} just past {@code decodedKey}, which starts at {@code keyOffset}. */
    public void wrapMetadata(Key decodedKey, int keyOffset, ByteReader reader) {
        buffer = reader.getBuffer();
        startOffset = keyOffset;
        key = decodedKey;
        metadataOffset = reader.getPosition();
        eastTimestamp = reader.readLong();
        westTimestamp = reader.readLong();
        site = Site.fromId(reader.readByte());
        timestamp = getVectorEntry(site) + reader.readVarLong();
        state = DocumentMetadata.readState(reader);
        cas = timestamp + reader.readVarLong();
        changeSequence = reader.readVarLong();
        localAttributesOffset = reader.skipBytes(reader.readVarInt());
        contentOffset = reader.getPosition();
        bodyOffset = contentOffset;
        bodyBytes = 0;
        userAttributeBytes = 0;
        endOffset = contentOffset;
    }

    /** Releases the buffer. */
    public void clear() {
        buffer = NO_BYTES;
        key = null;
    }

    public boolean isEmpty() {
        return key == null;
    }

    public Key getKey() {
        return Objects.requireNonNull(key);
    }

    public boolean hasContent() {
        return contentOffset < endOffset;
    }

    public long getTimestamp() {
        return timestamp;
    }

    public Site getSite() {
        return site;
    }

    public long getCas() {
        return cas;
    }

    public long getChangeSequence() {
        return changeSequence;
    }

    public boolean isDeleted() {
        return state == DocumentMetadata.DELETED;
    }

    public boolean inheritsAttributes() {
        return state == DocumentMetadata.LIVE_WITH_INHERITED_ATTRIBUTES;
    }

    public long getVectorEntry(Site entrySite) {
        return entrySite == Site.EAST ? eastTimestamp : westTimestamp;
    }

    /** Returns the offset of the local attributes' length-prefixed names and values in {@link #getBuffer}. */
    public int getLocalAttributesOffset() {
        return localAttributesOffset;
    }

    public int getLocalAttributeBytes() {
        return contentOffset - localAttributesOffset;
    }

    public byte[] getBuffer() {
        return buffer;
    }

    /** Returns the offset of the encoding in {@link #getBuffer}. */
    public int getStartOffset() {
        return startOffset;
    }

    public int getEncodedBytes() {
        return endOffset - startOffset;
    }

    /** Returns the encoded size of the key and the metadata. */
    public int getHeadBytes() {
        return contentOffset - startOffset;
    }

    /** Returns the offset of the body in {@link #getBuffer}. */
    public int getBodyOffset() {
        return bodyOffset;
    }

    public int getBodyBytes() {
        return bodyBytes;
    }

    /** Returns the {@link Content#getSizeBytes} of the content. */
    public int getContentBytes() {
        return bodyBytes + userAttributeBytes;
    }

    public DocumentMetadata decodeMetadata() {
        return DocumentMetadata.readFrom(createReader(metadataOffset));
    }

    /** Requires {@link #hasContent}. */
    public Document decodeDocument() {
        return new Document(getKey(), decodeMetadata(), Content.readFrom(createReader(contentOffset)));
    }

    /** Writes the key, the metadata and, if there is content, that content with an empty body. */
    public void writeWithoutBody(ByteWriter writer) {
        if (hasContent()) {
            writeRange(startOffset, bodyPrefixOffset, writer);
            writer.writeBytes(NO_BYTES);
            writeRange(bodyOffset + bodyBytes, endOffset, writer);
        } else {
            writeRange(startOffset, endOffset, writer);
        }
    }

    /** Writes the key, the version, the vector and the content, as {@link Mutation#writeTo} does. */
    void writeReplicatedFields(ByteWriter writer) {
        writeRange(startOffset, metadataOffset, writer);
        writer.writeLong(timestamp);
        writer.writeByte(site.getId());
        writer.writeRaw(buffer, metadataOffset, VECTOR_BYTES);
        writeRange(contentOffset, endOffset, writer);
    }

    private void writeRange(int fromOffset, int toOffset, ByteWriter writer) {
        writer.writeRaw(buffer, fromOffset, toOffset - fromOffset);
    }

    private ByteReader createReader(int offset) {
        return new ByteReader(buffer, offset, endOffset - offset);
    }
}
