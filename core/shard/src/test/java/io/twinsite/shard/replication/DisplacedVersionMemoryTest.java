package io.twinsite.shard.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.replicator.api.ReplicatorSettings;
import java.time.Duration;
import java.util.concurrent.atomic.LongAccumulator;
import org.junit.jupiter.api.Test;

class DisplacedVersionMemoryTest {
    private static final int DOCUMENT_COUNT = 24;
    private static final int BODY_BYTES = 2 << 20;

    @Test
    void boundsCopiesOfLargeVersionsThatSmallWritesOfRestoredSiteDisplace() {
        var pair = new PartitionPair(1, PartitionPair.STORE_SETTINGS, ReplicatorSettings.DEFAULTS);
        pair.east.writeDocument("retained", "old");
        pair.waitUntilConverged();
        var backup = pair.east.createBackup();
        writeDocuments(pair.east, "x".repeat(BODY_BYTES));
        runUntilConverged(pair);
        pair.setLinkStalled(true);
        pair.east.restoreBackup(backup);
        writeDocuments(pair.east, "new");
        pair.advanceTime(Duration.ofSeconds(1));

        long maxPendingBytes = runUntilConverged(pair);

        assertThat(maxPendingBytes).isBetween((long) BODY_BYTES, (16L << 20) - 1);
        assertThat(pair.east.getStatus().conflictCount()).isEqualTo(DOCUMENT_COUNT);
    }

    /** Flushes both engines after each turn, as a node's flush thread would. Returns west's most uncommitted bytes. */
    private static long runUntilConverged(PartitionPair pair) {
        var maxPendingBytes = new LongAccumulator(Math::max, 0);
        pair.waitUntilConverged(() -> {
            maxPendingBytes.accumulate(
                    pair.west.getPartition().getInboundStream().getPendingBytes());
            pair.east.flushEngine();
            pair.west.flushEngine();
        });
        return maxPendingBytes.get();
    }

    private static void writeDocuments(PartitionHost host, String body) {
        for (int index = 0; index < DOCUMENT_COUNT; index++) {
            host.writeDocument("manifest-" + index, body);
        }
    }
}
