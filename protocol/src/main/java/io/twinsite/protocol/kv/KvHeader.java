package io.twinsite.protocol.kv;

import io.netty.buffer.ByteBuf;
import io.twinsite.model.MalformedDataException;

/** The fixed-size start of a frame. Framing, extras, key and value follow it in that order. */
public record KvHeader(
        int magic,
        int opcode,
        int datatype,
        int partitionOrStatus,
        int opaque,
        long cas,
        int framingLength,
        int extrasLength,
        int keyLength,
        long valueLength) {
    public static final int SIZE_BYTES = 24;

    /** Consumes {@link #SIZE_BYTES} bytes of {@code input}. */
    static KvHeader readFrom(ByteBuf input) {
        var header = peekFrom(input);
        input.skipBytes(SIZE_BYTES);
        return header;
    }

    /** Decodes the next {@link #SIZE_BYTES} bytes of {@code input} without consuming them. */
    public static KvHeader peekFrom(ByteBuf input) {
        long first = input.getLong(input.readerIndex());
        long second = input.getLong(input.readerIndex() + Long.BYTES);
        int magic = (int) (first >>> 56);
        validateMagic(magic);
        boolean framed = magic == KvMagic.FRAMED_REQUEST;
        int framingLength = framed ? (int) (first >>> 40) & 0xFF : 0;
        int keyLength = (int) (first >>> 32) & (framed ? 0xFF : 0xFFFF);
        int extrasLength = (int) first >>> 24;
        return new KvHeader(
                magic,
                (int) (first >>> 48) & 0xFF,
                (int) first >>> 16 & 0xFF,
                (int) first & 0xFFFF,
                (int) second,
                input.getLong(input.readerIndex() + 2 * Long.BYTES),
                framingLength,
                extrasLength,
                keyLength,
                computeValueLength(second >>> 32, framingLength, extrasLength, keyLength));
    }

    public void writeTo(ByteBuf output) {
        long first = Integer.toUnsignedLong(magic << 24 | opcode << 16 | framingLength << 8 | keyLength);
        output.writeLong(first << 32 | Integer.toUnsignedLong(extrasLength << 24 | datatype << 16 | partitionOrStatus));
        output.writeLong(getBodyLength() << 32 | Integer.toUnsignedLong(opaque));
        output.writeLong(cas);
    }

    private static long computeValueLength(long bodyLength, int framingLength, int extrasLength, int keyLength) {
        long valueLength = bodyLength - framingLength - extrasLength - keyLength;
        if (valueLength < 0) {
            throw new MalformedDataException(
                    "frame body is shorter than its parts: body_bytes=%d, framing_bytes=%d, extras_bytes=%d, key_bytes=%d"
                            .formatted(bodyLength, framingLength, extrasLength, keyLength));
        }
        return valueLength;
    }

    static void validateMagic(int magic) {
        switch (magic) {
            case KvMagic.REQUEST, KvMagic.FRAMED_REQUEST, KvMagic.RESPONSE, KvMagic.SERVER_PUSH -> {}
            default ->
                throw new MalformedDataException(
                        "input is not a Couchbase binary protocol frame: magic=0x%02x".formatted(magic));
        }
    }

    /** Returns the number of bytes that follow the header. */
    public long getBodyLength() {
        return valueLength + framingLength + extrasLength + keyLength;
    }
}
