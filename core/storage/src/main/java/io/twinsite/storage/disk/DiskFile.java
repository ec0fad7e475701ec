package io.twinsite.storage.disk;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.Future;

/** A file with one writing thread and any number of reading threads. */
public interface DiskFile extends Closeable {
    long getSizeBytes() throws IOException;

    /** Reads {@code length} bytes. Bytes beyond the end of the file are zero. */
    byte[] readBytes(long position, int length) throws IOException;

    /** Like {@link #readBytes}, into the start of {@code target}. */
    default void readInto(long position, byte[] target, int length) throws IOException {
        System.arraycopy(readBytes(position, length), 0, target, 0, length);
    }

    /** Fills the aligned {@code target} from the device, not from the page cache. */
    default void readUncached(long position, ByteBuffer target) throws IOException {
        target.put(readBytes(position, target.remaining()));
    }

    /** Starts caching a range that will be read soon. */
    Future<?> prefetchRange(long fromPosition, long toPosition);

    /** Starts freeing the file's cached pages. */
    Future<?> evictPages();

    /** Like {@link #evictPages}, on the calling thread. */
    default void evictPagesNow() {}

    /** Writes the remaining bytes of {@code buffer}, which came from {@link Disk#allocateWriteBuffer}, and caches them. */
    void writeBlocks(long position, ByteBuffer buffer) throws IOException;

    /** Like {@link #writeBlocks}, for bytes that nothing will read. */
    default void writeUncached(long position, ByteBuffer buffer) throws IOException {
        writeBlocks(position, buffer);
    }

    /** Extends the file to {@code sizeBytes} with blocks that read as zeros, and returns false if it cannot without writing them. */
    default boolean tryAllocate(long sizeBytes) throws IOException {
        return false;
    }

    /** Shortens the file if it is longer than {@code sizeBytes}. */
    void truncateTo(long sizeBytes) throws IOException;

    /** Makes the earlier writes durable. After a failure they may be lost, even if a later call succeeds. */
    void syncData() throws IOException;
}
