package io.twinsite.storage.memory;

import io.twinsite.storage.segment.SegmentMapping;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.util.BitSet;

/** A view of a {@link MemoryFile}. As with a real mapping, an access after {@link #close} throws. */
final class MemoryMapping implements SegmentMapping {
    private final MemoryDisk disk;
    private final MemoryFile file;
    private final Arena arena = Arena.ofConfined();
    private final MemorySegment data;
    private final BitSet residentBytes = new BitSet();
    private final BitSet evictedBytes = new BitSet();

    MemoryMapping(MemoryDisk disk, MemoryFile file) {
        this.disk = disk;
        this.file = file;
        this.data = arena.allocate(file.getSizeBytes());
    }

    @Override
    public MemorySegment getData() {
        return data.asReadOnly();
    }

    @Override
    public boolean isResident(long fromOffset, long toOffset) {
        boolean isResident = !disk.isEvictingPages() || residentBytes.nextClearBit((int) fromOffset) >= toOffset;
        // A loaded range survives one query.
        residentBytes.clear((int) fromOffset, (int) Math.max(fromOffset, toOffset));
        return isResident && !isEvicted(fromOffset, toOffset);
    }

    @Override
    public void recordAccess(long fromOffset, long toOffset) {
        if (isEvicted(fromOffset, toOffset)) {
            evictedBytes.clear((int) fromOffset, (int) toOffset);
            disk.recordCacheMiss(toOffset - fromOffset);
        }
    }

    @Override
    public boolean isLoaded(long fromOffset, long toOffset) {
        return isResident(fromOffset, toOffset) && file.isReadable(fromOffset, toOffset);
    }

    @Override
    public void loadRange(long fromOffset, long toOffset, ByteBuffer scratch) throws IOException {
        disk.waitForDevice();
        if (!arena.scope().isAlive()) {
            throw new ClosedChannelException();
        }
        recordAccess(fromOffset, toOffset);
        file.checkReadable(fromOffset, toOffset);
        residentBytes.set((int) fromOffset, (int) Math.max(fromOffset, toOffset));
    }

    @Override
    public void close() {
        file.removeMapping(this);
        arena.close();
    }

    void markCached(int fromOffset, int toOffset) {
        evictedBytes.clear(fromOffset, toOffset);
    }

    void evictPages() {
        evictedBytes.set(0, (int) data.byteSize());
    }

    private boolean isEvicted(long fromOffset, long toOffset) {
        return !evictedBytes.isEmpty()
                && fromOffset < toOffset
                && !evictedBytes.get((int) fromOffset, (int) toOffset).isEmpty();
    }

    /** Shows a range of {@code content}. */
    void updateContent(byte[] content, int fromOffset, int toOffset) {
        long byteCount = Math.min(toOffset, data.byteSize()) - fromOffset;
        if (byteCount > 0) {
            MemorySegment.copy(MemorySegment.ofArray(content), fromOffset, data, fromOffset, byteCount);
        }
    }
}
