package io.twinsite.server.kv;

import io.netty.buffer.ByteBuf;
import io.twinsite.protocol.kv.KvFrame;
import io.twinsite.protocol.kv.KvHeader;
import io.twinsite.protocol.kv.KvMagic;
import io.twinsite.protocol.kv.KvStatus;
import io.twinsite.protocol.kv.OutgoingFrame;
import java.util.concurrent.TimeUnit;

/** The responses to requests of one connection that exceeded their shard's fair share. They have one body. */
final class RefusalBatch implements OutgoingFrame {
    /** About the heap that a batch occupies. */
    static final int HEAP_BYTES = 512;

    private static final int MAX_COUNT = 64;

    final long creationNanos;
    private final byte[] body;
    private final byte[] opcodes = new byte[MAX_COUNT];
    private final int[] opaques = new int[MAX_COUNT];
    private int count;

    RefusalBatch(long intervalNanos, long nowNanos) {
        creationNanos = nowNanos;
        body = ReplyFactory.encodeError("the shard is overloaded: connection_requests_per_second exceeds limit="
                + TimeUnit.SECONDS.toNanos(1) / intervalNanos);
    }

    void addRequest(int opcode, int opaque) {
        opcodes[count] = (byte) opcode;
        opaques[count++] = opaque;
    }

    int getCount() {
        return count;
    }

    boolean isFull() {
        return count == MAX_COUNT;
    }

    @Override
    public int getSizeBytes() {
        return count * (KvHeader.SIZE_BYTES + body.length);
    }

    @Override
    public void writeTo(ByteBuf output) {
        for (int index = 0; index < count; index++) {
            new KvHeader(
                            KvMagic.RESPONSE,
                            Byte.toUnsignedInt(opcodes[index]),
                            KvFrame.DATATYPE_JSON,
                            KvStatus.TEMPORARY_FAILURE,
                            opaques[index],
                            0,
                            0,
                            0,
                            0,
                            body.length)
                    .writeTo(output);
            output.writeBytes(body);
        }
    }
}
