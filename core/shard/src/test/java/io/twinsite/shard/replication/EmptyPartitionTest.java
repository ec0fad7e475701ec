package io.twinsite.shard.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Key;
import io.twinsite.model.StreamOffer;
import io.twinsite.partition.api.Condition;
import io.twinsite.partition.api.RecoveryState;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Update;
import io.twinsite.recovery.LeaderRecovery;
import io.twinsite.recovery.ReplicaRecovery;
import io.twinsite.replicator.api.ReplicatorSettings;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** East starts from empty disks. */
class EmptyPartitionTest {
    private static final Key KEY = Key.of("pallet");
    private static final Request READ = new Request.Get(KEY, true);
    private static final Request INSERT =
            new Request.Write(KEY, new Update.Put(0, "inserted".getBytes(StandardCharsets.UTF_8)), Condition.ABSENT);
    private static final Duration OBSERVATION = Duration.ofSeconds(5);

    private final PartitionPair pair = new PartitionPair(1, PartitionPair.STORE_SETTINGS, ReplicatorSettings.DEFAULTS);
    private final PartitionHost emptied = pair.east;
    private final PartitionHost intact = pair.west;

    /** The ways in which only the intact site can come to hold the document. Another step detects each of them. */
    enum History {
        WRITTEN_AT_EMPTIED_SITE,
        TRIMMED_AT_INTACT_SITE,
        IN_BACKLOG_OF_INTACT_SITE
    }

    @ParameterizedTest
    @EnumSource
    void refusesEveryRequestWithoutLink(History history) {
        wipeWithLinkCut(history);
        pair.advanceTime(Duration.ofSeconds(30));
        emptied.failOver();

        for (Request request : List.of(
                READ,
                INSERT,
                new Request.Write(KEY, new Update.Delete(), Condition.NONE),
                new Request.Lock(KEY, 100))) {
            assertThat(pair.submitRepeatedly(emptied, request, OBSERVATION)).containsOnly("OVERLOADED");
        }
        assertThat(ReplicaRecovery.of(emptied.getPartition()).isAwaitingPeer()).isTrue();
    }

    @ParameterizedTest
    @EnumSource
    void neverReportsExistingDocumentAsAbsent(History history) {
        wipeWithLinkCut(history);
        pair.setLinkStalled(false);

        assertThat(pair.submitRepeatedly(emptied, READ, OBSERVATION)).containsOnly("OVERLOADED", "original");
        assertThat(ReplicaRecovery.of(emptied.getPartition()).isAwaitingPeer()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3600})
    void keepsCasAboveForgottenImport(int clockOffsetSeconds) {
        intact.clockOffsetNanos = Duration.ofSeconds(clockOffsetSeconds).toNanos();
        intact.writeDocument("pallet", "original");
        emptied.writeDocument("other", "reveals the loss");
        pair.waitUntilConverged();
        long importCas = emptied.importDocument("pallet");

        emptied.wipeDisks();
        pair.waitUntilConverged();

        assertThat(emptied.getCas("pallet")).isGreaterThan(importCas);
    }

    @Test
    void keepsCasAboveForgottenImportIfBacklogReplacesMerge() {
        pair.waitUntilConverged();
        emptied.linkStalled = true;
        intact.writeDocument("pallet", "original");
        pair.advanceTime(Duration.ofSeconds(1));
        long importCas = emptied.importDocument("pallet");

        emptied.outgoingFrames.clear();
        emptied.wipeDisks();
        pair.waitUntilConverged();

        assertThat(emptied.getStreamId()).isZero();
        assertThat(emptied.getCas("pallet")).isGreaterThan(importCas);
    }

    @Test
    void purgesNoFutureTombstoneIfWipedWhileBothSitesAreAhead() {
        emptied.writeDocument("pallet", "original");
        pair.advanceTime(OBSERVATION);
        emptied.clockOffsetNanos = Duration.ofDays(365).toNanos();
        intact.clockOffsetNanos = emptied.clockOffsetNanos;
        emptied.wipeDisks();
        pair.waitUntilConverged();

        intact.writeDocument("pallet", null);
        pair.advanceTime(OBSERVATION);

        assertThat(emptied.getStatus().tombstoneCount()).isOne();
    }

    @ParameterizedTest
    @EnumSource
    void neverAcceptsInsertOfExistingKeyIfPeerOpensItsStreamLate(History history) {
        wipeWithLinkCut(history);
        intact.isRemoteLeaderKnown = false;
        pair.setLinkStalled(false);

        assertThat(pair.submitRepeatedly(emptied, INSERT, OBSERVATION)).containsOnly("OVERLOADED");
        intact.isRemoteLeaderKnown = true;
        assertThat(pair.submitRepeatedly(emptied, INSERT, OBSERVATION)).containsOnly("OVERLOADED", "EXISTS");
    }

