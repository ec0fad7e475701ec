package io.twinsite.storage.segment;

import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;

/** A read-only view of a segment's file. Thread-safe. */
public interface SegmentMapping extends Closeable {
    MemorySegment getData();

    /** Asks the kernel whether the range is in memory. */
    boolean isResident(long fromOffset, long toOffset);

    /** Makes the kernel prefer other pages to those of the range, which must be resident, for eviction. */
    default void markRecentlyUsed(long fromOffset, long toOffset) {}

    /** Announces a read of {@link #getData}, so that a simulated mapping can detect a page fault. */
    default void recordAccess(long fromOffset, long toOffset) {}

    /** Returns whether {@link #loadRange} would neither read the disk nor fail. */
    default boolean isLoaded(long fromOffset, long toOffset) {
        return isResident(fromOffset, toOffset);
    }

    /** Starts to read the range into memory, and does not wait. */
    default void requestRange(long fromOffset, long toOffset) {}

    /** Brings the range into memory, and waits for the disk. */
    void loadRange(long fromOffset, long toOffset, ByteBuffer scratch) throws IOException;
}
