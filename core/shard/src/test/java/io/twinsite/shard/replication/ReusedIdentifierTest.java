package io.twinsite.shard.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Key;
import io.twinsite.model.StreamOffer;
import io.twinsite.model.Version;
import io.twinsite.partition.api.ChangeCursor;
import io.twinsite.partition.api.ConflictFeedPage;
import io.twinsite.partition.api.RecoveryState;
import io.twinsite.replicator.api.ReplicatorSettings;
import io.twinsite.testing.ExpectedFailure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Feed sequences count upward, as do versions and CAS values in the future. A restored site repeats those counts. */
class ReusedIdentifierTest {
    private final PartitionPair pair = new PartitionPair(1, PartitionPair.STORE_SETTINGS, ReplicatorSettings.DEFAULTS);
    private final PartitionHost restored = pair.east;

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void issuesNoForgottenVersionOrCasAgain(boolean isOwnClockAhead, boolean startsWithImport) {
        writeFutureDocument(isOwnClockAhead);
        var backup = restored.createBackup();
        pair.setLinkStalled(true);
        var versions = new ArrayList<Version>();
        var casValues = new ArrayList<Long>();

        for (int restoreCount = 0; restoreCount < 3; restoreCount++) {
            if (startsWithImport) {
                casValues.add(restored.importDocument("pallet"));
            }
            for (int writeCount = 0; writeCount < 3; writeCount++) {
                restored.writeDocument("pallet", "new");
                pair.advanceTime(Duration.ofMillis(200));
                versions.add(restored.readDocuments().get("pallet").version());
                casValues.add(restored.getCas("pallet"));
                casValues.add(restored.importDocument("pallet"));
            }
            // Further gaps would keep a hot document in the future.
            assertThat(versions.getLast().timestamp()
                            - versions.get(versions.size() - 3).timestamp())
                    .isLessThan(10);
            restored.restoreBackup(backup);
            pair.advanceTime(Duration.ofSeconds(2));
        }

        assertThat(versions).doesNotHaveDuplicates();
        assertThat(casValues).doesNotHaveDuplicates();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void recordsForgottenVersionThatGapSkips(boolean isOwnClockAhead) {
        writeFutureDocument(isOwnClockAhead);
        var backup = restored.createBackup();
        restored.writeDocument("pallet", "forgotten");
        pair.waitUntilConverged();

        pair.setLinkStalled(true);
        restored.restoreBackup(backup);
        restored.writeDocument("pallet", "new");
        pair.waitUntilConverged();

        assertThat(pair.describeConflicts()).containsExactly("RECOVERY forgotten");
    }

    /** The forgotten write and the new one follow the same write of the other site. */
    @ParameterizedTest
    @ValueSource(strings = {"PT1H", "PT4.5S"})
    void issuesNoForgottenVersionAfterReplicatedWrite(Duration peerClockOffset) {
        restored.writeDocument("pallet", "initial");
        pair.waitUntilConverged();
        restored.lockDocument("pallet", Duration.ofSeconds(1));
        pair.west.clockOffsetNanos = peerClockOffset.toNanos();
        pair.west.writeDocument("pallet", "queued");
        pair.advanceTime(Duration.ofMillis(500));
        assertThat(restored.getStatus().deferredCount()).isOne();
        var backup = restored.createBackup();
        pair.waitUntilConverged();
        restored.writeDocument("pallet", "forgotten");
        pair.waitUntilConverged();

        pair.setLinkStalled(true);
        restored.restoreBackup(backup);
        pair.advanceTime(Duration.ofMillis(1500));
        assertThat(restored.readDocuments().get("pallet").body()).isEqualTo("queued");
        restored.writeDocument("pallet", "new");
        pair.waitUntilConverged();

        assertThat(pair.describeConflicts()).containsExactly("RECOVERY forgotten");
        assertUniqueVersions();
    }

    static Stream<Arguments> listMergeCases() {
        return IntStream.of(0, 2, 4, 6, 8, 12, 16, 100)
                .boxed()
                .flatMap(turnCount -> Stream.of(Arguments.of(turnCount, false), Arguments.of(turnCount, true)));
    }

    /** The other site has only the first of the forgotten writes. */
    @ParameterizedTest
    @MethodSource("listMergeCases")
    void issuesNoForgottenVersionDuringOrAfterMerge(int turnCount, boolean hasFailover) {
        writeFutureDocument(/* isOwnClockAhead= */ false);
        var backup = restored.createBackup();
        restored.writeDocument("pallet", "shipped");
        pair.waitUntilConverged();
        pair.setLinkStalled(true);
        restored.writeDocument("pallet", "unshipped");
        pair.advanceTime(Duration.ofMillis(200));
        restored.outgoingFrames.clear();

        restoreUntilMergeStarts(backup);
        pair.advanceTime(PartitionPair.TURN.multipliedBy(turnCount));
        if (hasFailover) {
            restored.failOver();
        }
        restored.writeDocument("pallet", "new");
        pair.waitUntilConverged();

        assertThat(restored.readDocuments().get("pallet").body()).isEqualTo("new");
        assertUniqueVersions();
    }

    @Test
    void issuesNoForgottenVersionAfterForcedRecovery() {
        writeFutureDocument(/* isOwnClockAhead= */ false);
        var backup = restored.createBackup();
        restored.writeDocument("pallet", "forgotten");
        pair.waitUntilConverged();

        pair.setLinkStalled(true);
        restored.restoreBackup(backup);
        restored.forceRecovery();
        restored.writeDocument("pallet", "new");
        pair.waitUntilConverged();

        assertThat(pair.describeConflicts()).containsExactly("RECOVERY forgotten");
        assertUniqueVersions();
    }

    /** With a shared version, the first new write would take the only record. */
    @Test
    void recordsForgottenWriteThatSeveralNewWritesReplace() {
        writeFutureDocument(/* isOwnClockAhead= */ false);
        var backup = restored.createBackup();
        restored.writeDocument("pallet", "forgotten");
        pair.waitUntilConverged();

        restoreUntilMergeStarts(backup);
        restored.failOver();
        restored.writeDocument("pallet", "first");
        restored.writeDocument("pallet", "second");
        pair.waitUntilConverged();

        assertThat(pair.describeConflicts()).containsExactly("RECOVERY forgotten");
    }

    @Test
    void issuesNoForgottenVersionToWriteQueuedBeforeFailover() {
        var backup = forgetQueuedWrite();

        restored.restoreBackup(backup);
        restored.writeDocument("pallet", "new");
        pair.advanceTime(Duration.ofMillis(200));
        restored.failOver();
        pair.waitUntilConverged();

        assertUniqueVersions();
    }

    /** Without a handshake, the second leader's disks may be a copy from which a holder's write is missing. */
    @Test
    @ExpectedFailure(messagePattern = "Found duplicate")
    void issuesNoForgottenVersionToWriteQueuedBeforeSecondRestart() {
        reissueVersion(forgetQueuedWrite());
        pair.waitUntilConverged();

        assertUniqueVersions();
    }

    @Test
    void recordsNewWriteWithReissuedVersion() {
        reissueVersion(forgetQueuedWrite());
        pair.waitUntilConverged();

        assertThat(restored.readDocuments().get("pallet").body()).isEqualTo("forgotten");
        assertThat(pair.describeConflicts()).containsExactly("RECOVERY new");
    }

    @Test
    void recordsBothWritesWithReissuedVersionIfThirdReplacesThem() {
        reissueVersion(forgetQueuedWrite());
        restored.writeDocument("pallet", "third");
        pair.waitUntilConverged();

        assertThat(restored.readDocuments().get("pallet").body()).isEqualTo("third");
        assertThat(pair.describeConflicts()).containsExactlyInAnyOrder("RECOVERY forgotten", "RECOVERY new");
    }

    @Test
    void loadsRecordOfReissuedVersionBeforeComparingIt() {
        reissueVersion(forgetRecordedLoser());
        var cacheMissMethods = new HashSet<String>();
        pair.west.evictStoredValues(
                () -> StackWalker.getInstance().forEach(frame -> cacheMissMethods.add(frame.getMethodName())));

        pair.waitUntilConverged();

        assertThat(cacheMissMethods).doesNotContain("isOtherLoser").contains("tryPrepareMutation");
    }

    @Test
    void recordsWriteWithReissuedVersionOfRecordedLoser() {
        reissueVersion(forgetRecordedLoser());
        pair.waitUntilConverged();

        assertThat(restored.readDocuments().get("pallet").body()).isEqualTo("winner");
        assertThat(pair.describeConflicts()).containsExactlyInAnyOrder("OTHER_SITE forgotten", "RECOVERY new");
    }

    @Test
    void recordsReplayOfRecordedLoserOnce() {
        createBackupWithLock();
        pair.setLinkStalled(true);
        pair.west.writeDocument("pallet", "winner");
        restored.writeDocument("pallet", "loser");
        pair.advanceTime(Duration.ofMillis(200));
        var backup = restored.createBackup();
        pair.advanceTime(Duration.ofSeconds(3));
        pair.waitUntilConverged();

        restored.restoreBackup(backup);
        pair.waitUntilConverged();

        assertThat(pair.describeConflicts()).containsExactly("OTHER_SITE loser");
    }

    @ParameterizedTest
    @CsvSource({"false, 0", "true, 0", "false, 3"})
    void letsSiteWithMoreWritesWinAfterOneGap(boolean hasFailovers, int importCount) {
        writeFutureDocument(/* isOwnClockAhead= */ false);
        restoreAndMerge();
        restored.writeDocument("pallet", "gap");
        pair.waitUntilConverged();

        for (int round = 0; round < 3; round++) {
            if (hasFailovers) {
                restored.failOver();
                pair.waitUntilConverged();
            }
            IntStream.range(0, importCount).forEach(_ -> restored.importDocument("pallet"));
            assertThat(findConflictWinner()).as("winner of round %d", round).isEqualTo("west");
        }
    }

    @Test
    void addsNoGapToDocumentCreatedAfterMerge() {
        restoreAndMerge();
        writeFutureDocument(/* isOwnClockAhead= */ false);
        restored.failOver();
        pair.waitUntilConverged();

        assertThat(findConflictWinner()).isEqualTo("west");
    }

    @Test
    void addsOneGapPerLeadershipIfImportDatedCasFarAhead() {
        writeFutureDocument(/* isOwnClockAhead= */ false);
        restored.clockOffsetNanos = Duration.ofDays(1).toNanos();
        long futureCas = restored.importDocument("pallet");
        restored.clockOffsetNanos = 0;
        restored.isSiteTimeConfirmed = true;
        pair.advanceTime(Duration.ofSeconds(2));
        restoreAndMerge();
        restored.writeDocument("pallet", "gap");
        pair.waitUntilConverged();

        assertThat(List.of(findConflictWinner(), findConflictWinner())).containsOnly("west");
        assertThat(restored.readDocuments().get("pallet").version().timestamp())
                .isLessThan(futureCas - Duration.ofHours(1).toNanos());
    }

    @Test
    void letsLaterWriteWinAboveFuturePurgeFloorAfterMerge() {
        restored.isSiteTimeConfirmed = true;
        pair.west.isSiteTimeConfirmed = true;
        restored.writeDocument("purged", "purged");
        restored.writeDocument("purged", null);
        pair.advanceTime(Duration.ofSeconds(10));
        assertThat(restored.readDocuments()).isEmpty();
        restored.clockOffsetNanos = Duration.ofHours(-1).toNanos();
        pair.west.clockOffsetNanos = restored.clockOffsetNanos;
        pair.advanceTime(Duration.ofSeconds(2));
        pair.west.writeDocument("pallet", "initial");
        restoreAndMerge();

        assertThat(List.of(findConflictWinner(), findConflictWinner())).containsOnly("west");
    }

    /** No disk knows of the forgotten write, so the state equals that after a restart and a failover. */
    @Test
    void issuesNoUnshippedVersionAfterUndetectedRestoreAndFailover() {
        forgetUnshippedWrite();
        restored.failOver();
        restored.writeDocument("pallet", "new");
        pair.waitUntilConverged();

        assertUniqueVersions();
    }

    /** The first write of a document takes the wall clock's reading, so it has no gap. */
    @Test
    @ExpectedFailure(messagePattern = "Found duplicate")
    void issuesNoForgottenVersionIfWallClockRepeatsItsReadingAfterRestore() {
        pair.waitUntilConverged();
        var backup = restored.createBackup();
        pair.advanceTime(Duration.ofSeconds(1));
        long writeNanos = pair.nowNanos;
        restored.writeDocument("pallet", "forgotten");
        pair.advanceTime(Duration.ofMillis(500));

        pair.setLinkStalled(true);
        restored.restoreBackup(backup);
        restored.clockOffsetNanos = writeNanos - pair.nowNanos;
        restored.writeDocument("pallet", "new");
        pair.waitUntilConverged();

        assertThat(pair.describeConflicts()).containsExactly("RECOVERY new");
        assertUniqueVersions();
    }

    /** Only the CAS has skipped, as it does in an import under a wrong clock. */
    @Test
    @ExpectedFailure(messagePattern = "Found duplicate")
    void issuesNoUnshippedVersionAfterUndetectedRestoreImportAndFailover() {
        forgetUnshippedWrite();
        restored.importDocument("pallet");
        restored.failOver();
        restored.writeDocument("pallet", "new");
        pair.waitUntilConverged();

        assertUniqueVersions();
    }

    @Test
    void addsOneGapToHotDocumentDuringMerge() {
        writeFutureDocument(/* isOwnClockAhead= */ false);
        var backup = restored.createBackup();
        restored.writeDocument("pallet", "forgotten");
        pair.waitUntilConverged();
        restoreUntilMergeStarts(backup);
        pair.setLinkStalled(true);
        pair.allWrites.clear();

        IntStream.range(0, 100).forEach(_ -> restored.writeDocument("pallet", "new"));
        pair.waitUntilConverged();

        assertThat(pair.allWrites.getLast().version().timestamp())
                .isEqualTo(pair.allWrites.getFirst().version().timestamp() + 99);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3})
    void expiresOnlyChangeCursorsBeyondBackupAfterUndetectedRestore(int newWriteCount) {
        restored.writeDocument("pallet", "initial");
        pair.waitUntilConverged();
        ChangeCursor firstCursor = restored.getQueries().getEndCursor();
        restored.restoreBackup(restored.createBackup());
        pair.waitUntilConverged();
        // The other site must not learn of the imports, or it would reveal the restore.
        pair.setLinkStalled(true);
        restored.importDocument("pallet");
        ChangeCursor secondCursor =
                restored.getQueries().readChanges(firstCursor, 10).nextCursor();
        var backup = restored.createBackup();
        restored.importDocument("pallet");
        ChangeCursor forgottenCursor = restored.getQueries().getEndCursor();

        restored.restoreBackup(backup);
        IntStream.range(0, newWriteCount).forEach(index -> restored.writeDocument("new-" + index, "new"));
        pair.waitUntilConverged();

        assertThat(restored.getStreamId()).isEqualTo(StreamOffer.INITIAL_STREAM_ID);
        assertThat(List.of(
                        firstCursor,
                        secondCursor,
                        forgottenCursor,
                        restored.getQueries().getEndCursor()))
                .map(cursor ->
                        restored.getQueries().readChanges(cursor, 10, false).historyReplaced())
                .containsExactly(false, false, true, false);
    }