    @Test
    void twoEmptySidesProveEachOtherNewDurablyAndCopyNothing() {
        pair.setLinkStalled(true);
        emptied.wipeDisks();
        intact.wipeDisks();
        pair.setLinkStalled(false);
        pair.advanceTime(Duration.ofSeconds(1));

        pair.setLinkStalled(true);
        for (PartitionHost host : List.of(emptied, intact)) {
            host.restoreBackup(host.createBackup());
            assertThat(pair.submitRepeatedly(host, READ, OBSERVATION)).containsOnly("NOT_FOUND");
            assertThat(host.getStreamId()).isEqualTo(StreamOffer.INITIAL_STREAM_ID);
            assertThat(host.getStatus().lastSequence()).isZero();
        }
    }

    @Test
    void partitionOfEarlierReleaseNeedsNoProof() {
        pair.setLinkStalled(true);

        assertThat(pair.submitRepeatedly(emptied, READ, OBSERVATION)).containsOnly("NOT_FOUND");
    }

    @ParameterizedTest
    @EnumSource
    void recordsDocumentThatWriteUnderOverrideReplaces(History history) {
        wipeWithLinkCut(history);
        emptied.serveEmpty();
        pair.advanceTime(Duration.ofSeconds(1));
        emptied.restoreBackup(emptied.createBackup());
        assertThat(pair.submitRepeatedly(emptied, INSERT, OBSERVATION)).containsOnlyOnce("Written");

        intact.isRemoteLeaderKnown = false;
        pair.setLinkStalled(false);
        pair.advanceTime(OBSERVATION);
        intact.isRemoteLeaderKnown = true;
        pair.waitUntilConverged();

        assertThat(intact.readDocuments().get("pallet").body()).isEqualTo("inserted");
        assertThat(emptied.readDocuments()).containsKey("untouched");
        assertThat(pair.describeConflicts())
                .containsExactly(
                        history == History.IN_BACKLOG_OF_INTACT_SITE ? "OTHER_SITE original" : "RECOVERY original");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void overrideEndsWaitForInterruptedCopy(boolean hasWriteArrivedBeforeCopy) {
        wipeWithLinkCut(History.TRIMMED_AT_INTACT_SITE);
        if (hasWriteArrivedBeforeCopy) {
            intact.writeDocument("recent", "1");
        }
        intact.lockDocument("untouched", Duration.ofSeconds(10));
        intact.writeDocument("untouched", "delays the copy");
        pair.setLinkStalled(false);
        pair.advanceTime(OBSERVATION);
        pair.setLinkStalled(true);
        assertThat(emptied.getStatus().recoveryState()).isEqualTo(RecoveryState.REBUILDING);
        assertThat(ReplicaRecovery.of(emptied.getPartition()).isAwaitingPeer()).isTrue();

        emptied.serveEmpty();

        assertThat(pair.submitRepeatedly(emptied, INSERT, OBSERVATION)).containsOnlyOnce("Written");
        assertThat(ReplicaRecovery.of(emptied.getPartition()).isAwaitingPeer()).isFalse();
        pair.waitUntilConverged();
        assertThat(pair.describeConflicts()).containsExactly("RECOVERY original");
    }

    @Test
    void overrideLeavesRebuildOfPartitionWithDataRunning() {
        intact.writeDocument("pallet", "original");
        pair.waitUntilConverged();
        pair.setLinkStalled(true);
        emptied.startRebuild();

        emptied.serveEmpty();
        pair.advanceTime(OBSERVATION);

        assertThat(emptied.getStatus().recoveryState()).isEqualTo(RecoveryState.REBUILDING);
        assertThat(ReplicaRecovery.of(emptied.getPartition()).isAwaitingPeer()).isFalse();
    }

    @Test
    void restartAfterHandshakeWithoutMutationsIsNotServingAlone() {
        emptied.wipeDisks();
        pair.advanceTime(OBSERVATION);
        pair.setLinkStalled(true);
        emptied.failOver();

        assertThat(isServingAlone()).isFalse();
    }

    @Test
    void servesAloneOnlyFromOverrideUntilHandshake() {
        wipeWithLinkCut(History.IN_BACKLOG_OF_INTACT_SITE);
        assertThat(isServingAlone()).isFalse();

        emptied.serveEmpty();
        pair.advanceTime(OBSERVATION);
        emptied.writeDocument("early", "1");
        emptied.failOver();
        assertThat(isServingAlone()).isTrue();

        pair.waitUntilConverged();
        assertThat(isServingAlone()).isFalse();
    }

    private boolean isServingAlone() {
        return LeaderRecovery.of(emptied.getPartition())
                .getOutboundHandshake()
                .getIdentity()
                .isServingAlone();
    }

    private void wipeWithLinkCut(History history) {
        pair.waitUntilConverged();
        pair.setLinkStalled(history == History.IN_BACKLOG_OF_INTACT_SITE);
        PartitionHost writer = history == History.WRITTEN_AT_EMPTIED_SITE ? emptied : intact;
        writer.writeDocument("untouched", "original");
        writer.writeDocument("pallet", "original");
        pair.advanceTime(Duration.ofSeconds(2));
        pair.setLinkStalled(true);
        emptied.wipeDisks();
    }
}
