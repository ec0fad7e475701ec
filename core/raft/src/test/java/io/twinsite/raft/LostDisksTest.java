package io.twinsite.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.raft.GroupStatus.BlockedCause;
import io.twinsite.raft.SimulatedNode.Disk;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Covers groups with more than one empty disk: at their first boot, after a double fault, and after a wipe of all. */
class LostDisksTest {
    private static final int GROUP = 0;
    private static final long OBSERVATION_MILLIS = 30_000;
    private static final RaftSettings SETTINGS = RaftSettings.createDefault(1);

    private final SimulatedCluster cluster = SimulatedCluster.startConverged(4, SETTINGS);
    private final SimulatedNode nodeA = cluster.getNode(1);
    private final SimulatedNode nodeB = cluster.getNode(2);
    private final SimulatedNode nodeC = cluster.getNode(3);

    @Test
    void blocksWithTwoEmptyDisksAcrossRestartsUntilRecoveryIsForced() {
        long survivingValue = cluster.commitValues(GROUP, 1);
        cluster.waitUntilConverged();
        long lostValue = commitWithoutNodeC();

        wipeNodes(List.of(nodeA, nodeB));
        assertBlocked(nodeC, BlockedCause.MAJORITY_LOST);
        cluster.nodes.forEach(node -> restartWithDisk(node, node.copyDisk()));
        assertBlocked(nodeC, BlockedCause.MAJORITY_LOST);
        nodeC.raft.forceRecovery(GROUP, SimulatedCluster.INITIAL_VOTERS);

        assertConvergesTo(survivingValue, lostValue);
    }

    @Test
    void rebuildsEmptyReplicasFromSurvivorThatBuffersEntries() {
        long survivingValue = cluster.commitValues(GROUP, 1);
        cluster.waitUntilConverged();
        nodeC.compactLogs(LogRetention.NONE);
        nodeC.stateMachines.get(GROUP).startBuffering();
        long lostValue = commitWithoutNodeC();
        wipeNodes(List.of(nodeA, nodeB));

        nodeC.raft.forceRecovery(GROUP, SimulatedCluster.INITIAL_VOTERS);

        assertConvergesTo(survivingValue, lostValue);
    }

    @Test
    void keepsOneOfTwoSimultaneousForcedRecoveries() {
        long initialValue = cluster.commitValues(GROUP, 1);
        cluster.waitUntilConverged();

        nodeB.raft.forceRecovery(GROUP, SimulatedCluster.INITIAL_VOTERS);
        nodeC.raft.forceRecovery(GROUP, SimulatedCluster.INITIAL_VOTERS);

        assertThat(RecoveryEpochs.getEpoch(
                        cluster.getStatus(nodeB.nodeId, GROUP).term()))
                .isNotEqualTo(RecoveryEpochs.getEpoch(
                        cluster.getStatus(nodeC.nodeId, GROUP).term()));
        cluster.waitUntilConverged();
        assertThat(cluster.getValues(nodeA.nodeId, GROUP)).contains(initialValue);
    }

    @Test
    void losesNothingIfOneOfTwoLostDisksReturns() {
        long acknowledgedValue = commitWithoutNodeC();
        Disk lostDisk = nodeB.copyDisk();
        wipeNodes(List.of(nodeA, nodeB));
        assertBlocked(nodeA, BlockedCause.MAJORITY_LOST);

        restartWithDisk(nodeB, lostDisk);
        cluster.waitUntilConverged();

        assertThat(cluster.getValues(nodeC.nodeId, GROUP)).contains(acknowledgedValue);
    }

    @Test
    void survivesEmptyDiskAfterAnotherReplicaLostPowerWhileDiscardingItsData() {
        long acknowledgedValue = commitWithoutNodeC();
        cluster.waitUntil(() -> cluster.getValues(nodeB.nodeId, GROUP).contains(acknowledgedValue));
        nodeB.compactLogs(LogRetention.NONE);
        cluster.loop.advanceTime(100);
        nodeB.minSyncMillis = 50;
        nodeB.maxSyncMillis = 50;
        // A survivor that has restarted no longer announces its log, so the other replica must discard its data.
        cluster.network.isolateNode(nodeA.nodeId);
        nodeA.raft.forceRecovery(GROUP, SimulatedCluster.INITIAL_VOTERS);
        cluster.loop.advanceTime(100);
        restartWithDisk(nodeA, nodeA.copyDisk());
        cluster.network.healLinks();
        cluster.network.isolateNode(nodeC.nodeId);
        cluster.waitUntil(() -> cluster.getStatus(nodeB.nodeId, GROUP).lastIndex() == 0);

        nodeB.flushEngine();
        restartWithDisk(nodeB, nodeB.copyDiskWithoutUnsyncedWrites());
        wipeNodes(List.of(nodeA));
        cluster.invariants.clearHistory();
        cluster.waitUntilConverged();

        assertThat(cluster.getValues(nodeC.nodeId, GROUP)).contains(acknowledgedValue);
    }