    @Test
    void expiresChangeCursorBeyondBackupFromFirstLeadership() {
        restored.wipeDisks();
        pair.waitUntilConverged();
        restored.writeDocument("pallet", "initial");
        pair.waitUntilConverged();
        ChangeCursor retainedCursor = restored.getQueries().getEndCursor();
        var backup = restored.createBackup();
        pair.setLinkStalled(true);
        pair.advanceTime(Duration.ofSeconds(1));
        restored.writeDocument("forgotten", "forgotten");
        pair.advanceTime(Duration.ofSeconds(1));
        ChangeCursor forgottenCursor = restored.getQueries().getEndCursor();

        restored.outgoingFrames.clear();
        restored.restoreBackup(backup);
        IntStream.range(0, 3).forEach(index -> restored.writeDocument("new-" + index, "new"));
        pair.waitUntilConverged();

        assertThat(List.of(retainedCursor, forgottenCursor))
                .map(cursor ->
                        restored.getQueries().readChanges(cursor, 10, false).historyReplaced())
                .containsExactly(false, true);
    }

    @ParameterizedTest
    @CsvSource({"63, false", "64, true"})
    void expiresChangeCursorWhoseEpochIsNoLongerListed(int restartCount, boolean isExpired) {
        pair.waitUntilConverged();
        restored.restoreBackup(restored.createBackup());
        restored.writeDocument("pallet", "initial");
        pair.waitUntilConverged();
        ChangeCursor cursor = restored.getQueries().getEndCursor();

        for (int count = 0; count < restartCount; count++) {
            restored.restoreBackup(restored.createBackup());
            restored.writeDocument("pallet", "later");
            pair.waitUntilConverged();
        }

        assertThat(restored.getQueries().readChanges(cursor, 10, false).historyReplaced())
                .isEqualTo(isExpired);
    }

