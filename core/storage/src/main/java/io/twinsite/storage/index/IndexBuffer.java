package io.twinsite.storage.index;

import io.twinsite.storage.segment.NativeMemory;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;

/** Growable memory outside the heap, where bytes that wait seconds for a flush cost the garbage collector nothing. */
final class IndexBuffer {
    private static final int MIN_CAPACITY_BYTES = 1 << 10;
    private static final int MAX_IDLE_CAPACITY_BYTES = 32 << 10;
    private static final int MIN_USE_DIVISOR = 8;

    private MemorySegment memory = MemorySegment.NULL;
    private long sizeBytes;

    long getSizeBytes() {
        return sizeBytes;
    }

    long getCapacityBytes() {
        return memory.byteSize();
    }

    /** Returns memory with room for {@code byteCount} bytes at {@link #getSizeBytes}, until the next such call. */
    MemorySegment reserveBytes(long byteCount) {
        if (sizeBytes + byteCount > memory.byteSize()) {
            MemorySegment larger = NativeMemory.allocateMemory(
                    Math.max(Math.max(MIN_CAPACITY_BYTES, 2 * memory.byteSize()), sizeBytes + byteCount));
            larger.copyFrom(getContent());
            NativeMemory.freeMemory(memory);
            memory = larger;
        }
        return memory;
    }

    /** Accepts the reserved bytes that the caller has written, up to {@code newSizeBytes}. */
    void setSizeBytes(long newSizeBytes) {
        sizeBytes = newSizeBytes;
    }

    void appendInt(int value) {
        reserveBytes(Integer.BYTES).set(IndexEntry.INT, sizeBytes, value);
        sizeBytes += Integer.BYTES;
    }

    void appendBytes(byte[] bytes) {
        MemorySegment.copy(bytes, 0, reserveBytes(bytes.length), ValueLayout.JAVA_BYTE, sizeBytes, bytes.length);
        sizeBytes += bytes.length;
    }

    void appendRange(MemorySegment source, long fromOffset, long toOffset) {
        long byteCount = toOffset - fromOffset;
        MemorySegment.copy(source, fromOffset, reserveBytes(byteCount), sizeBytes, byteCount);
        sizeBytes += byteCount;
    }

    MemorySegment getContent() {
        return memory.asSlice(0, sizeBytes);
    }

    /** Empties the buffer. It keeps its memory, unless that is large and was hardly used. */
    void clear() {
        if (memory.byteSize() > Math.max(MAX_IDLE_CAPACITY_BYTES, sizeBytes * MIN_USE_DIVISOR)) {
            freeMemory();
        }
        sizeBytes = 0;
    }

    void freeMemory() {
        NativeMemory.freeMemory(memory);
        memory = MemorySegment.NULL;
        sizeBytes = 0;
    }
}
