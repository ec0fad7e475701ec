package io.twinsite.raft;

import io.twinsite.model.ReleasedBytes;
import java.util.ArrayDeque;
import java.util.List;
import java.util.stream.Stream;

/**
 * Reuses the arrays of one shard's cached log entries, which would otherwise be the largest part of its garbage. A pooled
 * array is always longer than its payload, which tells it from any other. One that is never released is simply collected.
 */
final class PayloadPool {
    private static final int MIN_SHIFT = 6;
    private static final int MAX_SHIFT = 18;

    /** Each power of two has four sizes, so an array wastes at most a fifth of itself above the smallest size. */
    private static final int STEP_BITS = 2;

    private final List<ArrayDeque<byte[]>> idleBuffersByClass = Stream.generate(() -> new ArrayDeque<byte[]>(0))
            .limit((MAX_SHIFT - MIN_SHIFT) << STEP_BITS)
            .toList();
    private final long maxIdleBytes;
    private long idleBytes;
    private int nextEvictedClass;

    /** With a {@code maxIdleBytes} of 0, every array has exactly the requested length. */
    PayloadPool(long maxIdleBytes) {
        this.maxIdleBytes = maxIdleBytes;
    }

    /** Returns an array of at least {@code length} bytes, with arbitrary content. */
    byte[] takeBuffer(int length) {
        if (length == 0 || length >= 1 << MAX_SHIFT || length >= maxIdleBytes / 2) {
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

    /** Nothing may read the buffer of {@code entry} afterwards. */
    void releaseEntry(LogEntry entry) {
        byte[] buffer = entry.buffer();
        if (buffer.length == entry.length()) {
            return;
        }
        ReleasedBytes.overwriteRange(buffer, 0, buffer.length);
        idleBuffersByClass.get(getSizeClass(entry.length())).addLast(buffer);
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
