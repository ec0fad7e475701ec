package io.twinsite.storage.wal;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class WalServiceTest {
    private static final WalOptions OPTIONS = new WalOptions(1, 1 << 20, 4);
    private static final int[] PAYLOAD_SIZES = {0, 300, 21 << 20, 700_000, 700_000, 1};

    @Test
    @Timeout(120)
    void readsEntriesLargerThanSegmentBeforeAndAfterRestart(@TempDir Path directory) throws InterruptedException {
        try (var service = new WalService(directory, OPTIONS)) {
            var commitSignal = new Semaphore(0);
            service.startWriter(_ -> commitSignal.release(), Assertions::fail);
            ShardLog shard = service.getLog().getShard(0);
            for (int size : PAYLOAD_SIZES) {
                shard.appendEntry(0, shard.getLastIndex(0) + 1, 1, 2, createPayload(size));
                long batchNumber = shard.submitBatch();
                assertThat(commitSignal.tryAcquire(1, TimeUnit.MINUTES)).isTrue();
                assertThat(shard.pollDurableBatch()).isEqualTo(batchNumber);
            }
            assertEntries(shard);
        }

        try (var service = new WalService(directory, OPTIONS)) {
            assertEntries(service.getLog().getShard(0));
        }
    }

    private static void assertEntries(ShardLog shard) throws InterruptedException {
        for (int index = 1; index <= PAYLOAD_SIZES.length; index++) {
            while (shard.prefetchEntry(0, index)) {
                Thread.sleep(1);
            }
            WalEntry entry = shard.readEntry(0, index);
            assertThat(entry.type()).isEqualTo(2);
            assertThat(Arrays.mismatch(entry.payload(), createPayload(PAYLOAD_SIZES[index - 1])))
                    .isEqualTo(-1);
        }
    }

    private static byte[] createPayload(int size) {
        byte[] payload = new byte[size];
        new SplittableRandom(size).nextBytes(payload);
        return payload;
    }
}
