package io.twinsite.storage.segment;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.twinsite.storage.NativeFunction;
import io.twinsite.storage.StorageException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Calls the C library's memory functions. The JDK's arenas do not fit memory that is resized often and used by several
 * threads: closing a shared arena stops every thread, and an automatic one frees nothing until a garbage collection.
 */
public final class NativeMemory {
    private static final int MADV_RANDOM = 1;
    private static final int MADV_WILLNEED = 3;
    private static final NativeFunction CALLOC =
            new NativeFunction("calloc", FunctionDescriptor.of(ADDRESS, JAVA_LONG, JAVA_LONG));
    private static final NativeFunction FREE = new NativeFunction("free", FunctionDescriptor.ofVoid(ADDRESS));
    private static final NativeFunction MADVISE =
            new NativeFunction("madvise", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT));
    private static final AtomicLong ALLOCATED_BYTES = new AtomicLong();

    private NativeMemory() {}

    /** Returns the size of the allocations that have not been freed. */
    public static long getAllocatedBytes() {
        return ALLOCATED_BYTES.get();
    }

    /** Returns zeroed memory, which the caller must pass to {@link #freeMemory} exactly once. */
    public static MemorySegment allocateMemory(long byteCount) {
        var memory = (MemorySegment) CALLOC.call(1L, byteCount);
        if (memory.address() == 0) {
            throw new OutOfMemoryError("cannot allocate native memory: byteCount=" + byteCount);
        }
        ALLOCATED_BYTES.addAndGet(byteCount);
        return memory.reinterpret(byteCount);
    }

    public static void freeMemory(MemorySegment memory) {
        ALLOCATED_BYTES.addAndGet(-memory.byteSize());
        FREE.call(memory);
    }

    /** Disables readahead for page faults in {@code mapping}. */
    static void adviseRandomAccess(MemorySegment mapping) {
        checkStatus("madvise", MADVISE.call(mapping, mapping.byteSize(), MADV_RANDOM));
    }

    /** Starts the reads of {@code pages}. The read that follows reports any failure. */
    static void adviseReadahead(MemorySegment pages) {
        var _ = MADVISE.call(pages, pages.byteSize(), MADV_WILLNEED);
    }

    private static void checkStatus(String functionName, Object status) {
        if ((int) status != 0) {
            throw new StorageException("system call failed: function=" + functionName);
        }
    }
}
