package io.twinsite.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.raft.GroupStatus.BlockedCause;
import io.twinsite.raft.GroupStatus.Role;
import io.twinsite.raft.Message.NotLeader;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All durations are simulated, so the limits hold on any machine. */
class LeadershipTest {
    private static final int GROUP_COUNT = 96;
    private static final long OBSERVATION_MILLIS = 10_000;
    private static final int REPLAY_ENTRY_COUNT = 200_000;

    private final SimulatedCluster cluster =
            SimulatedCluster.startConverged(3, RaftSettings.createDefault(GROUP_COUNT));

    @Test
    void electsPreferredLeadersAtFirstBoot() {
        assertThat(cluster.getEventCount("election")).isEqualTo(GROUP_COUNT);
    }

    @Test
    void sendsOnlyOneHeartbeatPerNodePairWhenIdle() {
        cluster.loop.advanceTime(1_000);
        cluster.network.frameCount = 0;
        cluster.network.byteCount = 0;

        cluster.loop.advanceTime(OBSERVATION_MILLIS);

        long expectedFrameCount = 6 * OBSERVATION_MILLIS / cluster.settings.getHeartbeatIntervalMillis();
        assertThat(cluster.network.frameCount).isEqualTo(expectedFrameCount);
        assertThat(cluster.network.byteCount).isLessThan(26 * expectedFrameCount);
        assertThat(cluster.getNode(1).raft.getActiveGroupCount()).isZero();
    }

    @Test
    void failsOverWithin700MillisOfSilentCrash() {
        cluster.getNode(1).crashProcess();

        assertThat(waitUntilLedByOthers(1)).isLessThan(700);
    }

