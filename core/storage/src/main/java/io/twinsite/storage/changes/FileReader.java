package io.twinsite.storage.changes;

import io.twinsite.storage.disk.DirectIo;
import io.twinsite.storage.disk.Disk;
import io.twinsite.storage.segment.SegmentDisk;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** Reads unaligned ranges of one file. It bypasses the page cache, so old changes evict no documents. */
final class FileReader {
    private static final int BUFFER_BYTES = 32 << 10;
    private static final ThreadLocal<ByteBuffer> BUFFERS =
            ThreadLocal.withInitial(() -> DirectIo.allocateBuffer(BUFFER_BYTES));

    private final SegmentDisk disk;
    private final BlockFile file;
    private byte[] window = {};
    private long windowPosition;

    FileReader(SegmentDisk disk, BlockFile file) {
        this.disk = disk;
        this.file = file;
    }

    byte[] readBytes(long position, int length) throws IOException {
        byte[] bytes = new byte[length];
        for (int offset = 0; offset < length; ) {
            int skippedBytes = (int) ((position + offset) % Disk.BLOCK_BYTES);
            int byteCount = Math.min(length - offset, BUFFER_BYTES - skippedBytes);
            ByteBuffer buffer = BUFFERS.get().clear();
            buffer.limit(Math.ceilDiv(skippedBytes + byteCount, Disk.BLOCK_BYTES) * Disk.BLOCK_BYTES);
            disk.readUncached(file.name, position + offset - skippedBytes, buffer);
            if (buffer.position() < skippedBytes + byteCount) {
                throw new EOFException("short read: position=%d, length=%d".formatted(position, length));
            }
            buffer.get(skippedBytes, bytes, offset, byteCount);
            offset += byteCount;
        }
        return bytes;
    }

    /** Like {@link #readBytes}, for ascending positions in a file that no longer grows. Nearby ranges share a read. */
    byte[] readAhead(long position, int length) throws IOException {
        if (position + length > windowPosition + window.length) {
            long aheadBytes = Math.min(BUFFER_BYTES - position % Disk.BLOCK_BYTES, file.sizeBytes - position);
            window = readBytes(position, (int) Math.max(length, aheadBytes));
            windowPosition = position;
        }
        int offset = (int) (position - windowPosition);
        return Arrays.copyOfRange(window, offset, offset + length);
    }
}
