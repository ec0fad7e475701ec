package io.twinsite.partition.shard;

import io.twinsite.model.ByteWriter;
import io.twinsite.scheduler.MemoryBudget;
import java.util.ArrayDeque;

/** The buffers in which one shard's leaders collect the effects of their open entries. */
public final class EntryBuffers {
    private static final int INITIAL_BYTES = 4 << 10;

    private final ArrayDeque<ByteWriter> idleBuffers = new ArrayDeque<>();
    private final MemoryBudget idleMemory;
    private final ByteWriter attributeBuffer = new ByteWriter();

    EntryBuffers(MemoryBudget shardMemory) {
        idleMemory = shardMemory.createChild("idle_entry_buffers", 256);
    }

    /** Returns the shard's one buffer for the attributes of an import on their way into an entry, emptied. */
    public ByteWriter clearAttributeBuffer() {
        attributeBuffer.release();
        return attributeBuffer;
    }

    /** Returns an empty buffer. */
    public ByteWriter takeBuffer() {
        var buffer = idleBuffers.pollLast();
        if (buffer == null) {
            return new ByteWriter(INITIAL_BYTES);
        }
        idleMemory.releaseBytes(buffer.getBuffer().length);
        return buffer;
    }

    public void releaseBuffer(ByteWriter buffer) {
        buffer.release();
        if (buffer.getBuffer().length <= idleMemory.getLimitBytes() - idleMemory.getUsedBytes()) {
            idleMemory.reserveBytes(buffer.getBuffer().length);
            idleBuffers.addLast(buffer);
        }
    }
}