    @Test
    void failsOverWithin50MillisOfDisconnectAndSpreadsLeaderships() {
        cluster.getNode(1).killProcess();

        assertThat(waitUntilLedByOthers(1)).isLessThan(50);
        assertThat(cluster.getGroupIds()
                        .filter(groupId -> cluster.findLeaderId(groupId) == 2)
                        .count())
                .isBetween(40L, 56L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void replacesLeaderAfterOneWayPartition(boolean isOutboundCut) {
        for (int peerId : List.of(2, 3)) {
            cluster.network.cutLink(isOutboundCut ? 1 : peerId, isOutboundCut ? peerId : 1);
        }

        assertThat(waitUntilLedByOthers(1)).isLessThan(800);
        cluster.loop.advanceTime(1_000);
        assertThat(cluster.getStatus(1, 0).role()).isNotEqualTo(Role.LEADER);
        assertThat(cluster.getStatus(1, 0).blockedCause()).isEqualTo(BlockedCause.QUORUM_UNAVAILABLE);
    }

    @Test
    void keepsLeaderWhenOneFollowerCannotReachIt() {
        long expectedTerm = cluster.getStatus(1, 0).term();

        cluster.network.cutLink(1, 3);
        cluster.loop.advanceTime(OBSERVATION_MILLIS);
        cluster.network.healLinks();
        cluster.waitUntilConverged();

        assertThat(cluster.getStatus(3, 0).term()).isEqualTo(expectedTerm);
    }

    @Test
    void doesNotMistakeLocalPauseForSilentPeers() {
        cluster.nodes.forEach(node -> node.pauseProcess(5_000 + 50L * node.nodeId));

        cluster.loop.advanceTime(OBSERVATION_MILLIS);

        assertThat(cluster.getEventCount("leader lost")).isZero();
    }

    @Test
    void noticesStepDownWhoseMessageWasLost() {
        cluster.network.dropFilter = message -> message instanceof NotLeader notLeader && notLeader.successorId() != 0;

        assertThat(cluster.getNode(1).raft.transferLeadership(0, 2)).isTrue();

        assertThat(cluster.waitUntil(() -> cluster.getEventCount("election") > GROUP_COUNT))
                .isLessThan(700);
    }

    @Test
    void drainsIneligibleNodeUnderLoadWithoutAmbiguousProposals() {
        cluster.getNode(1).raft.setLeadershipEligible(false);

        cluster.waitUntil(() -> {
            cluster.getGroupIds().forEach(cluster::tryProposeValue);
            return isLedByOthers(1);
        });
        cluster.getNode(1).raft.setLeadershipEligible(true);
        cluster.waitUntilConverged();

        assertThat(cluster.findLeaderId(0)).isEqualTo(1);
        assertThat(cluster.getEventCount("ambiguous proposal")).isZero();
    }

    @Test
    void returnsLeadershipToResumedNodeWhileOtherGroupsCatchUp() {
        var slowCluster = SimulatedCluster.startConverged(3, new RaftSettings(3, 500, 20_000, 50_000, 256, 1));
        slowCluster.loop.advanceTime(5_000);
        SimulatedNode node = slowCluster.getNode(3);
        slowCluster.network.isolateNode(node.nodeId);
        slowCluster.waitUntil(() -> List.of(1, 2).contains(slowCluster.findLeaderId(2)));
        long lastValue = slowCluster.commitValues(0, 10_000);
        node.minSyncMillis = 100;
        node.maxSyncMillis = 100;

        slowCluster.network.clearFaults();
        slowCluster.waitUntil(() -> slowCluster.findLeaderId(2) == node.nodeId);

        assertThat(slowCluster.getValues(node.nodeId, 0)).doesNotContain(lastValue);
    }

    @ParameterizedTest
    @ValueSource(ints = {50_000, 50_000_000})
    void returnsLeadershipToRestartedNodeOnlyAfterCatchUpOfOtherGroups(int entryCacheBytes) {
        var slowCluster = SimulatedCluster.startConverged(3, new RaftSettings(3, 500, 20_000, entryCacheBytes, 256, 1));
        SimulatedNode node = slowCluster.getNode(3);
        node.killProcess();
        slowCluster.waitUntil(() -> List.of(1, 2).contains(slowCluster.findLeaderId(2)));
        node.minSyncMillis = 100;
        node.maxSyncMillis = 100;
        node.startProcess();
        // A leader caches entries only for a follower that it can reach.
        slowCluster.loop.advanceTime(1_000);

        long lastValue = slowCluster.commitValues(0, 10_000);
        slowCluster.commitValues(1, 10_000);
        slowCluster.waitUntil(() -> slowCluster.findLeaderId(2) == node.nodeId);

        assertThat(slowCluster.getValues(node.nodeId, 0)).contains(lastValue);
    }

    @Test
    void returnsLeadershipToRestartedNodeOnlyAfterItsReplay() {
        SimulatedCluster replayCluster = startClusterWithUnflushedEntries(100);
        SimulatedNode node = killPreferredLeader(replayCluster);

        node.startProcess();
        replayCluster.waitUntil(() -> replayCluster.getStatus(node.nodeId, 2).role() == Role.LEADER);

        assertThat(replayCluster.getStatus(node.nodeId, 2).appliedIndex()).isGreaterThan(REPLAY_ENTRY_COUNT);
    }

    @Test
    void reportsReplicaAsRecoveringUntilItsReplayEnds() {
        SimulatedCluster replayCluster = startClusterWithUnflushedEntries(100);
        SimulatedNode node = killPreferredLeader(replayCluster);

        node.startProcess();
        replayCluster.waitUntil(() -> replayCluster.getStatus(node.nodeId, 2).commitIndex() > REPLAY_ENTRY_COUNT);
        replayCluster.waitUntil(() -> !replayCluster.getStatus(node.nodeId, 2).isRecovering());

        assertThat(replayCluster.getStatus(node.nodeId, 2).appliedIndex()).isGreaterThan(REPLAY_ENTRY_COUNT);
    }

    @Test
    void keepsReplayRateWhileTicksAreLate() {
        SimulatedCluster replayCluster = startClusterWithUnflushedEntries(500);
        SimulatedNode node = replayCluster.getNode(3);
        node.killProcess();
        node.startProcess();

        int pauseCount = 0;
        for (; replayCluster.getStatus(node.nodeId, 2).appliedIndex() < REPLAY_ENTRY_COUNT; pauseCount++) {
            node.pauseProcess(26);
            replayCluster.loop.advanceTime(27);
        }

        assertThat(pauseCount).isLessThan(200);
    }

    @Test
    void handsOverWhenDiskStalls() {
        cluster.getNode(1).minSyncMillis = 1_000_000;
        cluster.getNode(1).maxSyncMillis = 1_000_000;

        long value = cluster.tryProposeValue(0);

        assertThat(waitUntilLedByOthers(1)).isLessThan(3_000);
        assertThat(cluster.invariants.getCommittedValues(0)).contains(value);
    }

    @Test
    void electsWhenSyncsOutlastElectionTimeout() {
        for (SimulatedNode node : cluster.nodes) {
            node.minSyncMillis = 600;
            node.maxSyncMillis = 700;
        }

        cluster.getNode(1).killProcess();

        assertThat(waitUntilLedByOthers(1)).isLessThan(OBSERVATION_MILLIS);
    }

    @Test
    void stopsSuspectingNodeThatIsRepeatedlySlowUntilItIsPunctualAgain() {
        pauseRepeatedly(3);
        cluster.loop.advanceTime(4_000);
        long electionCount = cluster.getEventCount("election");

        pauseRepeatedly(20);

        assertThat(cluster.getEventCount("election")).isEqualTo(electionCount);
        cluster.loop.advanceTime(cluster.settings.getStallTimeoutMillis());
        cluster.getNode(1).crashProcess();
        assertThat(waitUntilLedByOthers(1)).isLessThan(700);
    }

    /** Node 3 is the preferred leader of group 2, whose replay takes about 1.2 s. */
    private static SimulatedCluster startClusterWithUnflushedEntries(int electionTimeoutMillis) {
        var replayCluster = SimulatedCluster.startConverged(
                3, new RaftSettings(3, electionTimeoutMillis, 4 << 20, 32 << 20, 256, 1));
        replayCluster.commitValues(2, REPLAY_ENTRY_COUNT);
        replayCluster.waitUntilConverged();
        return replayCluster;
    }

    /** Kills node 3, and returns it once another node leads group 2. */
    private static SimulatedNode killPreferredLeader(SimulatedCluster replayCluster) {
        SimulatedNode node = replayCluster.getNode(3);
        node.killProcess();
        replayCluster.waitUntil(() -> List.of(1, 2).contains(replayCluster.findLeaderId(2)));
        return node;
    }

    private void pauseRepeatedly(int pauseCount) {
        for (int pause = 0; pause < pauseCount; pause++) {
            cluster.getNode(1).pauseProcess(700);
            cluster.loop.advanceTime(1_000);
        }
    }

    private long waitUntilLedByOthers(int nodeId) {
        return cluster.waitUntil(() -> isLedByOthers(nodeId));
    }

    private boolean isLedByOthers(int nodeId) {
        return cluster.getGroupIds()
                .map(cluster::findLeaderId)
                .allMatch(leaderId -> leaderId != 0 && leaderId != nodeId);
    }
}