    @Test
    void completesInterruptedClearBeforeApplyingEntriesOfNewEpoch() {
        long survivingValue = cluster.commitValues(GROUP, 1);
        cluster.waitUntilConverged();
        long lostValue = commitWithoutNodeC();
        nodeB.flushEngine();
        var engineBeforeClear = nodeB.copyDisk().engine();
        nodeB.minFlushMillis = 60_000;
        nodeC.raft.forceRecovery(GROUP, SimulatedCluster.INITIAL_VOTERS);
        cluster.network.healLinks();
        assertConvergesTo(survivingValue, lostValue);
        assertThat(nodeB.isClearDurablyPending(GROUP)).isTrue();
        assertThat(nodeB.copyDisk().engine()).isEqualTo(engineBeforeClear);

        nodeB.minSyncMillis = 50;
        nodeB.maxSyncMillis = 50;
        restartWithDisk(nodeB, nodeB.copyDisk());

        assertConvergesTo(survivingValue, lostValue);
    }

    @Test
    void blocksIfSecondDiskIsLostAfterItReportedToTheFirst() {
        commitWithoutNodeC();
        cluster.network.dropFilter = message -> message instanceof Message.VoteRequest;
        wipeNodes(List.of(nodeA));
        cluster.loop.advanceTime(OBSERVATION_MILLIS);

        wipeNodes(List.of(nodeB));
        cluster.network.clearFaults();

        assertBlocked(nodeC, BlockedCause.MAJORITY_LOST);
    }

    @Test
    void completesFirstBootIfOnlyCopyOfFirstEntryIsLost() {
        var newCluster = new SimulatedCluster(new SplittableRandom(1), 3, SETTINGS);
        newCluster.network.dropFilter = message -> message instanceof Message.VoteRequest;
        newCluster.loop.advanceTime(OBSERVATION_MILLIS);
        List<SimulatedNode> holders = newCluster.nodes.stream()
                .filter(node -> newCluster.getStatus(node.nodeId, GROUP).hasData())
                .toList();
        assertThat(holders).hasSize(1);

        wipeNodes(holders);
        newCluster.network.clearFaults();

        newCluster.waitUntilConverged();
        assertThat(newCluster.commitValues(GROUP, 1)).isPositive();
    }

    @Test
    void completesFirstBootIfOnlyCopyOfFirstEntryIsLostDuringFirstVote() {
        SimulatedCluster newCluster = loseFirstEntryDuringFirstVote();

        assertThat(newCluster.getStatus(1, GROUP).blockedCause())
                .as("blocked cause after the loss")
                .isEqualTo(BlockedCause.NONE);
        assertThat(newCluster.commitValues(GROUP, 1)).isPositive();
    }

    @Test
    void forcesRecoveryIfOnlyCopyOfFirstEntryIsLostDuringFirstVote() {
        SimulatedCluster newCluster = loseFirstEntryDuringFirstVote();

        newCluster.getNode(2).raft.forceRecovery(GROUP, SimulatedCluster.INITIAL_VOTERS);

        newCluster.waitUntilConverged();
        assertThat(newCluster.commitValues(GROUP, 1)).isPositive();
    }

    @Test
    void keepsEntriesOfSecondSurvivorIfSourceOfForcedRecoveryIsLost() {
        long value = cluster.commitValues(GROUP, 10);
        cluster.waitUntilConverged();
        nodeC.killProcess();
        cluster.network.dropFilter = message -> message instanceof Message.FromLeader;
        nodeA.raft.forceRecovery(GROUP, List.of(nodeA.nodeId, nodeB.nodeId));
        cluster.loop.advanceTime(OBSERVATION_MILLIS);
        nodeA.killProcess();
        cluster.network.clearFaults();

        nodeB.raft.forceRecovery(GROUP, List.of(nodeB.nodeId));

        cluster.commitValues(GROUP, 1);
        assertThat(cluster.getValues(nodeB.nodeId, GROUP)).contains(value);
    }