    @Test
    void reportsGapToConflictCursorBeyondBackupWithoutLink() {
        pair.waitUntilConverged();
        var backup = restored.createBackup();
        pair.setLinkStalled(true);
        pair.west.writeDocument("pallet", "loser");
        pair.advanceTime(Duration.ofSeconds(1));
        restored.writeDocument("pallet", "winner");
        pair.waitUntilConverged();
        ChangeCursor forgottenCursor =
                restored.getQueries().readConflictFeed(null, 10).nextCursor();

        pair.setLinkStalled(true);
        restored.restoreBackup(backup);
        pair.advanceTime(Duration.ofSeconds(1));

        assertThat(restored.getQueries()
                        .readConflictFeed(forgottenCursor, 10, false)
                        .items())
                .map(ConflictFeedPage.Item::gap)
                .containsExactly(ConflictFeedPage.Gap.RECOVERY);
    }

    @Test
    void keepsCasAboveImportIfRestoreForgetsNothingElse() {
        restored.writeDocument("pallet", "initial");
        pair.waitUntilConverged();
        var backup = restored.createBackup();
        long forgottenCas = restored.importDocument("pallet");

        restored.restoreBackup(backup);
        pair.waitUntilConverged();

        assertThat(restored.getCas("pallet")).as("CAS after the restore").isGreaterThanOrEqualTo(forgottenCas);
    }

    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "true, true"})
    void keepsCasAboveLaterImport(boolean isLinkStalled, boolean hasFailover) {
        restored.writeDocument("pallet", "initial");
        pair.waitUntilConverged();
        restored.importDocument("pallet");
        var backup = restored.createBackup();
        pair.setLinkStalled(isLinkStalled);
        long forgottenCas = restored.importDocument("pallet");
        if (hasFailover) {
            restored.failOver();
        }
        pair.advanceTime(Duration.ofSeconds(2));
        pair.waitUntilConverged();

        restored.restoreBackup(backup);
        pair.waitUntilConverged();

        assertThat(restored.getCas("pallet")).isGreaterThan(forgottenCas);
    }

    /** No disk knows of the import, so the state equals that after a power loss. */
    @Test
    @ExpectedFailure(messagePattern = "CAS after the restore")
    void keepsCasAboveImportDuringLinkOutage() {
        restored.writeDocument("pallet", "initial");
        pair.waitUntilConverged();
        var backup = restored.createBackup();
        pair.setLinkStalled(true);
        long forgottenCas = restored.importDocument("pallet");

        restored.outgoingFrames.clear();
        restored.restoreBackup(backup);
        pair.waitUntilConverged();

        assertThat(restored.getCas("pallet")).as("CAS after the restore").isGreaterThanOrEqualTo(forgottenCas);
    }

    @Test
    void keepsCasAndStreamsNothingIfRestartForgetsNoImport() {
        restored.writeDocument("pallet", "initial");
        pair.waitUntilConverged();
        long lastSequence = restored.getStatus().lastSequence();
        long cas = 0;
        for (int importCount = 0; importCount < 20; importCount++) {
            cas = restored.importDocument("pallet");
        }

        restored.restoreBackup(restored.createBackup());
        pair.waitUntilConverged();

        assertThat(restored.getCas("pallet")).isEqualTo(cas);
        assertThat(restored.getStatus().lastSequence()).isEqualTo(lastSequence);
    }

    @Test
    void keepsCasAboveDocumentThatRebuildRemoved() {
        writeFutureDocument(/* isOwnClockAhead= */ false);
        long removedCas = restored.getCas("pallet");
        pair.west.getDocumentTable().removeDocument(Key.of("pallet"));
        restored.startRebuild();
        pair.waitUntilConverged();

        restored.writeDocument("pallet", "again");
        pair.waitUntilConverged();

        assertThat(restored.getCas("pallet")).isGreaterThan(removedCas);
    }

    private void forgetUnshippedWrite() {
        writeFutureDocument(/* isOwnClockAhead= */ false);
        var backup = restored.createBackup();
        pair.setLinkStalled(true);
        restored.writeDocument("pallet", "forgotten");
        pair.advanceTime(Duration.ofMillis(200));
        restored.outgoingFrames.clear();
        restored.restoreBackup(backup);
        pair.waitUntilConverged();
    }

    private PartitionHost.Backup createBackupWithLock() {
        writeFutureDocument(/* isOwnClockAhead= */ false);
        restored.lockDocument("pallet", Duration.ofSeconds(2));
        pair.advanceTime(Duration.ofMillis(200));
        return restored.createBackup();
    }

    private PartitionHost.Backup forgetRecordedLoser() {
        var backup = createBackupWithLock();
        pair.setLinkStalled(true);
        pair.west.writeDocument("pallet", "winner");
        restored.writeDocument("pallet", "forgotten");
        pair.advanceTime(Duration.ofSeconds(3));
        pair.waitUntilConverged();
        return backup;
    }

    /** Returns a backup that precedes a shipped write, and holds the lock behind which that write waited. */
    private PartitionHost.Backup forgetQueuedWrite() {
        var backup = createBackupWithLock();
        restored.writeDocument("pallet", "forgotten");
        pair.advanceTime(Duration.ofSeconds(3));
        pair.waitUntilConverged();
        return backup;
    }

    /** Stalls the link, and gives a write the version that follows the one in {@code backup}. */
    private void reissueVersion(PartitionHost.Backup backup) {
        pair.setLinkStalled(true);
        restored.restoreBackup(backup);
        restored.writeDocument("pallet", "new");
        pair.advanceTime(Duration.ofMillis(200));
        restored.restoreBackup(restored.createBackup());
        pair.advanceTime(Duration.ofSeconds(5));
    }

    /** Ends with a failover, because the host confirms its history only then. */
    private void restoreAndMerge() {
        pair.waitUntilConverged();
        var backup = restored.createBackup();
        restored.writeDocument("other", "forgotten");
        pair.waitUntilConverged();
        restoreUntilMergeStarts(backup);
        pair.waitUntilConverged();
        restored.failOver();
        pair.waitUntilConverged();
    }

    /** Returns the body that survives one write at east and two later, concurrent ones at west. */
    private String findConflictWinner() {
        pair.setLinkStalled(true);
        restored.writeDocument("pallet", "east");
        pair.advanceTime(Duration.ofMillis(200));
        pair.west.writeDocument("pallet", "intermediate");
        pair.west.writeDocument("pallet", "west");
        pair.advanceTime(Duration.ofMillis(200));
        pair.waitUntilConverged();
        return restored.readDocuments().get("pallet").body();
    }

    private void restoreUntilMergeStarts(PartitionHost.Backup backup) {
        restored.restoreBackup(backup);
        pair.setLinkStalled(false);
        for (int turnCount = 0; restored.getStatus().recoveryState() == RecoveryState.NONE; turnCount++) {
            assertThat(turnCount).as("turns until the merge starts").isLessThan(500);
            pair.advanceTime(PartitionPair.TURN);
        }
    }

    private void assertUniqueVersions() {
        assertThat(pair.allWrites)
                .map(write -> List.of(write.key(), write.version()))
                .doesNotHaveDuplicates();
    }

    private void writeFutureDocument(boolean isOwnClockAhead) {
        PartitionHost writer = isOwnClockAhead ? restored : pair.west;
        writer.clockOffsetNanos = Duration.ofHours(1).toNanos();
        writer.writeDocument("pallet", "initial");
        pair.waitUntilConverged();
        writer.clockOffsetNanos = 0;
    }
}
