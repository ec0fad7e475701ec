package io.twinsite.model;

import java.util.ArrayDeque;
import java.util.List;
import java.util.stream.Stream;

/** Reuses one thread's byte arrays, by size class. An array that is never released is simply collected. */
public final class ArrayPool {
    private static final int MIN_SHIFT = 6;

    /** Each power of two has four sizes, so an array wastes at most a fifth of itself above the smallest size. */
    private static final int STEP_BITS = 2;

    private final List<ArrayDeque<byte[]>> idleBuffersByClass;
    private final long lengthLimit;

    private final long maxIdleBytes;
    private long idleBytes;
    private int nextEvictedClass;

    /** An array is pooled if the requested length is below both 2 to the {@code maxShift} and half of {@code maxIdleBytes}. */
    public ArrayPool(int maxShift, long maxIdleBytes) {
        this.idleBuffersByClass = Stream.generate(() -> new ArrayDeque<byte[]>(0))
                .limit((long) (maxShift - MIN_SHIFT) << STEP_BITS)
                .toList();
        this.lengthLimit = Math.min(1L << maxShift, maxIdleBytes / 2);
        this.maxIdleBytes = maxIdleBytes;
    }

    /** Returns an array with arbitrary content. It is longer than {@code length} if it is pooled, and otherwise as long. */
    public byte[] takeBuffer(int length) {
        if (length == 0 || length >= lengthLimit) {
            return new byte[length];
        }
        int sizeClass = getSizeClass(length);
        byte[] buffer = idleBuffersByClass.get(sizeClass).pollLast();
        if (buffer == null) {
            return new byte[getClassBytes(sizeClass)];
        }
        idleBytes -= buffer.length;
        return buffer;
    }

    /** Releases what {@link #takeBuffer} returned for {@code length}. Nothing may read {@code buffer} afterwards. */
    public void releaseBuffer(byte[] buffer, int length) {
        if (buffer.length == length) {
            return;
        }
        ReleasedBytes.overwriteRange(buffer, 0, buffer.length);
        idleBuffersByClass.get(getSizeClass(length)).addLast(buffer);
        idleBytes += buffer.length;
        // Sizes follow the load. Evicting from each class in turn keeps unused ones from filling the pool.
        while (idleBytes > maxIdleBytes) {
            nextEvictedClass = (nextEvictedClass + 1) % idleBuffersByClass.size();
            byte[] evicted = idleBuffersByClass.get(nextEvictedClass).pollFirst();
            idleBytes -= evicted == null ? 0 : evicted.length;
        }
    }

    /** Returns the smallest class whose arrays are longer than {@code length}. */
    private static int getSizeClass(int length) {
        int size = Math.max(length, 1 << MIN_SHIFT);
        int shift = Integer.SIZE - 1 - Integer.numberOfLeadingZeros(size);
        return ((shift - MIN_SHIFT) << STEP_BITS) + (size >> (shift - STEP_BITS)) - (1 << STEP_BITS);
    }

    private static int getClassBytes(int sizeClass) {
        int step = sizeClass % (1 << STEP_BITS);
        return ((1 << STEP_BITS) + step + 1) << ((sizeClass >> STEP_BITS) + MIN_SHIFT - STEP_BITS);
    }
}
