import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.List;

/** A short WAL, whose buffer a flush sorts, without overwritten records and with the imports merged. */
final class FlushStore extends Store {
    FlushStore(Path directory) {
        super(directory);
    }

    @Override
    void sealLogSegment(Segment segment) throws IOException {
        try (var wal = FileChannel.open(directory.resolve("wal"), CREATE, WRITE)) {
            for (ByteBuffer bytes = segment.buffer.duplicate().flip(); bytes.hasRemaining(); ) {
                Counter.LOG_BYTES.count += wal.write(bytes);
            }
            wal.force(false);
        }
        rewriteSegments(List.of(segment), Counter.FLUSH_BYTES);
        retainedFromTime = writeCount;
    }

    /** The WAL restores those changes, so the journal needs one change per document and flush. */
    @Override
    boolean isLogIndexed() {
        return false;
    }

    @Override
    boolean isCleanable(Segment segment) {
        return true;
    }
}
