package io.twinsite.storage.segment;

import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;

/** A read-only view of a segment's file, which tracks the pages that are in memory. Thread-safe. */
public interface SegmentMapping extends Closeable {
    MemorySegment getData();

    /** Returns whether the range was in memory at the last refresh or has been loaded since. Makes no system call. */
    boolean isResident(long fromOffset, long toOffset);

    /** Asks the kernel which pages are cached. */
    void refreshResidency();

    /** Asks the kernel whether every page is cached. */
    boolean isLoaded();

    /** Brings the range into memory, and waits for the disk. */
    void loadRange(long fromOffset, long toOffset, ByteBuffer scratch) throws IOException;
}
