package io.twinsite.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.twinsite.model.MalformedDataException;
import io.twinsite.raft.GroupStatus.FollowerStatus;
import io.twinsite.raft.Message.Commit;
import io.twinsite.raft.flow.ApplyQueue;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplicationTest {
    private static final int GROUP_COUNT = 6;
    private static final int WINDOW_BYTES = 20_000;
    private static final int SNAPSHOT_BYTES_PER_SECOND = 10_000;

    private final SimulatedCluster cluster =
            SimulatedCluster.startConverged(3, new RaftSettings(GROUP_COUNT, 500, WINDOW_BYTES, 50_000, 256, 1));
    private final SimulatedNode leader = cluster.getNode(1);
    private final SimulatedNode follower = cluster.getNode(3);

    @BeforeEach
    void limitExportRate() {
        cluster.exportBytesPerSecond = SNAPSHOT_BYTES_PER_SECOND;
    }

    @Test
    void deliversCommitIndexAfterWaitingForNextAppendAndReadsNothingBack() {
        long expectedReadCount = leader.getLogReadCount() + follower.getLogReadCount();
        long value = cluster.commitValues(0, 1);

        long commitIndex = cluster.getStatus(1, 0).commitIndex();

        assertThat(cluster.waitUntil(() -> cluster.getStatus(3, 0).commitIndex() == commitIndex))
                .isBetween(30L, 55L);
        assertThat(cluster.waitUntil(() -> cluster.getValues(3, 0).contains(value)))
                .isBetween(ApplyQueue.DELAY_MILLIS - 15, ApplyQueue.DELAY_MILLIS + 15);
        assertThat(leader.getLogReadCount() + follower.getLogReadCount()).isEqualTo(expectedReadCount);
    }

    @Test
    void resumesFollowerThatWaitedForMemoryInIdleGroup() {
        follower.stateMachines.get(0).isOutOfMemory = true;
        long value = cluster.commitValues(0, 1);
        cluster.loop.advanceTime(2_000);
        assertThat(cluster.getValues(3, 0)).doesNotContain(value);

        follower.stateMachines.get(0).isOutOfMemory = false;

        cluster.waitUntil(() -> cluster.getValues(3, 0).contains(value));
    }

    @Test
    void appliesFullBatchOnFollowerAsSoonAsItCommits() {
        long value = cluster.commitValues(0, ApplyQueue.MAX_DELAYED_ENTRY_COUNT);
        long commitIndex = cluster.getStatus(1, 0).commitIndex();

        // The batch has made the shard busy, so the commit index also waits for the spare work.
        assertThat(cluster.waitUntil(() -> cluster.getStatus(3, 0).commitIndex() == commitIndex))
                .isBetween(30L, 115L);
        assertThat(cluster.getValues(3, 0)).contains(value);
    }

    @Test
    void recoversLostCommitIndexOfQuiescentGroup() {
        cluster.network.dropFilter = message -> message instanceof Commit;

        long value = cluster.commitValues(0, 1);

        assertThat(cluster.waitUntil(() -> cluster.getValues(3, 0).contains(value)))
                .isLessThan(500);
    }

    @Test
    void replicatesWhileLeaderSyncs() {
        leader.setSyncMillis(1_000);

        long value = cluster.tryProposeValue(0);
        cluster.loop.advanceTime(100);

        assertThat(cluster.getValues(3, 0)).contains(value);
        assertThat(cluster.getValues(1, 0)).contains(value);
    }

    @Test
    void limitsBytesInFlightAndEvictsEntriesOfSlowFollower() {
        follower.setSyncMillis(1_000);

        cluster.commitValues(0, 2_000);

        assertThat(cluster.getStatus(3, 0).lastIndex()).isBetween(WINDOW_BYTES / 300L, WINDOW_BYTES / 100L);
        follower.setSyncMillis(1);
        cluster.waitUntilConverged();
        assertThat(leader.getLogReadCount()).isPositive();
        assertThat(cluster.getEventCount("import started")).isZero();
    }

    @Test
    void finishesCatchUpWhileSaturatedLeaderKeepsAppending() {
        var loadedCluster = SimulatedCluster.startConverged(3, RaftSettings.createDefault(1));
        int outageTickCount = 40;
        loadedCluster.getNode(3).killProcess();
        IntStream.range(0, outageTickCount).forEach(_ -> runSaturatedTick(loadedCluster));

        loadedCluster.getNode(3).startProcess();
        IntStream.range(0, 3 * outageTickCount).forEach(_ -> runSaturatedTick(loadedCluster));

        assertThat(loadedCluster.getStatus(1, 0).followers()).allMatch(FollowerStatus::isCaughtUp);
    }

    @Test
    void confirmsReadsOfOneTurnWithOneRoundTrip() {
        cluster.network.byteCount = 0;

        leader.scheduleTurn(
                0,
                () -> IntStream.range(0, 1_000)
                        .forEach(unused -> leader.stateMachines.get(0).startRead()));
        cluster.loop.advanceTime(2);

        assertThat(cluster.getEventCount("read")).isEqualTo(1_000);
        assertThat(cluster.network.byteCount).isLessThan(300);
    }

    @Test
    void failsReadOnPausedLeaderThatWasReplaced() {
        cluster.network.isolateNode(1);
        leader.pauseProcess(5_000);
        cluster.waitUntil(() -> cluster.findLeaderId(0) != 1);
        cluster.commitValues(0, 1);

        leader.stateMachines.get(0).startRead();
        cluster.waitUntil(leader.stateMachines.get(0)::isIdle);

        assertThat(cluster.getEventCount("read")).isZero();
    }

    @Test
    void finishesThrottledSnapshotUnderContinuousWritesAndCompaction() {
        int valueCount = 5_000;
        compactBehindStoppedFollower(List.of(0), valueCount);

        long elapsedMillis = cluster.waitUntil(() -> {
            cluster.tryProposeValue(0);
            leader.compactLogs(LogRetention.PROGRESSING_MEMBERS);
            return cluster.getStatus(1, 0).followers().stream().allMatch(FollowerStatus::isCaughtUp);
        });

        long expectedMillis = 1_000L * valueCount * Long.BYTES / SNAPSHOT_BYTES_PER_SECOND;
        assertThat(elapsedMillis).isBetween(expectedMillis * 9 / 10, expectedMillis * 12 / 10);
        assertThat(cluster.getEventCount("import started")).isEqualTo(1);
    }

    @Test
    void repeatsChunkOnlyAfterProbeShowsItsLoss() {
        compactBehindStoppedFollower(List.of(0), 500);
        var droppedKinds = new ArrayList<Message.SnapshotChunk.Kind>();
        cluster.network.dropFilter =
                message -> message instanceof Message.SnapshotChunk chunk && droppedKinds.add(chunk.kind());

        cluster.loop.advanceTime(7_000);

        assertThat(droppedKinds).containsOnlyOnce(Message.SnapshotChunk.Kind.STATE);
        cluster.network.clearFaults();
        cluster.waitUntilConverged();
        assertThat(cluster.getEventCount("import started")).isEqualTo(1);
    }

    @Test
    void returnsNoLeadershipToRestartedNodeWhileAnyLeaderSendsItSnapshot() {
        compactBehindStoppedFollower(List.of(0), 10_000);

        cluster.waitUntil(() -> cluster.getEventCount("import finished") == 1);

        assertThat(cluster.getGroupIds()).noneMatch(groupId -> cluster.findLeaderId(groupId) == follower.nodeId);
        cluster.waitUntil(
                () -> cluster.findLeaderId(2) == follower.nodeId && cluster.findLeaderId(5) == follower.nodeId);
    }

    @Test
    void resumesSnapshotAfterLostConnection() {
        compactBehindStoppedFollower(List.of(0), 5_000);
        cluster.waitUntil(() -> follower.stateMachines.get(0).getStagedValueCount() > 2_500);

        cluster.network.isolateNode(follower.nodeId);
        cluster.loop.advanceTime(5_000);
        cluster.network.healLinks();
        cluster.waitUntilConverged();

        assertThat(cluster.getEventCount("import started")).isEqualTo(1);
    }

    @Test
    void importsOneSnapshotAtATime() {
        compactBehindStoppedFollower(List.of(0, 1, 3, 4), 300);

        cluster.waitUntil(() -> {
            assertThat(cluster.getEventCount("import started") - cluster.getEventCount("import finished"))
                    .isLessThanOrEqualTo(1);
            return cluster.getEventCount("import finished") == 4;
        });
        cluster.waitUntilConverged();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void survivesCrashOfEitherEndDuringImport(int crashedNodeId) {
        compactBehindStoppedFollower(List.of(0), 1_000);
        cluster.waitUntil(() -> follower.stateMachines.get(0).getStagedValueCount() > 500);

        cluster.getNode(crashedNodeId).flushEngine();
        cluster.getNode(crashedNodeId).killProcess();
        cluster.getNode(crashedNodeId).startProcess();
        cluster.waitUntilConverged();

        assertThat(cluster.getEventCount("import started")).isGreaterThan(cluster.getEventCount("import finished"));
        assertThat(cluster.getValues(3, 0)).hasSizeGreaterThan(1_000).isEqualTo(cluster.getValues(2, 0));
    }

    @Test
    void forcedRecoveryKeepsStateAndLogOfReplicaWhoseSenderDied() {
        long value = cluster.commitValues(0, 10);
        cluster.waitUntilConverged();
        compactBehindStoppedFollower(List.of(0), 1_000);
        cluster.waitUntil(() -> cluster.getEventCount("import started") == 1);

        List.of(1, 2).forEach(nodeId -> cluster.getNode(nodeId).killProcess());
        follower.scheduleTurn(0, () -> follower.raft.forceRecovery(0, List.of(3)));
        cluster.waitUntil(() -> cluster.findLeaderId(0) == 3);

        assertThat(cluster.getValues(3, 0)).contains(value);
    }

    /** The longer duration exceeds the stall timeout of 10 s, which aborts the import. */
    @ParameterizedTest
    @ValueSource(ints = {0, 11_000})
    void survivesEmptyDiskAfterAnotherReplicaLostPowerAtStartOfImport(int unsyncedMillis) {
        cluster.commitValues(0, 10);
        cluster.waitUntilConverged();
        follower.compactLogs(LogRetention.NONE);
        compactBehindStoppedFollower(List.of(0), 1_000);
        long value = cluster.getValues(1, 0).getLast();
        follower.setSyncMillis(unsyncedMillis + 50);
        follower.isStagingImports = false;
        cluster.waitUntil(() -> cluster.getStatus(1, 0).followers().getLast().isReceivingSnapshot());
        cluster.loop.advanceTime(40);
        cluster.loop.advanceTime(unsyncedMillis);

        follower.flushEngine();
        SimulatedNode.Disk diskAfterPowerLoss = follower.copyDiskWithoutUnsyncedWrites();
        cluster.nodes.forEach(SimulatedNode::crashProcess);
        follower.replaceDisk(diskAfterPowerLoss);
        follower.setSyncMillis(50);
        cluster.getNode(2).replaceDisk(SimulatedNode.Disk.createEmpty());
        cluster.nodes.forEach(SimulatedNode::startProcess);
        cluster.waitUntilConverged();

        assertThat(cluster.getValues(3, 0)).contains(value);
    }

    @Test
    void keepsLeaderWhileLargeEntryOccupiesLinkLongerThanElectionTimeout() {
        var slowCluster = SimulatedCluster.startConverged(3, RaftSettings.createDefault(3));
        slowCluster.network.bytesPerMilli = 10_000;

        long value = slowCluster.getNode(1).stateMachines.get(0).proposeValue(20 << 20);

        assertThat(slowCluster.waitUntil(() -> slowCluster.getValues(3, 0).contains(value)))
                .isBetween(2_000L, 2_500L);
        assertThat(slowCluster.getEventCount("leader lost")).isZero();
    }

    @Test
    void doesNotStarveGroupWhileAnotherKeepsWindowFull() {
        cluster.nodes.forEach(node -> node.setSyncMillis(3));
        IntStream.range(0, 500).forEach(unused -> leader.stateMachines.get(3).proposeValue(WINDOW_BYTES));
        cluster.loop.advanceTime(20);

        long value = leader.stateMachines.get(0).proposeValue(WINDOW_BYTES);

        assertThat(cluster.waitUntil(() -> cluster.getValues(1, 0).contains(value)))
                .isLessThanOrEqualTo(25);
    }

    @Test
    void reportsRecoveryUntilSnapshotIsInstalled() {
        compactBehindStoppedFollower(List.of(0, 3), 1_000);

        cluster.waitUntil(() -> !cluster.getStatus(3, 0).isRecovering()
                && !cluster.getStatus(3, 3).isRecovering());

        assertThat(cluster.getEventCount("import finished")).isEqualTo(2);
    }

    private void compactBehindStoppedFollower(List<Integer> groupIds, int valueCount) {
        follower.raft.setLeadershipEligible(false);
        cluster.loop.advanceTime(1_000);
        follower.killProcess();
        groupIds.forEach(groupId -> cluster.commitValues(groupId, valueCount));
        cluster.waitUntilConverged();
        cluster.getRunningNodes().forEach(node -> node.compactLogs(LogRetention.PROGRESSING_MEMBERS));
        follower.startProcess();
    }

    /** Makes node 1's next tick late, and appends twice what {@link ReadBackRate#MIN_BYTES_PER_TICK} reads back. */
    private static void runSaturatedTick(SimulatedCluster loadedCluster) {
        SimulatedNode node = loadedCluster.getNode(1);
        int entryCount = 100;
        for (int index = 0; index < entryCount; index++) {
            node.stateMachines.get(0).proposeValue((384 << 10) / entryCount);
        }
        node.pauseProcess(45);
        loadedCluster.loop.advanceTime(50);
    }

    @Test
    void reportsStateMachineDecodingFailureAsFatalInsteadOfMalformedFrame() {
        var healthyCluster = SimulatedCluster.startConverged(3, RaftSettings.createDefault(1));

        healthyCluster.getNode(1).stateMachines.get(0).startReadOfTruncatedValue();

        assertThatIllegalStateException()
                .isThrownBy(() -> healthyCluster.loop.advanceTime(1_000))
                .withCauseInstanceOf(MalformedDataException.class);
    }
}
