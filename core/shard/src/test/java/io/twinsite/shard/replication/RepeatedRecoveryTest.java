package io.twinsite.shard.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.twinsite.model.StreamOffer;
import io.twinsite.partition.api.Verdict;
import io.twinsite.recovery.LeaderRecovery;
import io.twinsite.replicator.api.ReplicatorSettings;
import io.twinsite.testing.ExpectedFailure;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A site is restored, and the other site has had a recovery of its own. */
class RepeatedRecoveryTest {
    private final PartitionPair pair = new PartitionPair(1, PartitionPair.STORE_SETTINGS, ReplicatorSettings.DEFAULTS);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsPurgedDocumentDeletedIfBothSitesRecoverAtOnce(boolean isWrittenAtRestoredSite) {
        writeDocument(isWrittenAtRestoredSite ? pair.west : pair.east, "old");
        var backup = pair.west.createBackup();
        deleteAndPurgeDocument();

        pair.west.restoreBackup(backup);
        pair.east.forceRecovery();
        pair.waitUntilConverged();

        assertThat(pair.east.readDocuments()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsDocumentThatFollowsLastPurgeOfRestoredSiteIfBothSitesRecoverAtOnce(boolean isWrittenAtRestoredSite) {
        writeDocument(pair.east, "old");
        deleteAndPurgeDocument();
        var backup = pair.west.createBackup();
        writeDocument(isWrittenAtRestoredSite ? pair.west : pair.east, "new");
        pair.east.writeDocument("other", null);
        pair.advanceTime(Duration.ofSeconds(5));

        pair.west.restoreBackup(backup);
        pair.east.forceRecovery();
        pair.waitUntilConverged();

        assertThat(pair.east.readDocuments()).containsOnlyKeys("pallet");
    }

    @Test
    void keepsPurgedDocumentDeletedIfBackupPredatesWipesOfBothSites() {
        for (int index = 0; index < 50; index++) {
            writeDocument(pair.west, "old");
        }
        var backup = pair.west.createBackup();
        for (PartitionHost host : List.of(pair.west, pair.east)) {
            host.wipeDisks();
            pair.waitUntilConverged();
        }
        deleteAndPurgeDocument();

        pair.west.restoreBackup(backup);
        pair.waitUntilConverged();

        assertThat(pair.east.readDocuments()).isEmpty();
    }

    @Test
    void recordsNoCausalOverwriteIfBackupPredatesRebuildOfOtherSite() {
        writeDocument(pair.east, "first");
        var backup = pair.east.createBackup();
        writeDocument(pair.east, "second");
        pair.west.startRebuild();
        pair.waitUntilConverged();

        pair.east.restoreBackup(backup);
        pair.waitUntilConverged();
        assertThat(pair.describeConflicts()).isEmpty();

        deleteAndPurgeDocument();
        pair.east.restoreBackup(backup);
        pair.waitUntilConverged();
        assertThat(pair.describeConflicts()).isEmpty();
        assertThat(pair.east.readDocuments()).isEmpty();
    }

    /** West cannot tell that the copy precedes the state from which it was rebuilt. */
    @Test
    @ExpectedFailure(messagePattern = "RECOVERY first")
    void recordsNoPurgedDocumentIfBackupPredatesWipeOfOtherSite() {
        writeDocument(pair.east, "first");
        var backup = pair.east.createBackup();
        pair.west.wipeDisks();
        pair.waitUntilConverged();
        deleteAndPurgeDocument();

        pair.east.restoreBackup(backup);
        pair.waitUntilConverged();

        assertThat(pair.describeConflicts()).isEmpty();
    }

    /** The counterpart of the previous test, in which the record is the document's last copy. */
    @Test
    void recordsUndeletedDocumentThatBothSitesHadLost() {
        pair.east.writeDocument("other", "purged");
        pair.waitUntilConverged();
        var olderBackup = pair.east.createBackup();
        writeDocument(pair.east, "first");
        var backup = pair.east.createBackup();
        pair.east.restoreBackup(olderBackup);
        pair.west.wipeDisks();
        pair.waitUntilConverged();
        pair.east.writeDocument("other", null);
        pair.advanceTime(Duration.ofSeconds(5).plusNanos(pair.nowNanos));
        assertThat(pair.east.readDocuments()).isEmpty();

        pair.east.restoreBackup(backup);
        pair.waitUntilConverged();

        assertThat(pair.describeConflicts()).contains("RECOVERY first");
    }

    @Test
    void recordsUndeletedDocumentThatPrecedesNewPair() {
        var backup = startNewPairAfterBackup();
        pair.east.writeDocument("other", null);
        pair.advanceTime(Duration.ofSeconds(5).plusNanos(pair.nowNanos));

        pair.east.restoreBackup(backup);
        pair.waitUntilConverged();

        assertThat(pair.describeConflicts()).contains("RECOVERY first");
    }

    @Test
    void convergesAfterRestoreOfBackupThatPrecedesNewPair() {
        pair.east.restoreBackup(startNewPairAfterBackup());

        pair.waitUntilConverged();

        assertThat(pair.west.readDocuments()).containsOnlyKeys("other", "pallet");
    }

    /** Both forks were written by release 0.3.0, which stored no predecessors. */
    @Test
    void convergesAfterRestoreOfForkThatPrecedesUpgrade() {
        var backup = startNewPairAfterBackup();
        for (PartitionHost host : List.of(pair.east, pair.west)) {
            host.restoreBackup(UntrackedBackups.convertBackup(host.createBackup()));
        }
        assertThatCode(pair::waitUntilConverged)
                .withFailMessage("the upgrade failed")
                .doesNotThrowAnyException();

        pair.east.restoreBackup(UntrackedBackups.convertBackup(backup));
        pair.waitUntilConverged();

        assertThat(pair.west.readDocuments()).containsOnlyKeys("other", "pallet");
    }

    /** Neither side has a row, and the positions are those of a healthy upgrade. */
    @Test
    @ExpectedFailure(messagePattern = "(?s)to contain exactly.*other")
    void convergesAfterRestoreOfBothSitesToDifferentForksThatPrecedeUpgrade() {
        var eastBackup = startNewPairAfterBackup();
        var westBackup = pair.west.createBackup();

        pair.east.restoreBackup(UntrackedBackups.convertBackup(eastBackup));
        pair.west.restoreBackup(UntrackedBackups.convertBackup(westBackup));

        pair.waitUntilConverged();
    }

    @Test
    void needsNoMergeAfterUpgrade() {
        writeDocument(pair.east, "first");
        writeDocument(pair.west, "second");
        failOverRepeatedly(3);

        for (PartitionHost host : List.of(pair.east, pair.west)) {
            host.restoreBackup(UntrackedBackups.convertBackup(host.createBackup()));
        }
        failOverRepeatedly(1);

        assertThat(List.of(pair.east.getStreamId(), pair.west.getStreamId()))
                .containsOnly(StreamOffer.INITIAL_STREAM_ID);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void recordsVersionOfAbandonedForkThatLosesToLaterWrite(boolean isReplacedBySameSite) {
        pair.waitUntilConverged();
        var eastBackup = pair.east.createBackup();
        var westBackup = pair.west.createBackup();
        writeDocument(pair.east, "abandoned");
        pair.advanceTime(Duration.ofSeconds(1));
        var abandonedBackup = pair.east.createBackup();
        pair.east.restoreBackup(eastBackup);
        pair.west.restoreBackup(westBackup);
        writeDocument(isReplacedBySameSite ? pair.east : pair.west, "later");

        pair.east.restoreBackup(abandonedBackup);
        pair.waitUntilConverged();

        assertThat(pair.describeConflicts()).containsExactly("RECOVERY abandoned");
    }

    /** With 9 failovers the present fork has the higher generation, so east takes west's position for a descendant. */
    @ParameterizedTest
    @ValueSource(ints = {0, 9})
    void recordsDocumentThatBothSitesLostInRestoreOfConsistentCopies(int failoverCount) {
        pair.east.writeDocument("other", "shared");
        pair.waitUntilConverged();
        var eastBackup = pair.east.createBackup();
        var westBackup = pair.west.createBackup();
        writeDocument(pair.east, "first");
        failOverRepeatedly(3);
        var abandonedBackup = pair.east.createBackup();
        pair.east.restoreBackup(eastBackup);
        pair.west.restoreBackup(westBackup);
        failOverRepeatedly(failoverCount);
        pair.east.writeDocument("other", null);
        pair.advanceTime(Duration.ofSeconds(5).plusNanos(pair.nowNanos));

        pair.east.restoreBackup(abandonedBackup);
        pair.waitUntilConverged();

        assertThat(pair.describeConflicts()).contains("RECOVERY first");
    }

    /** East's checkpoint is below west's trimmed sequence, so only the position before the gap shows west the fork. */
    @Test
    void recordsDocumentOfAbandonedForkThatOnlyItsTargetHolds() {
        pair.waitUntilConverged();
        var eastBackup = pair.east.createBackup();
        var westBackup = pair.west.createBackup();
        writeDocument(pair.west, "first");
        var abandonedBackup = pair.east.createBackup();
        pair.east.restoreBackup(eastBackup);
        pair.west.restoreBackup(westBackup);
        pair.west.writeDocument("other", "purged");
        pair.west.writeDocument("other", null);
        pair.advanceTime(Duration.ofSeconds(5).plusNanos(pair.nowNanos));

        pair.east.restoreBackup(abandonedBackup);
        pair.waitUntilConverged();

        assertThat(pair.east.readDocuments()).isEmpty();
        assertThat(pair.describeConflicts()).contains("RECOVERY first");
    }

    @Test
    void shipsBacklogOfNewerCopyAfterUndetectedRestoreOfOlderOne() {
        var olderBackup = pair.east.createBackup();
        failOverRepeatedly(3);
        pair.setLinkStalled(true);
        pair.east.writeDocument("pallet", "unshipped");
        pair.advanceTime(Duration.ofSeconds(1));
        var newerBackup = pair.east.createBackup();
        pair.east.restoreBackup(olderBackup);
        pair.east.outgoingFrames.clear();
        pair.east.writeDocument("other", "new");
        pair.waitUntilConverged();

        pair.east.restoreBackup(newerBackup);
        pair.waitUntilConverged();

        assertThat(pair.west.readDocuments()).containsOnlyKeys("other", "pallet");
        assertThat(pair.describeConflicts()).isEmpty();
    }

    private void failOverRepeatedly(int count) {
        pair.waitUntilConverged();
        for (int index = 0; index < count; index++) {
            pair.east.failOver();
            pair.waitUntilConverged();
        }
    }

    /** Returns east's backup of "pallet", which both sites have then lost. They hold only "other". */
    private PartitionHost.Backup startNewPairAfterBackup() {
        var olderBackup = pair.east.createBackup();
        writeDocument(pair.east, "first");
        failOverRepeatedly(3);
        var backup = pair.east.createBackup();
        pair.west.wipeDisks();
        pair.east.restoreBackup(olderBackup);
        pair.waitUntilConverged();
        pair.east.writeDocument("other", "new");
        pair.waitUntilConverged();
        return backup;
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reportsNoAppliedWriteAsLostIfBackupPredatesWipeOfOtherSite(boolean isWrittenAtRestoredSite) {
        PartitionHost source = isWrittenAtRestoredSite ? pair.east : pair.west;
        PartitionHost target = isWrittenAtRestoredSite ? pair.west : pair.east;
        writeDocument(source, "first");
        var write = pair.allWrites.getLast();
        Supplier<Verdict> verdictQuery = () -> LeaderRecovery.findWriteEvidence(
                        source.getPartition(), write.key(), write.version())
                .decideVerdict(sequence -> target.getQueries().findVerdict(write.key(), write.version(), sequence));
        assertThat(verdictQuery.get()).isEqualTo(Verdict.APPLIED);
        var backup = pair.east.createBackup();
        pair.west.wipeDisks();
        pair.waitUntilConverged();
        deleteAndPurgeDocument();

        pair.east.restoreBackup(backup);
        pair.waitUntilConverged();

        assertThat(verdictQuery.get()).isEqualTo(Verdict.UNKNOWN);
        assertThat(pair.east.readDocuments()).isEmpty();
        assertThat(pair.describeConflicts()).containsExactly("RECOVERY first");
    }

    private void writeDocument(PartitionHost host, String body) {
        host.writeDocument("pallet", body);
        pair.waitUntilConverged();
    }

    private void deleteAndPurgeDocument() {
        pair.east.writeDocument("pallet", null);
        // The time that a restore lost looks like a clock step, and delays the purge.
        pair.advanceTime(Duration.ofSeconds(5).plusNanos(pair.nowNanos));
        assertThat(pair.east.readDocuments()).isEmpty();
    }
}
