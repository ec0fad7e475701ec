package io.twinsite.storage.segment;

import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** A memory mapping of a file. */
record FileMapping(FileChannel channel, Arena arena, MemorySegment data) implements SegmentMapping {

    static FileMapping mapFile(Path path) throws IOException {
        var channel = FileChannel.open(path);
        var arena = Arena.ofShared();
        var mapping =
                new FileMapping(channel, arena, channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena));
        NativeMemory.adviseRandomAccess(mapping.data);

        return mapping;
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
    public boolean isLoaded() {
        return data.isLoaded();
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
