package io.twinsite.shard.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Site;
import io.twinsite.model.Version;
import io.twinsite.partition.api.ConflictFilter;
import io.twinsite.partition.api.Verdict;
import io.twinsite.recovery.LeaderRecovery;
import io.twinsite.replicator.api.ReplicatorSettings;
import io.twinsite.shard.replication.PartitionHost.AcknowledgedWrite;
import io.twinsite.shard.replication.PartitionHost.Backup;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The verdict on a write of east is {@code APPLIED} only if that is known. */
class VerdictTest {
    private final PartitionPair pair = new PartitionPair(1, PartitionPair.STORE_SETTINGS, ReplicatorSettings.DEFAULTS);
    private final PartitionHost east = pair.east;
    private final PartitionHost west = pair.west;

    @BeforeEach
    void createDocument() {
        writeDocument(east, "initial");
        pair.waitUntilConverged();
    }

    @Test
    void confirmsReplacedWriteOnlyWhileItsChangeIsRetained() {
        var replaced = writeDocument(east, "pallet");
        var latest = writeDocument(east, "pallet");
        writeDocument(west, "pallet");
        assertThat(findVerdict(replaced)).isEqualTo(Verdict.APPLIED);

        east.restoreBackup(east.createBackup());
        pair.advanceTime(Duration.ofSeconds(5));
        assertThat(findVerdict(replaced)).isEqualTo(Verdict.APPLIED);
        east.evictChanges();

        assertThat(findVerdict(replaced)).isEqualTo(Verdict.NOT_RETAINED);
        assertThat(findVerdict(latest)).isEqualTo(Verdict.APPLIED);
    }

    @Test
    void doesNotConfirmRoundedTimestampOfLoser() {
        var loser = writeLoser();
        var rounded = new Version(loser.version().timestamp() - 1, Site.EAST);

        assertThat(findVerdict(new AcknowledgedWrite(loser.key(), rounded, null)))
                .isEqualTo(Verdict.NOT_RETAINED);
    }

    @Test
    void doesNotConfirmLoserWhoseRecordWasPurged() {
        var loser = writeLoser();

        west.getPartition().purgeConflicts(ConflictFilter.ALL, _ -> {});
        pair.waitUntilConverged();

        assertThat(findVerdict(loser)).isEqualTo(Verdict.UNKNOWN);
    }

    @Test
    void doesNotConfirmUnsentWriteThatRestoreErased() {
        Backup backup = east.createBackup();
        pair.setLinkStalled(true);
        var erased = writeDocument(east, "pallet");

        east.outgoingFrames.clear();
        east.restoreBackup(backup);
        writeDocument(east, "pallet");
        pair.waitUntilConverged();

        assertThat(findVerdict(erased)).isEqualTo(Verdict.NOT_RETAINED);
    }

    @Test
    void ignoresCheckpointFromHistoryThatRestoreErased() {
        Backup backup = east.createBackup();
        writeDocument(east, "forgotten");
        pair.setLinkStalled(true);
        east.restoreBackup(backup);

        var loser = writeDocument(east, "pallet");
        writeDocument(west, "pallet");

        assertThat(findVerdict(loser)).isEqualTo(Verdict.PENDING);
        pair.waitUntilConverged();
        assertThat(findVerdict(loser)).isEqualTo(Verdict.LOST);
    }

    @Test
    void doesNotConfirmLoserFromFutureWhoseRecordRestoreErased() {
        Backup backup = west.createBackup();
        east.clockOffsetNanos = Duration.ofMinutes(10).toNanos();
        west.clockOffsetNanos = east.clockOffsetNanos;
        var loser = writeLoser();

        west.clockOffsetNanos = 0;
        west.restoreBackup(backup);
        pair.waitUntilConverged();

        assertThat(findVerdict(loser)).isEqualTo(Verdict.UNKNOWN);
    }

    private AcknowledgedWrite writeLoser() {
        pair.setLinkStalled(true);
        var loser = writeDocument(east, "pallet");
        writeDocument(west, "pallet");
        pair.waitUntilConverged();
        assertThat(findVerdict(loser)).isEqualTo(Verdict.LOST);
        return loser;
    }

    private AcknowledgedWrite writeDocument(PartitionHost host, String key) {
        host.writeDocument(key, "body-" + pair.allWrites.size());
        pair.advanceTime(Duration.ofSeconds(1));
        return pair.allWrites.getLast();
    }

    private Verdict findVerdict(AcknowledgedWrite write) {
        return LeaderRecovery.findWriteEvidence(east.getPartition(), write.key(), write.version())
                .decideVerdict(sequence -> west.getQueries().findVerdict(write.key(), write.version(), sequence));
    }
}
