package io.twinsite.shard.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.replicator.api.ReplicatorSettings;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class DisplacedVersionMemoryTest {
    private static final int DOCUMENT_COUNT = 24;

    @Test
    void boundsCopiesOfLargeVersionsThatSmallWritesOfRestoredSiteDisplace() {
        var pair = new PartitionPair(1, PartitionPair.STORE_SETTINGS, ReplicatorSettings.DEFAULTS);
        pair.east.writeDocument("retained", "old");
        pair.waitUntilConverged();
        var backup = pair.east.createBackup();
        writeDocuments(pair.east, "x".repeat(2 << 20));
        // The stream waits for a flush, like the scans below.
        pair.advanceTime(Duration.ofSeconds(5));
        pair.west.createBackup();
        pair.waitUntilConverged();
        pair.setLinkStalled(true);
        pair.east.restoreBackup(backup);
        writeDocuments(pair.east, "new");
        pair.advanceTime(Duration.ofSeconds(1));

        pair.setLinkStalled(false);
        for (int turn = 0; turn < 500; turn++) {
            pair.advanceTime(Duration.ofMillis(20));
            assertThat(pair.west.getPartition().getInboundStream().getPendingBytes())
                    .isLessThan(16 << 20);
        }

        // The scans wait for a flush, which these hosts make only for a backup.
        for (int flushCount = 0; flushCount < 4; flushCount++) {
            pair.east.createBackup();
            pair.west.createBackup();
            pair.advanceTime(Duration.ofSeconds(2));
        }
        pair.waitUntilConverged();
        assertThat(pair.east.getStatus().conflictCount()).isEqualTo(DOCUMENT_COUNT);
    }

    private static void writeDocuments(PartitionHost host, String body) {
        for (int index = 0; index < DOCUMENT_COUNT; index++) {
            host.writeDocument("manifest-" + index, body);
        }
    }
}
