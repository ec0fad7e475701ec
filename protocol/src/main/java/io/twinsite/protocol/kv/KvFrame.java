package io.twinsite.protocol.kv;

import io.netty.buffer.ByteBuf;

/**
 * One request, response or server push.
 *
 * @param partitionOrStatus a request's partition, or a response's {@link KvStatus}
 * @param opaque chosen by the client and copied into the response; responses arrive in any order
 * @param framing empty unless {@code magic} is {@link KvMagic#FRAMED_REQUEST}
 */
public record KvFrame(
        int magic,
        int opcode,
        int datatype,
        int partitionOrStatus,
        int opaque,
        long cas,
        byte[] framing,
        byte[] extras,
        byte[] key,
        byte[] value) {
    public static final byte[] NO_BYTES = {};
    public static final int DATATYPE_RAW = 0;
    public static final int DATATYPE_JSON = 1;

    /** The CAS that a read of a locked document reports. */
    public static final long LOCKED_CAS = -1L;

    /** Stands for the extras of {@link #createCasTokenResponse}, which are computed when the frame is written. */
    private static final byte[] CAS_TOKEN_EXTRAS = new byte[2 * Long.BYTES];

    /** Returns a success with a mutation token whose timestamp is {@code cas}, without allocating the token. */
    public static KvFrame createCasTokenResponse(int opcode, int opaque, long cas, byte[] value) {
        return new KvFrame(
                KvMagic.RESPONSE,
                opcode,
                DATATYPE_RAW,
                KvStatus.SUCCESS,
                opaque,
                cas,
                NO_BYTES,
                CAS_TOKEN_EXTRAS,
                NO_BYTES,
                value);
    }

    public static KvFrame createRequest(
            int opcode, int partition, int opaque, long cas, byte[] extras, byte[] key, byte[] value) {
        return new KvFrame(KvMagic.REQUEST, opcode, DATATYPE_RAW, partition, opaque, cas, NO_BYTES, extras, key, value);
    }

    public int getSizeBytes() {
        return KvHeader.SIZE_BYTES + framing.length + extras.length + key.length + value.length;
    }

    public void writeTo(ByteBuf output) {
        writeHeadTo(output);
        writePart(output, value);
    }

    /** Writes everything that precedes the value. */
    public void writeHeadTo(ByteBuf output) {
        output.writeInt(magic << 24 | opcode << 16 | framing.length << 8 | key.length);
        output.writeInt(extras.length << 24 | datatype << 16 | partitionOrStatus);
        output.writeInt(getSizeBytes() - KvHeader.SIZE_BYTES);
        output.writeInt(opaque);
        output.writeLong(cas);
        writePart(output, framing);
        if (extras == CAS_TOKEN_EXTRAS) {
            output.writeLong(0).writeLong(cas);
        } else {
            writePart(output, extras);
        }
        writePart(output, key);
    }

    private static void writePart(ByteBuf output, byte[] part) {
        if (part.length > 0) {
            output.writeBytes(part);
        }
    }
}
