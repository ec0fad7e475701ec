package io.twinsite.storage.disk;

import java.io.EOFException;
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

/** A file with two channels. {@code directChannel} bypasses the page cache if the file system allows that. */
record ChannelFile(Path path, FileChannel channel, FileChannel directChannel) implements DiskFile {
    private static final Logger LOGGER = LoggerFactory.getLogger(ChannelFile.class);

    /** Also bounds the temporary direct buffer that the JDK caches for each reading thread. */
    private static final int MAX_READ_BYTES = 256 << 10;

    @Override
    public long getSizeBytes() throws IOException {
        return channel.size();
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
            int byteCount = channel.read(buffer, position + offset);
            if (byteCount < 0) {
                break;
            }
            offset += byteCount;
        }
        Arrays.fill(bytes, offset, length, (byte) 0);
    }

    @Override
    public void readUncached(long position, ByteBuffer target) throws IOException {
        directChannel.read(target, position);
        if (target.hasRemaining()) {
            throw new EOFException("short read: file=%s, position=%d".formatted(path, position));
        }
    }

    @Override
    public Future<?> prefetchRange(long fromPosition, long toPosition) {
        return runInBackground(() -> cacheRange(fromPosition, toPosition));
    }

    @Override
    public Future<?> evictPages() {
        return runInBackground(this::evictPagesNow);
    }

    @Override
    public void evictPagesNow() {
        PageCache.evictFile(path);
    }

    private static Future<?> runInBackground(Runnable task) {
        return CompletableFuture.runAsync(
                task, Thread.ofPlatform().name("wal-prefetch").daemon()::start);
    }

    private void cacheRange(long fromPosition, long toPosition) {
        try (var arena = Arena.ofConfined()) {
            ByteBuffer buffer = arena.allocate(MAX_READ_BYTES).asByteBuffer();
            for (long position = fromPosition; position < toPosition; position += MAX_READ_BYTES) {
                channel.read(buffer.clear().limit((int) Math.min(MAX_READ_BYTES, toPosition - position)), position);
            }
        } catch (IOException exception) {
            // The file may have been recycled. A read that needs the data reports any other failure.
            LOGGER.debug("Prefetch failed: fromPosition={}", fromPosition, exception);
        }
    }

    @Override
    public void writeBlocks(long position, ByteBuffer buffer) throws IOException {
        writeFully(channel, position, buffer);
    }

    @Override
    public void writeUncached(long position, ByteBuffer buffer) throws IOException {
        writeFully(directChannel, position, buffer);
    }

    private static void writeFully(FileChannel target, long position, ByteBuffer buffer) throws IOException {
        long nextPosition = position;
        while (buffer.hasRemaining()) {
            nextPosition += target.write(buffer, nextPosition);
        }
    }

    @Override
    public boolean tryAllocate(long sizeBytes) throws IOException {
        FileVolume.allocateBlocks(path, sizeBytes);
        return channel.size() >= sizeBytes;
    }

    @Override
    public void truncateTo(long sizeBytes) throws IOException {
        channel.truncate(sizeBytes);
    }

    @Override
    public void syncData() throws IOException {
        channel.force(false);
    }

    @Override
    public void close() throws IOException {
        try (directChannel) {
            channel.close();
        }
    }
}
