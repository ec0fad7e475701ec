package io.twinsite.shard.replication;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Key;
import io.twinsite.partition.api.Condition;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Update;
import io.twinsite.replicator.api.ReplicatorSettings;
import io.twinsite.shard.replication.PartitionHost.Backup;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** East is restored from a backup. */
class RestoredSiteTest {
    private static final Request READ = new Request.Get(Key.of("pallet"), true);

    private final PartitionPair pair = new PartitionPair(1, PartitionPair.STORE_SETTINGS, ReplicatorSettings.DEFAULTS);
    private final PartitionHost restored = pair.east;
    private final PartitionHost intact = pair.west;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void recordsOnlyTheForgottenVersionThatNewWritesReplace(boolean isOwnWriteForgotten) {
        restored.writeDocument("retained-east", "old");
        intact.writeDocument("retained-west", "old");
        restoreWithLinkCut(isOwnWriteForgotten);

        for (String key : List.of("pallet", "retained-east", "retained-west", "created")) {
            restored.writeDocument(key, "first");
            restored.writeDocument(key, "second");
        }
        pair.waitUntilConverged();

        assertThat(intact.readDocuments().get("pallet").body()).isEqualTo("second");
        assertThat(pair.describeConflicts()).containsExactly("RECOVERY forgotten");
        assertThat(restored.getQueries().getConflictLogLossMillis()).isPositive();
        assertThat(intact.getQueries().getConflictLogLossMillis()).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void recordsOnlyTheForgottenVersionAmongOverwrittenOnes(boolean failsOver) {
        restored.wipeDisks();
        pair.waitUntilConverged();
        restored.writeDocument("retained", "old");
        restoreWithLinkCut(/* isOwnWriteForgotten= */ true);
        restored.writeDocument("retained", "new");
        restored.writeDocument("pallet", "new");
        pair.advanceTime(Duration.ofSeconds(1));

        if (failsOver) {
            restored.failOver();
        }
        pair.waitUntilConverged();

        assertThat(pair.describeConflicts()).containsExactly("RECOVERY forgotten");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void recordsOnlyTheForgottenVersionAfterRestoreOfClusterVersion1(int failoverCount) {
        restored.writeDocument("retained", "old");
        pair.waitUntilConverged();
        Backup backup = UntrackedBackups.convertToVersion1(restored.createBackup());
        for (PartitionHost host : List.of(restored, intact)) {
            host.restoreBackup(UntrackedBackups.convertToVersion1(host.createBackup()));
        }
        restored.writeDocument("pallet", "forgotten");
        pair.waitUntilConverged();
        pair.setLinkStalled(true);
        restored.restoreBackup(backup);
        restored.writeDocument("retained", "new");
        restored.writeDocument("pallet", "new");
        pair.advanceTime(Duration.ofSeconds(1));

        for (int count = 0; count < failoverCount; count++) {
            restored.failOver();
            pair.advanceTime(Duration.ofSeconds(1));
        }
        pair.waitUntilConverged();

        assertThat(pair.describeConflicts()).containsExactly("RECOVERY forgotten");
    }

    @Test
    void recordsForgottenMigratedWriteThatIsDatedBeforeBackup() {
        long sourceTimestamp = restored.getWallNanos() - Duration.ofHours(1).toNanos();
        restored.writeDocument("retained", "old");
        pair.waitUntilConverged();
        Backup backup = restored.createBackup();
        restored.submitRequest(new Request.Write(
                Key.of("pallet"),
                new Update.Put(0, "forgotten".getBytes(UTF_8)),
                Condition.ofMigration(sourceTimestamp, /* overridesPurges= */ false)));
        pair.advanceTime(Duration.ofSeconds(1));
        pair.waitUntilConverged();

        pair.setLinkStalled(true);
        restored.restoreBackup(backup);
        restored.writeDocument("pallet", "new");
        pair.waitUntilConverged();

        assertThat(pair.describeConflicts()).containsExactly("RECOVERY forgotten");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void recordsForgottenVersionIfClockWasLoweredAfterBackup(boolean hasFailedOverBeforeBackup) {
        writeWithFutureClock(Duration.ofHours(1));
        if (hasFailedOverBeforeBackup) {
            pair.setLinkStalled(true);
            restored.failOver();
            restored.writeDocument("future", "second");
        }
        Backup backup = restored.createBackup();
        correctClock();

        replaceForgottenVersion(backup, Duration.ofSeconds(1));

        assertThat(pair.describeConflicts()).contains("RECOVERY forgotten");
    }

    @Test
    void recordsForgottenVersionIfClockWasLoweredBetweenFailoverAndBackup() {
        writeWithFutureClock(Duration.ofSeconds(30));
        pair.setLinkStalled(true);
        restored.failOver();
        correctClock();
        Backup backup = restored.createBackup();

        replaceForgottenVersion(backup, Duration.ofSeconds(40));

        assertThat(pair.describeConflicts()).contains("RECOVERY forgotten");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void recordsForgottenVersionIfFutureClockOfBackupHasPassed(boolean isPeerRebuilt) {
        writeWithFutureClock(Duration.ofSeconds(30));
        Backup backup = restored.createBackup();
        correctClock();
        if (isPeerRebuilt) {
            intact.wipeDisks();
            pair.waitUntilConverged();
        }

        replaceForgottenVersion(backup, Duration.ofSeconds(40));

        assertThat(pair.describeConflicts()).contains("RECOVERY forgotten");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void recordsNoCausalOverwriteIfBackupFollowsClockCorrection(boolean wasCorrectionForgotten) {
        writeWithFutureClock(Duration.ofSeconds(30));
        Backup futureBackup = restored.createBackup();
        correctClock();
        if (wasCorrectionForgotten) {
            pair.advanceTime(Duration.ofSeconds(40));
            restored.restoreBackup(futureBackup);
        }
        restored.writeDocument("retained", "old");
        pair.waitUntilConverged();
        restoreWithLinkCut(true);

        restored.writeDocument("retained", "new");
        pair.waitUntilConverged();

        assertThat(pair.describeConflicts()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3600})
    void keepsCasAboveForgottenImports(int clockOffsetSeconds) {
        intact.clockOffsetNanos = Duration.ofSeconds(clockOffsetSeconds).toNanos();
        intact.writeDocument("retained", "old");
        Backup backup = createBackup();
        restored.writeDocument("pallet", "forgotten");
        long retainedCas = restored.importDocument("retained");
        long forgottenCas = restored.importDocument("pallet");

        restored.restoreBackup(backup);
        pair.waitUntilConverged();

        assertThat(restored.getCas("retained")).isGreaterThan(retainedCas);
        assertThat(restored.getCas("pallet")).isGreaterThan(forgottenCas);
    }

    @Test
    void recordsForgottenVersionThatQueuedWriteReplacesAfterFailover() {
        restoreWithLinkCut(true);
        intact.lockDocument("pallet", Duration.ofSeconds(10));
        restored.writeDocument("pallet", "new");

        pair.setLinkStalled(false);
        pair.advanceTime(Duration.ofSeconds(3));
        intact.failOver();
        restored.failOver();
        pair.waitUntilConverged();

        assertThat(pair.describeConflicts()).containsExactly("RECOVERY forgotten");
    }

    @Test
    void recordsForgottenVersionIfPeerOpensItsStreamLate() {
        restoreWithLinkCut(false);
        intact.isRemoteLeaderKnown = false;
        restored.writeDocument("pallet", "new");

        pair.setLinkStalled(false);
        pair.advanceTime(Duration.ofSeconds(5));
        intact.isRemoteLeaderKnown = true;
        pair.waitUntilConverged();

        assertThat(pair.describeConflicts()).containsExactly("RECOVERY forgotten");
    }

    @Test
    void recordsUnsentLoserOnceAsOrdinaryConflict() {
        restoreWithLinkCut(false);
        intact.writeDocument("pallet", "unsent");
        pair.advanceTime(Duration.ofSeconds(1));

        restored.writeDocument("pallet", "new");
        pair.waitUntilConverged();

        assertThat(pair.describeConflicts()).containsExactly("OTHER_SITE unsent");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void neverReadsOldDocumentWithLinkUp(boolean isOwnWriteForgotten) {
        restoreWithLinkCut(isOwnWriteForgotten);
        pair.setLinkStalled(false);

        List<String> answers = pair.submitRepeatedly(restored, READ, Duration.ofSeconds(5));

        assertThat(answers).hasSize(250).containsOnly("OVERLOADED", "forgotten").endsWith("forgotten");
    }

    @Test
    void neverReadsPurgedDocumentWithLinkUp() {
        Backup backup = createBackup();
        restored.writeDocument("pallet", null);
        pair.advanceTime(Duration.ofSeconds(5));
        assertThat(intact.readDocuments()).isEmpty();

        restored.restoreBackup(backup);

        assertThat(pair.submitRepeatedly(restored, READ, Duration.ofSeconds(5)))
                .containsOnly("OVERLOADED", "NOT_FOUND");
    }

    @Test
    void waitsOneSecondForHandshakeButNotWithUnconditionalWrites() {
        restoreWithLinkCut(true);

        List<String> readAnswers = submitAndAdvance(READ);
        assertThat(submitAndAdvance(createDelete(Condition.NONE))).containsExactly("Written");
        assertThat(readAnswers).isEmpty();

        pair.advanceTime(Duration.ofMillis(700));
        assertThat(readAnswers).containsExactly("old");
    }

    @Test
    void refusesReadsAndConditionalWritesUntilLinkFails() {
        restoreWithLinkCut(true);
        intact.lockDocument("pallet", Duration.ofSeconds(30));
        intact.writeDocument("pallet", "delays the merge");
        pair.setLinkStalled(false);
        pair.advanceTime(Duration.ofSeconds(3));
        restored.failOver();
        pair.advanceTime(Duration.ofSeconds(7));

        assertThat(submitAndAdvance(READ)).containsExactly("OVERLOADED");
        assertThat(submitAndAdvance(createDelete(Condition.EXISTS))).containsExactly("OVERLOADED");
        assertThat(submitAndAdvance(createDelete(Condition.NONE))).containsExactly("Written");

        pair.setLinkStalled(true);
        pair.advanceTime(Duration.ofSeconds(7));
        assertThat(submitAndAdvance(READ)).containsExactly("old");
    }

    @Test
    void keepsPurgedDocumentDeletedIfBackupPredatesRebuildOfPeer() {
        Backup backup = createBackup();
        intact.writeDocument("pallet", null);
        pair.advanceTime(Duration.ofSeconds(5));
        intact.startRebuild();
        pair.waitUntilConverged();

        restored.restoreBackup(backup);
        pair.waitUntilConverged();

        assertThat(intact.readDocuments()).isEmpty();
        assertThat(pair.describeConflicts()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsPurgedDocumentDeletedIfNewerBackupFollowsOlderOneOrEmptyDisks(boolean isEmpty) {
        Backup olderBackup = isEmpty ? PartitionHost.createEmptyBackup() : createBackup();
        Backup newerBackup = createBackupWithTrimmedLog();
        restored.writeDocument("pallet", null);
        pair.advanceTime(Duration.ofSeconds(5));
        assertThat(intact.readDocuments()).isEmpty();

        restored.restoreBackup(olderBackup);
        pair.waitUntilConverged();
        intact.failOver();
        restored.restoreBackup(newerBackup);
        pair.waitUntilConverged();

        assertThat(intact.readDocuments()).isEmpty();
        assertThat(intact.getQueries().getConflictLogLossMillis()).isZero();
    }

    @Test
    void keepsDocumentOfNewerBackupThatPeerHasLost() {
        restored.writeDocument("purged", "old");
        Backup olderBackup = createBackup();
        Backup peerBackup = intact.createBackup();
        restored.writeDocument("lost", "new");
        Backup newerBackup = createBackupWithTrimmedLog();

        restored.restoreBackup(olderBackup);
        intact.restoreBackup(peerBackup);
        pair.waitUntilConverged();
        restored.forceRecovery();
        restored.writeDocument("purged", null);
        pair.waitUntilConverged();
        // The time that the restore lost looks like a clock step, and delays the purge.
        pair.advanceTime(Duration.ofSeconds(5).plusNanos(pair.nowNanos));
        assertThat(intact.readDocuments()).containsOnlyKeys("pallet");
        restored.restoreBackup(newerBackup);
        pair.waitUntilConverged();

        assertThat(intact.readDocuments()).containsKey("lost");
    }

    private void writeWithFutureClock(Duration offset) {
        restored.clockOffsetNanos = offset.toNanos();
        restored.writeDocument("future", "first");
        pair.waitUntilConverged();
    }

    private void correctClock() {
        restored.clockOffsetNanos = 0;
        restored.isSiteTimeConfirmed = true;
        pair.advanceTime(Duration.ofSeconds(2));
    }

    private void replaceForgottenVersion(Backup backup, Duration restoreDelay) {
        restored.writeDocument("pallet", "forgotten");
        pair.waitUntilConverged();
        pair.advanceTime(restoreDelay);
        pair.setLinkStalled(true);
        restored.restoreBackup(backup);
        restored.writeDocument("pallet", "new");
        pair.waitUntilConverged();
    }

    private Backup createBackupWithTrimmedLog() {
        for (int index = 1; index <= 20; index++) {
            restored.writeDocument("pallet", Integer.toString(index));
            pair.waitUntilConverged();
        }
        return restored.createBackup();
    }

    private Backup createBackup() {
        intact.writeDocument("pallet", "old");
        pair.waitUntilConverged();
        return restored.createBackup();
    }

    private void restoreWithLinkCut(boolean isOwnWriteForgotten) {
        Backup backup = createBackup();
        (isOwnWriteForgotten ? restored : intact).writeDocument("pallet", "forgotten");
        pair.waitUntilConverged();
        pair.setLinkStalled(true);
        restored.restoreBackup(backup);
    }

    private List<String> submitAndAdvance(Request request) {
        List<String> answers = restored.submitRequest(request);
        pair.advanceTime(Duration.ofMillis(200));
        return answers;
    }

    private static Request createDelete(Condition condition) {
        return new Request.Write(Key.of("other"), new Update.Delete(), condition);
    }
}
