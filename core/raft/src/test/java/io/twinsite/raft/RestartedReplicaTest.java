package io.twinsite.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.raft.GroupStatus.BlockedCause;
import io.twinsite.raft.Message.VoteRequest;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RestartedReplicaTest {
    private static final int GROUP = 0;
    private static final long OBSERVATION_MILLIS = 30_000;

    private final SimulatedCluster cluster = SimulatedCluster.startConverged(3, RaftSettings.createDefault(1));
    private final SimulatedNode nodeA = cluster.getNode(1);
    private final SimulatedNode nodeB = cluster.getNode(2);
    private final SimulatedNode nodeC = cluster.getNode(3);

    @Test
    void doesNotServeWithOldDiskUntilLastCompleteCopyReturns() {
        long acknowledgedValue = leaveWritesOnlyOnDeadNodeA();
        long electionCount = cluster.getEventCount("election");

        cluster.loop.advanceTime(OBSERVATION_MILLIS);

        assertThat(cluster.getEventCount("election")).isEqualTo(electionCount);
        assertBlocked(nodeB, BlockedCause.AWAITING_REPORTS, List.of(1));
        assertBlocked(nodeC, BlockedCause.QUORUM_UNAVAILABLE, List.of(1, 2));

        nodeA.startProcess();
        cluster.waitUntilConverged();

        assertAllReplicasContain(acknowledgedValue);
    }

    @Test
    void doesNotElectIncompleteLogAfterCompleteReplicaReportsAndDies() {
        long acknowledgedValue = leaveWritesOnlyOnDeadNodeA();
        cluster.network.dropFilter = message -> message instanceof VoteRequest;
        nodeA.startProcess();
        cluster.waitUntil(() -> !cluster.getStatus(2, GROUP).isRecovering());

        nodeA.killProcess();
        cluster.network.clearFaults();
        cluster.loop.advanceTime(OBSERVATION_MILLIS);

        assertThat(cluster.findLeaderId(GROUP)).isZero();
        assertBlocked(nodeB, BlockedCause.LOG_INCOMPLETE, List.of(1));
        nodeA.startProcess();
        cluster.waitUntilConverged();
        assertAllReplicasContain(acknowledgedValue);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void marksHistoryUnconfirmedAfterLeaderlessPeriodOnlyIfReplicaRestarted(boolean isRestarted) {
        cluster.commitValues(GROUP, 1);
        cluster.waitUntilConverged();
        for (SimulatedNode node : cluster.nodes) {
            ReplicatedLog log = node.stateMachines.get(GROUP).getLog();
            log.confirmHistory(cluster.getStatus(node.nodeId, GROUP).lastIndex());
            assertThat(log.isHistoryUnconfirmed()).isFalse();
        }

        cluster.nodes.forEach(node -> cluster.network.isolateNode(node.nodeId));
        cluster.loop.advanceTime(OBSERVATION_MILLIS);
        if (isRestarted) {
            nodeB.killProcess();
            nodeB.startProcess();
        }
        cluster.network.dropFilter = message -> message instanceof VoteRequest;
        cluster.network.healLinks();
        cluster.loop.advanceTime(OBSERVATION_MILLIS);
        cluster.network.clearFaults();
        cluster.waitUntilConverged();

        assertThat(cluster.nodes)
                .extracting(node -> node.stateMachines.get(GROUP).getLog().isHistoryUnconfirmed())
                .containsOnly(isRestarted);
    }

    @Test
    void doesNotCountRestartedReplicaTowardWritesOrReads() {
        cluster.network.isolateNode(3);
        nodeB.killProcess();
        nodeB.startProcess();

        long value = cluster.tryProposeValue(GROUP);
        nodeA.stateMachines.get(GROUP).startRead();
        cluster.loop.advanceTime(OBSERVATION_MILLIS);

        assertThat(cluster.getStatus(2, GROUP).lastIndex())
                .isEqualTo(cluster.getStatus(1, GROUP).lastIndex());
        assertThat(cluster.invariants.getCommittedValues(GROUP)).doesNotContain(value);
        assertThat(cluster.getEventCount("read")).isZero();
    }

    @Test
    void recoversFromSiteWidePowerLossWithOneEmptyDisk() {
        cluster.network.isolateNode(3);
        long acknowledgedValue = cluster.commitValues(GROUP, 10);

        cluster.nodes.forEach(SimulatedNode::crashProcess);
        nodeA.replaceDisk(SimulatedNode.Disk.createEmpty());
        cluster.network.healLinks();
        cluster.nodes.forEach(SimulatedNode::startProcess);
        cluster.waitUntilConverged();

        assertAllReplicasContain(acknowledgedValue);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void repairsEngineThatDisagreesWithLog(boolean isEngineAhead) {
        cluster.commitValues(GROUP, 5);
        nodeA.flushEngine();
        SimulatedNode.Disk oldDisk = nodeA.copyDisk();
        cluster.commitValues(GROUP, 5);
        nodeA.compactLogs(LogRetention.NONE);
        long acknowledgedValue = cluster.commitValues(GROUP, 5);

        nodeA.killProcess();
        SimulatedNode.Disk newDisk = nodeA.copyDisk();
        nodeA.replaceDisk(
                isEngineAhead
                        ? new SimulatedNode.Disk(oldDisk.logStore(), newDisk.engine())
                        : new SimulatedNode.Disk(newDisk.logStore(), oldDisk.engine()));
        nodeA.startProcess();
        cluster.waitUntilConverged();

        assertAllReplicasContain(acknowledgedValue);
    }

    @Test
    void servesAfterForcedRecoveryAndRebuildsReturningReplica() {
        long survivingValue = cluster.commitValues(GROUP, 1);
        cluster.waitUntilConverged();
        long lostValue = leaveWritesOnlyOnDeadNodeA();

        nodeC.raft.forceRecovery(GROUP, List.of(2, 3));
        long newValue = cluster.commitValues(GROUP, 1);
        nodeA.startProcess();
        cluster.waitUntil(() -> cluster.advanceMembership(GROUP, SimulatedCluster.getInitialMembership(GROUP)));
        cluster.waitUntilConverged();

        assertThat(cluster.getValues(1, GROUP))
                .contains(survivingValue, newValue)
                .doesNotContain(lostValue);
    }

    @Test
    void detectsStaleDiskCopiedWhileItsNodeWasTheOnlyVoter() {
        cluster.commitValues(GROUP, 1);
        nodeA.killProcess();
        nodeB.killProcess();
        nodeC.raft.forceRecovery(GROUP, List.of(3));
        cluster.commitValues(GROUP, 1);
        SimulatedNode.Disk soleVoterDisk = nodeC.copyDisk();
        nodeA.startProcess();
        nodeB.startProcess();
        cluster.waitUntil(() -> cluster.advanceMembership(GROUP, SimulatedCluster.getInitialMembership(GROUP)));
        long acknowledgedValue = cluster.commitValues(GROUP, 1);
        cluster.waitUntilConverged();

        nodeC.killProcess();
        nodeC.replaceDisk(soleVoterDisk);
        cluster.network.isolateNode(3);
        nodeC.startProcess();
        cluster.loop.advanceTime(10_000);

        assertBlocked(nodeC, BlockedCause.LOG_INCOMPLETE, List.of());
        cluster.network.healLinks();
        cluster.waitUntilConverged();
        assertThat(cluster.getValues(3, GROUP)).contains(acknowledgedValue);
    }

    /** C is cut off, A and B commit, A dies, B returns with a disk from before those writes, and C returns. */
    private long leaveWritesOnlyOnDeadNodeA() {
        SimulatedNode.Disk oldDisk = nodeB.copyDisk();
        cluster.network.isolateNode(3);
        long acknowledgedValue = cluster.commitValues(GROUP, 10);
        nodeA.flushEngine();
        nodeA.killProcess();
        nodeB.killProcess();
        nodeB.replaceDisk(oldDisk);
        nodeB.startProcess();
        cluster.network.healLinks();
        return acknowledgedValue;
    }

    private void assertBlocked(SimulatedNode node, BlockedCause expectedCause, List<Integer> expectedNodes) {
        GroupStatus status = cluster.getStatus(node.nodeId, GROUP);
        assertThat(status.blockedCause()).isEqualTo(expectedCause);
        assertThat(status.awaitedNodes()).isEqualTo(expectedNodes);
    }

    private void assertAllReplicasContain(long value) {
        cluster.nodes.forEach(
                node -> assertThat(cluster.getValues(node.nodeId, GROUP)).contains(value));
    }
}
