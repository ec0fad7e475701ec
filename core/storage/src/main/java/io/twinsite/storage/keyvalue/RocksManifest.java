package io.twinsite.storage.keyvalue;

import io.twinsite.model.ByteReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;

/**
 * What RocksDB's recovery finds in a manifest, which it reads up to the first invalid record.
 *
 * @param minLogNumber the oldest log that RocksDB keeps; the table files hold the commits of all older ones
 */
record RocksManifest(long fileNumber, long validBytes, long minLogNumber) {
    static final RocksManifest NONE = new RocksManifest(0, 0, 0);

    // A record consists of tagged fields. Those that may precede the minimum log number are varints too.
    private static final long MIN_LOG_NUMBER_TAG = 10;
    private static final Set<Long> PRECEDING_TAGS = Set.of(2L, 3L, 9L, 203L);

    /** Reads the manifest that {@code CURRENT} names, and returns {@link #NONE} if that file is missing. */
    static RocksManifest readCurrent(Path directory) throws IOException {
        RocksLogFile file =
                CurrentFile.findManifest(directory).map(RocksLogFile::new).orElse(null);
        if (file == null) {
            return NONE;
        }
        var minLogNumber = new AtomicLong();
        long validBytes =
                file.readRecordHeads(head -> minLogNumber.accumulateAndGet(readMinLogNumber(head), Math::max));
        return new RocksManifest(file.getNumber(), validBytes, minLogNumber.get());
    }

    /** Returns whether this lacks a record that {@code earlier} had. A new manifest begins with the whole state. */
    boolean isBehind(RocksManifest earlier) {
        return fileNumber < earlier.fileNumber
                || (fileNumber == earlier.fileNumber && validBytes < earlier.validBytes)
                || minLogNumber < earlier.minLogNumber;
    }

    RocksManifest withMinLogNumber(long number) {
        return new RocksManifest(fileNumber, validBytes, number);
    }

    private static long readMinLogNumber(ByteBuffer head) {
        var reader = new ByteReader(head.array(), head.arrayOffset(), head.limit());
        while (reader.hasRemaining()) {
            long tag = reader.readVarLong();
            if (tag == MIN_LOG_NUMBER_TAG) {
                return reader.readVarLong();
            }
            if (!PRECEDING_TAGS.contains(tag)) {
                break;
            }
            var _ = reader.readVarLong();
        }
        return 0;
    }
}
