package io.twinsite.protocol.kv;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;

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
        byte[] value)
        implements OutgoingFrame {
    public static final byte[] NO_BYTES = {};
    public static final int DATATYPE_RAW = 0;
    public static final int DATATYPE_JSON = 1;

    /** The value starts with the document's attributes. */
    public static final int DATATYPE_ATTRIBUTES = 4;

    /** The CAS that a read of a locked document reports. */
    public static final long LOCKED_CAS = -1L;

    /** The ID and the length of the framing item that holds a write's fence. */
    public static final byte FENCE_ITEM = (byte) 0xe8;

    /** The framing item, of length 0, that requests a {@link KvOpcode#SERVER_TIMES}. */
    public static final byte TIMING_ITEM = (byte) 0xd0;

    public static KvFrame createRequest(
            int opcode, int partition, int opaque, long cas, byte[] extras, byte[] key, byte[] value) {
        return new KvFrame(KvMagic.REQUEST, opcode, DATATYPE_RAW, partition, opaque, cas, NO_BYTES, extras, key, value);
    }

    /** Returns this request with {@code fence} as its only framing item. */
    public KvFrame withFence(long fence) {
        byte[] item = ByteBuffer.allocate(1 + Long.BYTES)
                .put(FENCE_ITEM)
                .putLong(fence)
                .array();
        return new KvFrame(
                KvMagic.FRAMED_REQUEST, opcode, datatype, partitionOrStatus, opaque, cas, item, extras, key, value);
    }

    /** Returns this request with {@link #TIMING_ITEM} after its other framing items. */
    public KvFrame withTiming() {
        byte[] items = ByteBuffer.allocate(framing.length + 1)
                .put(framing)
                .put(TIMING_ITEM)
                .array();
        return new KvFrame(
                KvMagic.FRAMED_REQUEST, opcode, datatype, partitionOrStatus, opaque, cas, items, extras, key, value);
    }

    public static KvFrame createServerTimes(int opaque, long arrivalNanos, long completionNanos) {
        byte[] times = ByteBuffer.allocate(2 * Long.BYTES)
                .putLong(arrivalNanos)
                .putLong(completionNanos)
                .array();
        return new KvFrame(
                KvMagic.SERVER_PUSH,
                KvOpcode.SERVER_TIMES,
                DATATYPE_RAW,
                0,
                opaque,
                0,
                NO_BYTES,
                times,
                NO_BYTES,
                NO_BYTES);
    }

    @Override
    public int getSizeBytes() {
        return KvHeader.SIZE_BYTES + framing.length + extras.length + key.length + value.length;
    }

    @Override
    public void writeTo(ByteBuf output) {
        writeHeadTo(output);
        writePart(output, value);
    }

    /** Writes everything that precedes the value. */
    public void writeHeadTo(ByteBuf output) {
        new KvHeader(
                        magic,
                        opcode,
                        datatype,
                        partitionOrStatus,
                        opaque,
                        cas,
                        framing.length,
                        extras.length,
                        key.length,
                        value.length)
                .writeTo(output);
        writePart(output, framing);
        writePart(output, extras);
        writePart(output, key);
    }

    private static void writePart(ByteBuf output, byte[] part) {
        if (part.length > 0) {
            output.writeBytes(part);
        }
    }
}
