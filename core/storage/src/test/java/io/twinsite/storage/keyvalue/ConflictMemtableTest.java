package io.twinsite.storage.keyvalue;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.RateLimiter;

class ConflictMemtableTest {
    /** Exceeds a memtable. */
    private static final int COMMIT_BYTES = 33 << 20;

    /** The fourth commit finds three full memtables, and would wait for a flush with RocksDB's default of two. */
    private static final int COMMIT_COUNT = 4;

    /** A memtable's flush takes over five minutes. */
    private static final long SLOW_BYTES_PER_SECOND = 100 << 10;

    private static final long FAST_BYTES_PER_SECOND = 10L << 30;

    static {
        RocksLibrary.loadLibrary();
    }

    @Test
    void reportsBacklogOfConflictRecordsWithoutStallingCommits(@TempDir Path directory) {
        byte[] value = new byte[COMMIT_BYTES];
        new SplittableRandom(1).nextBytes(value);
        try (var limiter = new RateLimiter(SLOW_BYTES_PER_SECOND);
                var store = new RebuildingStore(directory.resolve("rocksdb"), 1, () -> createConfiguration(limiter))) {
            boolean wasBehind;
            try {
                for (long sequence = 0; sequence < COMMIT_COUNT; sequence++) {
                    byte[] key = new KeySpace(0, KeySpace.CONFLICT_RECORDS).createKey(sequence);
                    store.commitBatch(batch -> batch.putValue(key, value));
                }
                wasBehind = sampleConflictLog(store);
            } finally {
                limiter.setBytesPerSecond(FAST_BYTES_PER_SECOND);
            }

            assertThat(wasBehind).isTrue();
            RocksFiles.waitUntil(() -> !sampleConflictLog(store));
        }
    }

    private static RocksConfiguration createConfiguration(RateLimiter limiter) {
        var configuration = RocksFiles.createConfiguration();
        configuration.getDatabaseOptions().setRateLimiter(limiter);
        return configuration;
    }

    private static boolean sampleConflictLog(RebuildingStore store) {
        var _ = store.sampleConflictLog();
        return store.isConflictLogBehind();
    }
}
