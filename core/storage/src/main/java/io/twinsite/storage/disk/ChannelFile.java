package io.twinsite.storage.disk;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes through one channel, which may bypass the page cache, and reads through another, which uses it. */
record ChannelFile(Path path, FileChannel writeChannel, FileChannel readChannel) implements DiskFile {
    private static final Logger LOGGER = LoggerFactory.getLogger(ChannelFile.class);

    /** Also bounds the temporary direct buffer that the JDK caches for each reading thread. */
    private static final int MAX_READ_BYTES = 256 << 10;

    @Override
    public long getSizeBytes() throws IOException {
        return readChannel.size();
    }

    @Override
    public byte[] readBytes(long position, int length) throws IOException {
        byte[] bytes = new byte[length];
        readInto(position, bytes, length);
        return bytes;
    }

    @Override
    public void readInto(long position, byte[] bytes, int length) throws IOException {
        int offset = 0;
        while (offset < length) {
            var buffer = ByteBuffer.wrap(bytes, offset, Math.min(length - offset, MAX_READ_BYTES));
            int byteCount = readChannel.read(buffer, position + offset);
            if (byteCount < 0) {
                break;
            }
            offset += byteCount;
        }
        Arrays.fill(bytes, offset, length, (byte) 0);
    }

    @Override
    public Future<?> prefetchRange(long fromPosition, long toPosition) {
        return runInBackground(() -> cacheRange(fromPosition, toPosition));
    }

    @Override
    public Future<?> evictPages() {
        return runInBackground(() -> PageCache.evictFile(path));
    }

    private static Future<?> runInBackground(Runnable task) {
        return CompletableFuture.runAsync(
                task, Thread.ofPlatform().name("wal-prefetch").daemon()::start);
    }

    private void cacheRange(long fromPosition, long toPosition) {
        try (var arena = Arena.ofConfined()) {
            ByteBuffer buffer = arena.allocate(MAX_READ_BYTES).asByteBuffer();
            for (long position = fromPosition; position < toPosition; position += MAX_READ_BYTES) {
                readChannel.read(buffer.clear().limit((int) Math.min(MAX_READ_BYTES, toPosition - position)), position);
            }
        } catch (IOException exception) {
            // The file may have been recycled. A read that needs the data reports any other failure.
            LOGGER.debug("Prefetch failed: fromPosition={}", fromPosition, exception);
        }
    }

    @Override
    public void writeBlocks(long position, ByteBuffer buffer) throws IOException {
        long nextPosition = position;
        while (buffer.hasRemaining()) {
            nextPosition += writeChannel.write(buffer, nextPosition);
        }
    }

    @Override
    public void truncateTo(long sizeBytes) throws IOException {
        writeChannel.truncate(sizeBytes);
    }

    @Override
    public void syncData() throws IOException {
        writeChannel.force(false);
    }

    @Override
    public void close() throws IOException {
        try (readChannel) {
            writeChannel.close();
        }
    }
}
