package io.twinsite.storage.segment;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.twinsite.storage.NativeFunction;
import io.twinsite.storage.StorageException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/** Asks the kernel whether a part of a mapped file is in the page cache. A query allocates nothing. */
final class PageResidency {
    static final int PAGE_BYTES = (int) new NativeFunction("getpagesize", FunctionDescriptor.of(JAVA_INT)).call();
    private static final MethodHandle MINCORE = Linker.nativeLinker()
            .downcallHandle(
                    Linker.nativeLinker().defaultLookup().findOrThrow("mincore"),
                    FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, ADDRESS));
    private static final ThreadLocal<MemorySegment> PAGE_FLAGS =
            ThreadLocal.withInitial(() -> Arena.ofAuto().allocate(Location.MAX_SEGMENT_BYTES / PAGE_BYTES));

    private PageResidency() {}

    static boolean isResident(MemorySegment mapping, long fromOffset, long toOffset) {
        if (fromOffset >= toOffset) {
            return true;
        }
        long startOffset = fromOffset - fromOffset % PAGE_BYTES;
        MemorySegment flags = PAGE_FLAGS.get();
        long pageCount = Math.min(flags.byteSize(), Math.ceilDiv(toOffset - startOffset, PAGE_BYTES));
        boolean isResident = callMincore(mapping.address() + startOffset, pageCount * PAGE_BYTES, flags) == 0;
        for (long page = 0; isResident && page < pageCount; page++) {
            isResident = (flags.get(JAVA_BYTE, page) & 1) != 0;
        }
        return isResident;
    }

    private static int callMincore(long address, long byteCount, MemorySegment flags) {
        try {
            return (int) MINCORE.invokeExact(address, byteCount, flags);
        } catch (Throwable failure) {
            throw new StorageException("native call failed: function=mincore", failure);
        }
    }
}
