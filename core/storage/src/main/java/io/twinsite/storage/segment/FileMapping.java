package io.twinsite.storage.segment;

import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/**
 * Two memory mappings of a file.
 *
 * @param data serves all reads. {@code MADV_RANDOM} keeps a page fault from reading megabytes around its page, but also
 *     makes Linux ignore the accesses when it selects pages to evict
 * @param recencyView has no advice, and is accessed only to tell Linux that a cached page is in use
 */
record FileMapping(FileChannel channel, Arena arena, MemorySegment data, MemorySegment recencyView)
        implements SegmentMapping {
    private static final VarHandle BYTE = ValueLayout.JAVA_BYTE.varHandle();

    static FileMapping mapFile(Path path) throws IOException {
        var channel = FileChannel.open(path);
        var arena = Arena.ofShared();
        MemorySegment data = channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena);
        NativeMemory.adviseRandomAccess(data);
        return new FileMapping(
                channel, arena, data, channel.map(FileChannel.MapMode.READ_ONLY, 0, data.byteSize(), arena));
    }

    @Override
    public MemorySegment getData() {
        return data;
    }

    @Override
    public boolean isResident(long fromOffset, long toOffset) {
        return PageResidency.isResident(data, fromOffset, toOffset);
    }

    @Override
    public void markRecentlyUsed(long fromOffset, long toOffset) {
        for (long offset = fromOffset; offset < toOffset; offset = (offset | (PageResidency.PAGE_BYTES - 1)) + 1) {
            // The JIT compiler would remove a plain load whose result is unused.
            var _ = (byte) BYTE.getVolatile(recencyView, offset);
        }
    }

    @Override
    public void requestRange(long fromOffset, long toOffset) {
        long startOffset = fromOffset - fromOffset % PageResidency.PAGE_BYTES;
        if (startOffset < toOffset) {
            NativeMemory.adviseReadahead(data.asSlice(startOffset, toOffset - startOffset));
        }
    }

    // Reads instead of touching the mapping: a thread that waits in a page fault would delay every JVM safepoint.
    @Override
    public void loadRange(long fromOffset, long toOffset, ByteBuffer scratch) throws IOException {
        for (long offset = fromOffset; offset < toOffset; offset += scratch.capacity()) {
            int length = (int) Math.min(scratch.capacity(), toOffset - offset);
            // A read that reaches a bad sector or the end of a truncated file returns the bytes before it.
            if (channel.read(scratch.clear().limit(length), offset) < length) {
                throw new EOFException("short read of a segment: offset=%d, length=%d".formatted(offset, length));
            }
        }
    }

    @Override
    public void close() throws IOException {
        arena.close();
        channel.close();
    }
}
