package io.twinsite.storage.segment;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;

/** Stands for a segment file that does not exist, so that each of its records reads as damaged. */
final class MissingFileMapping implements SegmentMapping {
    @Override
    public MemorySegment getData() {
        return MemorySegment.NULL;
    }

    @Override
    public boolean isResident(long fromOffset, long toOffset) {
        return true;
    }

    @Override
    public void loadRange(long fromOffset, long toOffset, ByteBuffer scratch) {}

    @Override
    public void close() {}
}