    @Test
    void completesFirstBootDespitePowerLossesAtAnyPoint() {
        for (int seed = 0; seed < 1_000; seed++) {
            var random = new SplittableRandom(seed);
            var newCluster = new SimulatedCluster(random, 3, SETTINGS);
            newCluster.nodes.forEach(node -> node.maxSyncMillis = 50);
            for (int crashCount = 0; crashCount < 8; crashCount++) {
                newCluster.loop.advanceTime(random.nextInt(250));
                SimulatedNode node = newCluster.getNode(random.nextInt(1, 4));
                restartWithDisk(node, node.copyDisk());
            }

            newCluster.waitUntilConverged();

            assertThat(newCluster.commitValues(GROUP, 1)).as("seed=%d", seed).isPositive();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void discardsDiskFromBeforeWipeOfAllReplicas(boolean restartsOtherNodes) {
        long oldValue = commitInHigherTerm();
        Disk oldDisk = nodeC.copyDisk();
        long newValue = commitAfterWipe();

        restartWithDisk(nodeC, oldDisk);
        if (restartsOtherNodes) {
            List.of(nodeA, nodeB).forEach(node -> restartWithDisk(node, node.copyDisk()));
        }

        assertConvergesTo(newValue, oldValue);
    }

    @Test
    void blocksIfTwoDisksAreFromBeforeWipeOfAllReplicas() {
        long oldValue = commitInHigherTerm();
        List<Disk> oldDisks = List.of(nodeA.copyDisk(), nodeB.copyDisk());
        long newValue = commitAfterWipe();

        restartWithDisk(nodeA, oldDisks.getFirst());
        restartWithDisk(nodeB, oldDisks.getLast());
        assertBlocked(nodeA, BlockedCause.CONFLICTING_HISTORIES);
        nodeC.raft.forceRecovery(GROUP, SimulatedCluster.INITIAL_VOTERS);

        assertConvergesTo(newValue, oldValue);
    }

    @Test
    void discardsReturningGroupAfterRecoveryOnNodeThatNeverHeardOfIt() {
        long oldValue = cluster.commitValues(GROUP, 1);
        List<SimulatedNode> lostNodes = List.of(nodeA, nodeB, nodeC);
        lostNodes.forEach(SimulatedNode::killProcess);
        MultiRaft spare = cluster.getNode(4).raft;
        spare.forceRecovery(GROUP, List.of(4));
        long newValue = cluster.commitValues(GROUP, 1);

        lostNodes.forEach(SimulatedNode::startProcess);
        cluster.loop.advanceTime(OBSERVATION_MILLIS);
        cluster.waitUntil(() -> cluster.advanceMembership(GROUP, SimulatedCluster.getInitialMembership(GROUP)));

        assertConvergesTo(newValue, oldValue);
    }

    private SimulatedCluster loseFirstEntryDuringFirstVote() {
        var newCluster = new SimulatedCluster(new SplittableRandom(1), 3, SETTINGS);
        newCluster.network.dropFilter =
                message -> message instanceof Message.VoteGranted granted && !granted.isPreVote();
        newCluster.loop.advanceTime(OBSERVATION_MILLIS);
        List<SimulatedNode> holders = newCluster.nodes.stream()
                .filter(node -> newCluster.getStatus(node.nodeId, GROUP).hasData())
                .toList();
        assertThat(holders).hasSize(1);
        wipeNodes(holders);
        newCluster.network.clearFaults();
        newCluster.loop.advanceTime(OBSERVATION_MILLIS);
        return newCluster;
    }

    private long commitWithoutNodeC() {
        cluster.network.isolateNode(nodeC.nodeId);
        return cluster.commitValues(GROUP, 10);
    }

    /** Commits in a term that the next history does not reach. */
    private long commitInHigherTerm() {
        nodeA.raft.forceRecovery(GROUP, SimulatedCluster.INITIAL_VOTERS);
        long value = cluster.commitValues(GROUP, 10);
        cluster.waitUntilConverged();
        cluster.nodes.forEach(SimulatedNode::flushEngine);
        return value;
    }

    private long commitAfterWipe() {
        wipeNodes(cluster.nodes);
        cluster.invariants.clearHistory();
        long value = cluster.commitValues(GROUP, 1);
        cluster.waitUntilConverged();
        return value;
    }

    private void wipeNodes(List<SimulatedNode> nodes) {
        nodes.forEach(node -> restartWithDisk(node, Disk.createEmpty()));
        cluster.network.healLinks();
    }

    private static void restartWithDisk(SimulatedNode node, Disk disk) {
        node.killProcess();
        node.replaceDisk(disk);
        node.startProcess();
    }

    private void assertBlocked(SimulatedNode node, BlockedCause expectedCause) {
        long electionCount = cluster.getEventCount("election");
        cluster.loop.advanceTime(OBSERVATION_MILLIS);
        assertThat(cluster.getEventCount("election")).isEqualTo(electionCount);
        assertThat(cluster.getStatus(node.nodeId, GROUP).blockedCause()).isEqualTo(expectedCause);
    }

    private void assertConvergesTo(long expectedValue, long discardedValue) {
        cluster.waitUntilConverged();
        assertThat(List.of(nodeA, nodeB, nodeC))
                .allSatisfy(node -> assertThat(cluster.getValues(node.nodeId, GROUP))
                        .contains(expectedValue)
                        .doesNotContain(discardedValue));
    }
}
