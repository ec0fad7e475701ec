package io.twinsite.storage.keyvalue;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.testing.ExpectedFailure;
import java.io.File;
import java.nio.file.Path;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ConflictPurgeSpaceTest {
    private static final KeySpace CONFLICTS = new KeySpace(0, 0);
    private static final int RECORD_COUNT = 32;
    private static final int RECORD_BYTES = 1 << 20;
    private static final long MAX_REMAINING_BYTES = (long) RECORD_COUNT * RECORD_BYTES / 4;

    @Test
    @ExpectedFailure(messagePattern = "bytes after the purge")
    void freesSpaceOfPurgedRecordsBeforeDiskIsFull(@TempDir Path directory) throws InterruptedException {
        try (var store = new RocksStore(directory, new RocksConfiguration(1 << 20), Duration.ofMillis(100))) {
            var random = new SplittableRandom(1);
            for (int index = 0; index < RECORD_COUNT; index++) {
                byte[] key = CONFLICTS.createKey(index);
                byte[] value = new byte[RECORD_BYTES];
                random.nextBytes(value);
                store.commitBatch(batch -> batch.putValue(key, value));
            }
            assertThat(sumFileSizes(directory)).isGreaterThan(MAX_REMAINING_BYTES);

            store.commitBatch(batch -> {
                for (int index = 0; index < RECORD_COUNT; index++) {
                    batch.deleteValue(CONFLICTS.createKey(index));
                }
            });

            for (int pollCount = 0; pollCount < 50 && sumFileSizes(directory) > MAX_REMAINING_BYTES; pollCount++) {
                Thread.sleep(100);
            }
            assertThat(sumFileSizes(directory)).as("bytes after the purge").isLessThanOrEqualTo(MAX_REMAINING_BYTES);
        }
    }

    /** Omits the parity directory, whose copy of RocksDB's log is reused. */
    private static long sumFileSizes(Path directory) {
        return Stream.of(directory.toFile().listFiles()).mapToLong(File::length).sum();
    }
}
