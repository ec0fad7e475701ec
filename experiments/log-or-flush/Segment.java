import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/** A file of records, which is filled in a buffer and then written and synced at once. */
final class Segment {
    final int id;
    final boolean isLog;

    /** Null unless the records are in memory. */
    ByteBuffer buffer;

    long liveBytes;
    int fileBytes;

    /** The number of writes before the segment was full. */
    long sealTime;

    /** For {@link PageCacheModel}. */
    final byte[] pageStates = new byte[Settings.SEGMENT_BYTES / PageCacheModel.PAGE_BYTES + 1];

    private final Path file;
    private FileChannel channel;

    Segment(Path directory, int id, boolean isLog, ByteBuffer buffer) {
        this.id = id;
        this.isLog = isLog;
        this.buffer = buffer.clear();
        file = directory.resolve(id + ".segment");
    }

    boolean isWritten() {
        return channel != null;
    }

    void writeFile() throws IOException {
        channel = FileChannel.open(file, CREATE_NEW, READ, WRITE);
        fileBytes = buffer.position();
        for (buffer.flip(); buffer.hasRemaining(); ) {
            channel.write(buffer);
        }
        channel.force(false);
        buffer = null;
    }

    ByteBuffer readBytes(int offset, int length, ByteBuffer target) throws IOException {
        if (buffer != null) {
            return target.clear().put(0, buffer, offset, length);
        }
        if (channel.read(target.clear().limit(length), offset) != length) {
            throw new IOException("short read: file=%s, offset=%d, length=%d".formatted(file, offset, length));
        }
        return target.clear();
    }

    void deleteFile() throws IOException {
        channel.close();
        Files.delete(file);
    }
}
