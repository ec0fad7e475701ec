package io.twinsite.partition.shard;

import io.twinsite.model.ByteWriter;
import java.util.ArrayDeque;

/** The buffers in which one shard's leaders collect the effects of their open entries. */
public final class EntryBuffers {
    private static final int INITIAL_BYTES = 4 << 10;
    private static final int MAX_IDLE_BYTES = 4 << 20;

    private final ArrayDeque<ByteWriter> idleBuffers = new ArrayDeque<>();
    private int idleBytes;

    /** Returns an empty buffer. */
    public ByteWriter takeBuffer() {
        var buffer = idleBuffers.pollLast();
        if (buffer == null) {
            return new ByteWriter(INITIAL_BYTES);
        }
        idleBytes -= buffer.getBuffer().length;
        return buffer;
    }

    public void releaseBuffer(ByteWriter buffer) {
        buffer.release();
        if (buffer.getBuffer().length <= MAX_IDLE_BYTES - idleBytes) {
            idleBytes += buffer.getBuffer().length;
            idleBuffers.addLast(buffer);
        }
    }
}
