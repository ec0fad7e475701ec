package io.twinsite.shard.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Key;
import io.twinsite.partition.compression.BodyCompressor;
import io.twinsite.partition.compression.CompressionSettings;
import io.twinsite.recovery.ReplicaRecovery;
import io.twinsite.replicator.api.ReplicatorSettings;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DictionaryRecoveryTest {
    private final PartitionPair pair = new PartitionPair(1, PartitionPair.STORE_SETTINGS, ReplicatorSettings.DEFAULTS);

    @Test
    void keepsEveryBodyReadableWhileRestoredSiteLacksDictionary() {
        pair.west.writeDocument("early", "1");
        pair.waitUntilConverged();
        var backup = pair.west.createBackup();
        IntStream.range(0, 200).forEach(index -> pair.east.writeDocument("key-" + index, "body-" + index));
        pair.waitUntilConverged();
        // The backlog exceeds the send window, so its start is committed before the dictionary behind it arrives.
        IntStream.range(0, 40_000).forEach(index -> pair.east.writeDocument("backlog".repeat(30), "body-" + index));

        pair.west.restoreBackup(backup);
        for (int turn = 0; turn < 500; turn++) {
            pair.advanceTime(Duration.ofMillis(20));
            assertThat(pair.west.readDocuments()).containsKey("early");
        }
        pair.east.writeDocument("late", "3");
        pair.waitUntilConverged();

        var lateDocument = pair.west.getDocumentTable().getDocument(Key.of("late"));
        assertThat(lateDocument.content().encoding()).isEqualTo(BodyCompressor.ENCODING);
    }

    @Test
    void givesRepairsRawCopyOfBodyWhoseDictionaryExpiresSoon() {
        IntStream.range(0, 200).forEach(index -> pair.east.writeDocument("key-" + index, "body-" + index));
        pair.waitUntilConverged();
        pair.east.writeDocument("late", "compressed");
        pair.waitUntilConverged();
        var records = ReplicaRecovery.of(pair.east.getPartition()).getRecords();
        var version = pair.east.readDocuments().get("late").version();
        assertThat(records.readContentCopy(Key.of("late"), version, false).encoding())
                .isEqualTo(BodyCompressor.ENCODING);

        pair.east.clockOffsetNanos =
                CompressionSettings.DEFAULTS.dictionaryLifetime().minusDays(1).toNanos();
        pair.advanceTime(PartitionPair.TURN);

        assertThat(PartitionHost.decodeBody(records.readContentCopy(Key.of("late"), version, false)))
                .isEqualTo("compressed");
    }
}
