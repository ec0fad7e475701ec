package io.twinsite.storage.keyvalue;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.storage.EngineClock;
import io.twinsite.storage.disk.DiskClass;
import io.twinsite.storage.disk.DiskScheduler;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.CompressionType;
import org.rocksdb.FlushOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

class RocksThrottleTest {
    /** Over half of what a round admits at the initial rate. */
    private static final int ROUND_BYTES = 5 << 20;

    private final DiskScheduler scheduler = new DiskScheduler(EngineClock.SYSTEM);

    @Test
    void raisesRateWhileFlushesLastAndChargesTheirBytes(@TempDir Path directory) throws RocksDBException {
        long pacedRate = scheduler.getPacedBytesPerSecond();
        try (var throttle = new RocksThrottle(scheduler);
                var options = new Options();
                var flush = new FlushOptions();
                var database = RocksDB.open(
                        options.setCreateIfMissing(true)
                                .setDisableAutoCompactions(true)
                                .setCompressionType(CompressionType.NO_COMPRESSION)
                                .setRateLimiter(throttle.getLimiter()),
                        directory.toString())) {
            for (byte round = 0; round < 10; round++) {
                assertThat(throttle.getLimiter().getBytesPerSecond()).isEqualTo(pacedRate);
                database.put(new byte[] {round}, new byte[ROUND_BYTES]);
                database.flush(flush);
                var _ = throttle.runRound();
            }
            assertThat(throttle.getLimiter().getBytesPerSecond()).isEqualTo(2 * pacedRate);

            var _ = throttle.runRound();

            assertThat(throttle.getLimiter().getBytesPerSecond()).isEqualTo(pacedRate);
        }
        assertThat(scheduler.getUsage().get(DiskClass.KEY_VALUE).byteCount())
                .isBetween(10L * ROUND_BYTES, 11L * ROUND_BYTES);
    }
}
