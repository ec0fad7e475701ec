package io.twinsite.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.raft.GroupStatus.BlockedCause;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class DamagedReplicaTest {
    private final SimulatedCluster cluster = SimulatedCluster.startConverged(3, RaftSettings.createDefault(3));

    @Test
    void repairsDamagedLeadersOfDifferentGroupsOnAllNodes() {
        long[] values = cluster.getGroupIds()
                .mapToLong(groupId -> cluster.commitValues(groupId, 5))
                .toArray();

        cluster.getGroupIds()
                .forEach(groupId -> getStateMachine(1 + groupId, groupId).reportDamage());
        cluster.waitUntil(() -> cluster.getEventCount("import finished") == 3);
        cluster.waitUntilConverged();

        cluster.getGroupIds()
                .forEach(groupId ->
                        assertThat(cluster.getValues(1 + groupId, groupId)).contains(values[groupId]));
        assertThat(cluster.getEventCount("import started")).isEqualTo(3);
    }

    @Test
    void repairsFollowerUnderContinuousWrites() {
        getStateMachine(2, 0).reportDamage();

        cluster.waitUntil(() -> cluster.tryProposeValue(0) != 0 && cluster.getEventCount("import finished") == 1);
        cluster.waitUntilConverged();

        assertThat(cluster.getEventCount("import aborted")).isZero();
    }

    @Test
    void damagedReplicaSuppliesEntriesWhoseOtherCopyWasOnReplacedDisk() {
        cluster.network.isolateNode(3);
        long value = cluster.commitValues(0, 5);
        cluster.getNode(1).killProcess();
        cluster.getNode(1).replaceDisk(SimulatedNode.Disk.createEmpty());
        getStateMachine(2, 0).reportDamage();

        cluster.network.healLinks();
        cluster.getNode(1).startProcess();
        cluster.waitUntilConverged();

        assertThat(cluster.getValues(3, 0)).contains(value);
    }

    @Test
    void blocksAndDiscardsNothingIfEveryReplicaIsDamaged() {
        long value = cluster.commitValues(0, 5);
        cluster.waitUntilConverged();
        cluster.nodes.forEach(node -> node.scheduleTurn(0, () -> node.compactLogs(LogRetention.NONE)));
        cluster.nodes.forEach(node -> getStateMachine(node.nodeId, 0).addLatentDamage());

        getStateMachine(2, 0).reportDamage();
        cluster.loop.advanceTime(30_000);

        assertThat(cluster.getEventCount("import finished")).isZero();
        assertThat(cluster.nodes)
                .allSatisfy(
                        node -> assertThat(cluster.getValues(node.nodeId, 0)).contains(value));
        assertThat(cluster.nodes)
                .allSatisfy(node -> assertThat(cluster.getStatus(node.nodeId, 0).blockedCause())
                        .isEqualTo(BlockedCause.DATA_DAMAGED));
        assertThat(cluster.findLeaderId(1)).isNotZero();
    }

    @Test
    void forcedRecoveryEndsBlockOfDamagedGroup() {
        cluster.commitValues(0, 5);
        cluster.waitUntilConverged();
        cluster.nodes.forEach(node -> node.scheduleTurn(0, () -> node.compactLogs(LogRetention.NONE)));
        cluster.nodes.forEach(node -> getStateMachine(node.nodeId, 0).reportDamage());
        cluster.loop.advanceTime(5_000);

        cluster.getNode(1).scheduleTurn(0, () -> cluster.getNode(1).raft.forceRecovery(0, List.of(1, 2, 3)));
        cluster.waitUntilConverged();

        long value = cluster.commitValues(0, 1);
        cluster.waitUntilConverged();
        assertThat(cluster.getValues(2, 0)).contains(value);
    }

    @Test
    void rebuildsFromUncompactedLogIfEveryReplicaIsDamaged() {
        long value = cluster.commitValues(0, 5);
        cluster.nodes.forEach(node -> getStateMachine(node.nodeId, 0).reportDamage());

        cluster.waitUntil(() -> cluster.nodes.stream().allMatch(node -> node.raft.getRepairCount() == 1));
        cluster.waitUntilConverged();

        assertThat(cluster.nodes)
                .allSatisfy(
                        node -> assertThat(cluster.getValues(node.nodeId, 0)).contains(value));
    }

    @Test
    void keepsUnappliedEntriesUnderForcedCompactionIfEveryReplicaIsDamaged() {
        long value = cluster.commitValues(0, 5);
        cluster.waitUntilConverged();
        cluster.nodes.forEach(node -> getStateMachine(node.nodeId, 0).reportDamage());
        cluster.waitUntil(() -> cluster.nodes.stream()
                .allMatch(node -> cluster.getStatus(node.nodeId, 0).leaderId() == 0));

        cluster.nodes.forEach(node -> node.scheduleTurn(0, () -> node.raft.compactLog(0, 0, LogRetention.NONE)));
        cluster.waitUntil(() -> cluster.nodes.stream().allMatch(node -> node.raft.getRepairCount() == 1));
        cluster.waitUntilConverged();

        assertThat(cluster.getValues(1, 0)).contains(value);
    }

    @Test
    void blocksIfOnlyCopyOfCommittedEntryIsDamaged() {
        cluster.network.isolateNode(3);
        cluster.commitValues(0, 5);
        cluster.nodes.forEach(SimulatedNode::killProcess);
        cluster.getNode(1).replaceDisk(SimulatedNode.Disk.createEmpty());
        var disk = cluster.getNode(2).copyDisk();
        disk.logStore().damageEntry(0, disk.logStore().getLastIndex(0) - 1);
        cluster.getNode(2).replaceDisk(disk);

        cluster.network.healLinks();
        cluster.nodes.forEach(SimulatedNode::startProcess);
        cluster.loop.advanceTime(30_000);

        assertThat(cluster.findLeaderId(0)).isZero();
        assertThat(cluster.getStatus(2, 0).blockedCause()).isEqualTo(BlockedCause.DATA_DAMAGED);
        assertThat(cluster.getStatus(2, 0).lastIndex())
                .isEqualTo(disk.logStore().getLastIndex(0));
        assertThat(cluster.findLeaderId(1)).isNotZero();
    }

    @Test
    void electsLeaderIfLongestLogLostAppliedEntry() {
        long value = cluster.commitValues(0, 5);
        cluster.waitUntilConverged();
        cluster.network.isolateNode(1);
        cluster.tryProposeValue(0);
        cluster.loop.advanceTime(20);

        killNodesAndDamageAppliedEntry(1);
        cluster.network.healLinks();
        cluster.nodes.forEach(SimulatedNode::startProcess);
        assertThat(cluster.getStatus(1, 0).lastIndex())
                .isGreaterThan(cluster.getStatus(2, 0).lastIndex());
        cluster.waitUntilConverged();

        assertThat(cluster.nodes)
                .allSatisfy(
                        node -> assertThat(cluster.getValues(node.nodeId, 0)).contains(value));
    }

    @Test
    void blocksIfOnlyLogWithAppliedEntriesLostOne() {
        var oldDisk = cluster.getNode(2).copyDisk();
        cluster.network.isolateNode(3);
        long value = cluster.commitValues(0, 5);

        killNodesAndDamageAppliedEntry(1);
        cluster.getNode(2).replaceDisk(oldDisk);
        cluster.network.healLinks();
        cluster.nodes.forEach(SimulatedNode::startProcess);
        cluster.loop.advanceTime(30_000);

        assertThat(cluster.findLeaderId(0)).isZero();
        assertThat(cluster.getValues(1, 0)).contains(value);
        assertThat(cluster.getStatus(1, 0).blockedCause()).isEqualTo(BlockedCause.DATA_DAMAGED);
        assertThat(cluster.getStatus(1, 0).isRecovering()).isTrue();
    }

    @Test
    void blocksIfOldDiskMayHaveAcknowledgedLostEntry() {
        restartWithDamagedLogAndOldDisk(store -> store.damageEntry(0, store.getLastIndex(0) - 1));

        assertBlockedByDamagedLog();
    }

    @Test
    void blocksIfOldDiskMayHaveAcknowledgedEntriesBeforeLostLogEnd() {
        restartWithDamagedLogAndOldDisk(store -> store.damageLogEnd(0));
        assertBlockedByDamagedLog();

        cluster.nodes.forEach(SimulatedNode::killProcess);
        cluster.nodes.forEach(SimulatedNode::startProcess);

        assertBlockedByDamagedLog();
    }

    @Test
    void suppliesEntriesAfterGapThatOldDiskForgot() {
        cluster.commitValues(0, 5);
        cluster.waitUntilConverged();
        long sharedIndex = cluster.getStatus(3, 0).lastIndex();

        long value = restartWithDamagedLogAndOldDisk(store -> store.damageEntry(0, sharedIndex));

        cluster.waitUntilConverged();
        assertThat(cluster.getValues(3, 0)).contains(value);
    }

    @Test
    void replicasThatLackOldEntrySupplyNewOnesToIntactReplica() {
        cluster.commitValues(0, 5);
        cluster.getNode(2).killProcess();
        restartWithoutThirdEntryAndEngine(2);
        cluster.waitUntilConverged();
        cluster.getNode(1).killProcess();
        cluster.waitUntil(() -> cluster.findLeaderId(0) > 1);
        long value = cluster.commitValues(0, 5);
        cluster.getNode(2).killProcess();
        cluster.getNode(3).killProcess();

        List.of(2, 3).forEach(this::restartWithoutThirdEntryAndEngine);
        cluster.getNode(1).startProcess();
        cluster.waitUntilConverged();

        assertThat(cluster.getValues(1, 0)).contains(value);
    }

    @Test
    void staleReplicaKeepsItsStateIfLeaderCannotReadItsOwn() {
        long value = cluster.commitValues(0, 5);
        cluster.waitUntilConverged();
        cluster.network.isolateNode(3);
        cluster.commitValues(0, 5);
        cluster.loop.advanceTime(1_000);
        for (int nodeId : List.of(1, 2)) {
            cluster.getNode(nodeId)
                    .scheduleTurn(0, () -> cluster.getNode(nodeId).compactLogs(LogRetention.NONE));
            getStateMachine(nodeId, 0).addLatentDamage();
        }

        cluster.network.healLinks();
        cluster.loop.advanceTime(30_000);

        assertThat(cluster.getValues(3, 0)).contains(value);
    }

    @Test
    void reportsFollowerWithHungSyncAsBehind() {
        cluster.getNode(2).maxSyncMillis = 60_000;
        cluster.getNode(2).minSyncMillis = 60_000;

        cluster.commitValues(0, 1);
        cluster.loop.advanceTime(1_000);

        assertThat(cluster.getStatus(1, 0).followers())
                .extracting(GroupStatus.FollowerStatus::isCaughtUp)
                .containsExactly(false, true);
    }

    private SimulatedStateMachine getStateMachine(int nodeId, int groupId) {
        return cluster.getNode(nodeId).stateMachines.get(groupId);
    }

    /** Returns a value that nodes 1 and 2 committed, and that node 2 has forgotten. */
    private long restartWithDamagedLogAndOldDisk(Consumer<SimulatedLogStore> damage) {
        var oldDisk = cluster.getNode(2).copyDisk();
        cluster.network.isolateNode(3);
        long value = cluster.commitValues(0, 5);
        cluster.nodes.forEach(SimulatedNode::killProcess);
        var disk = cluster.getNode(1).copyDisk();
        damage.accept(disk.logStore());
        cluster.getNode(1).replaceDisk(disk);
        cluster.getNode(2).replaceDisk(oldDisk);
        cluster.network.healLinks();
        cluster.nodes.forEach(SimulatedNode::startProcess);
        return value;
    }

    private void assertBlockedByDamagedLog() {
        cluster.loop.advanceTime(30_000);

        assertThat(cluster.nodes)
                .extracting(node -> cluster.getStatus(node.nodeId, 0).blockedCause())
                .containsExactly(BlockedCause.DATA_DAMAGED, BlockedCause.LOG_INCOMPLETE, BlockedCause.LOG_INCOMPLETE);
        assertThat(cluster.findLeaderId(1)).isNotZero();
    }

    private void killNodesAndDamageAppliedEntry(int nodeId) {
        long appliedIndex = cluster.getStatus(nodeId, 0).appliedIndex();
        cluster.getNode(nodeId).flushEngine();
        cluster.nodes.forEach(SimulatedNode::killProcess);
        var disk = cluster.getNode(nodeId).copyDisk();
        disk.logStore().damageEntry(0, appliedIndex - 1);
        cluster.getNode(nodeId).replaceDisk(disk);
    }

    private void restartWithoutThirdEntryAndEngine(int nodeId) {
        var logStore = cluster.getNode(nodeId).copyDisk().logStore();
        logStore.damageEntry(0, 3);
        cluster.getNode(nodeId).replaceDisk(new SimulatedNode.Disk(logStore, new TreeMap<>()));
        cluster.getNode(nodeId).startProcess();
    }
}
