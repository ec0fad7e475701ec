package io.twinsite.shard.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Content;
import io.twinsite.model.Document;
import io.twinsite.model.Key;
import io.twinsite.model.StreamOffer;
import io.twinsite.partition.api.RecoveryState;
import io.twinsite.partition.api.Verdict;
import io.twinsite.replicator.api.ReplicatorSettings;
import io.twinsite.shard.replication.PartitionHost.Backup;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecoveryTest {
    private final PartitionPair pair = new PartitionPair(1, PartitionPair.STORE_SETTINGS, ReplicatorSettings.DEFAULTS);
    private final PartitionHost east = pair.east;
    private final PartitionHost west = pair.west;

    @Test
    void detectsRestoredSourceThatHasWrittenPastItsOldPosition() {
        writeAndConverge(east, "before", "1");
        Backup backup = east.createBackup();
        writeAndConverge(east, "forgotten", "2");

        restoreWithLinkStalled(backup);
        IntStream.range(0, 5).forEach(index -> east.writeDocument("after-" + index, "3"));
        pair.advanceTime(Duration.ofSeconds(1));
        east.failOver();
        pair.waitUntilConverged();

        assertThat(east.readDocuments()).hasSize(7).containsKey("forgotten");
        assertThat(east.getStreamId()).isNotEqualTo(StreamOffer.INITIAL_STREAM_ID);
        assertThat(west.getStreamId()).isEqualTo(StreamOffer.INITIAL_STREAM_ID);
        assertThat(west.listConflicts()).isEmpty();
    }

    @Test
    void removesRestoredDocumentWhoseTombstoneWasPurged() {
        writeAndConverge(west, "deleted", "1");
        Backup backup = east.createBackup();
        writeAndConverge(west, "deleted", null);
        pair.advanceTime(Duration.ofSeconds(5));
        assertThat(west.readDocuments()).isEmpty();

        east.restoreBackup(backup);
        pair.waitUntilConverged();

        assertThat(east.readDocuments()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void logsNewWriteThatForgottenWritesWouldHide(int forgottenWriteCount) {
        // After a version from the future, each write takes the previous timestamp plus one, so east reissues a
        // version.
        west.clockOffsetNanos = Duration.ofMinutes(30).toNanos();
        writeAndConverge(west, "pallet", "future");
        Backup backup = east.createBackup();
        IntStream.range(0, forgottenWriteCount).forEach(_ -> writeAndConverge(east, "pallet", "forgotten"));

        restoreWithLinkStalled(backup);
        // This host's next leadership adds no random gap, like a leader of release 0.2.0.
        east.failOver();
        writeAndConverge(east, "pallet", "new");

        assertThat(east.readDocuments().get("pallet").body()).isEqualTo("forgotten");
        assertThat(west.listConflicts())
                .extracting(conflict -> PartitionHost.decodeBody(conflict.loserContent()))
                .containsExactly("new");
    }

    @Test
    void rebuildsEmptySiteAfterPeerQueuesDrainAndRefusesWritesMeanwhile() {
        IntStream.range(0, 1000).forEach(index -> east.writeDocument("pallet-" + index, "old"));
        pair.waitUntilConverged();
        west.lockDocument("pallet-7", Duration.ofSeconds(20));
        east.writeDocument("pallet-7", "queued");
        pair.advanceTime(Duration.ofSeconds(2));

        east.restoreBackup(PartitionHost.createEmptyBackup());
        pair.advanceTime(Duration.ofSeconds(5));
        assertThat(east.getStatus().recoveryState()).isEqualTo(RecoveryState.REBUILDING);
        writeAndConverge(east, "refused", "1");

        assertThat(east.readDocuments()).hasSize(1000);
        assertThat(east.readDocuments().get("pallet-7").body()).isEqualTo("queued");
    }

    @Test
    void rebuildReplacesDamagedDocumentsAndKeepsUnreplicatedWrites() {
        writeAndConverge(west, "damaged", "good");
        writeAndConverge(west, "extra", "1");
        west.getDocumentTable().removeDocument(Key.of("extra"));
        Document original = east.getDocumentTable().getDocument(Key.of("damaged"));
        east.getDocumentTable().putDocument(new Document(original.key(), original.metadata(), Content.EMPTY));
        east.writeDocument("unreplicated", "2");

        assertThat(east.startRebuild()).isTrue();
        pair.waitUntilConverged();

        assertThat(east.readDocuments()).containsOnlyKeys("damaged", "unreplicated");
        assertThat(east.readDocuments().get("damaged").body()).isEqualTo("good");
    }

    @Test
    void mergesInsteadWhenBothSitesAreRebuiltAtOnce() {
        writeAndConverge(east, "pallet", "1");

        east.startRebuild();
        west.startRebuild();
        pair.waitUntilConverged();

        assertThat(east.readDocuments()).containsOnlyKeys("pallet");
    }

    @Test
    void takesNewStreamIdAfterForcedRecovery() {
        writeAndConverge(east, "pallet", "1");

        east.forceRecovery();
        pair.waitUntilConverged();

        assertThat(east.getStreamId()).isNotEqualTo(StreamOffer.INITIAL_STREAM_ID);
    }

    @Test
    void neverReportsLoserAsAppliedAfterRestoreErasesItsRecord() {
        writeAndConverge(east, "other", "1");
        Backup backup = east.createBackup();
        pair.setLinkStalled(true);
        west.writeDocument("pallet", "loser");
        pair.advanceTime(Duration.ofSeconds(1));
        var loser = pair.allWrites.getLast();
        east.writeDocument("pallet", "winner");
        pair.waitUntilConverged();
        assertThat(east.getQueries().findVerdict(loser.key(), loser.version(), 0))
                .isEqualTo(Verdict.LOST);

        east.restoreBackup(backup);
        pair.waitUntilConverged();

        assertThat(east.getQueries().findVerdict(loser.key(), loser.version(), 0))
                .isEqualTo(Verdict.UNKNOWN);
    }

    private void restoreWithLinkStalled(Backup backup) {
        pair.setLinkStalled(true);
        east.restoreBackup(backup);
    }

    private void writeAndConverge(PartitionHost host, String key, String body) {
        host.writeDocument(key, body);
        pair.waitUntilConverged();
    }
}
