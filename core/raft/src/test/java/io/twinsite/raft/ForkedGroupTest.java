package io.twinsite.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.raft.SimulatedNode.Disk;
import io.twinsite.testing.ExpectedFailure;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Covers groups that several old disks have forked, so that two branches have one history ID. */
class ForkedGroupTest {
    private static final int GROUP = 0;
    private static final long DOWNTIME_MILLIS = 10_000;

    private final SimulatedCluster cluster = SimulatedCluster.startConverged(5, RaftSettings.createDefault(1));
    private final List<SimulatedNode> initialNodes = cluster.nodes.subList(0, 3);
    private final List<SimulatedNode> addedNodes = cluster.nodes.subList(3, 5);

    @ParameterizedTest
    @CsvSource({"1, 0, 10", "3, 0, 10", "1, 3, 5", "3, 3, 100", "1, 3, 100"})
    void rebuildsNewerDiskThatReturnsAfterRestoreOfWholeGroup(int nodeId, int extraRestartCount, int valueCount) {
        commitAndFlush(1);
        List<Disk> copies = copyInitialDisks();
        for (int count = 0; count <= extraRestartCount; count++) {
            restartNodes(initialNodes, copyInitialDisks());
            commitAndFlush(10);
        }
        Disk abandonedDisk = cluster.getNode(nodeId).copyDisk();
        restartNodes(initialNodes, copies);
        cluster.invariants.clearHistory();
        commitAndFlush(valueCount);
        List<Long> expectedValues = List.copyOf(cluster.getValues(2, GROUP));

        restartNodes(List.of(cluster.getNode(nodeId)), List.of(abandonedDisk));

        commitAndFlush(1);
        assertThat(cluster.getValues(nodeId, GROUP)).containsSequence(expectedValues);
        assertThat(cluster.getEventCount("salvage started")).isOne();
    }

    @Test
    void salvagesReplicasThatGroupOfObsoleteMembershipReplaces() {
        startObsoleteGroup();
        cluster.invariants.clearHistory();
        cluster.commitValues(GROUP, 100);

        addedNodes.forEach(SimulatedNode::startProcess);

        commitAndFlush(1);
        assertThat(cluster.getEventCount("salvage started")).isEqualTo(addedNodes.size());
    }

    @Test
    @ExpectedFailure(messagePattern = "leader of the obsolete membership")
    void obsoleteMembershipWaitsForUnreachableMembers() {
        startObsoleteGroup();

        cluster.loop.advanceTime(DOWNTIME_MILLIS);

        assertThat(cluster.findLeaderId(GROUP))
                .as("leader of the obsolete membership")
                .isZero();
    }

    @Test
    void salvagesReplacedReplicasAfterOtherBranchHasCompactedItsLog() {
        startObsoleteGroup();
        cluster.invariants.clearHistory();
        commitAndFlush(100);
        initialNodes.forEach(node -> node.compactLogs(LogRetention.NONE));

        addedNodes.forEach(SimulatedNode::startProcess);

        commitAndFlush(1);
        assertThat(cluster.getEventCount("salvage started"))
                .as("salvaged replicas")
                .isEqualTo(addedNodes.size());
    }

    @Test
    @ExpectedFailure(messagePattern = "StateMachineSafety")
    void keepsEntriesThatOnlyTwoRestoredDisksHeld() {
        commitAndFlush(1);
        List<Disk> copies = copyInitialDisks();
        cluster.network.isolateNode(3);
        long value = cluster.commitValues(GROUP, 10);

        restartNodes(initialNodes.subList(0, 2), copies);
        cluster.network.healLinks();

        commitAndFlush(1);
        assertThat(cluster.getValues(3, GROUP)).contains(value);
    }

    @Test
    void keepsEntriesIfNodesReachDifferentProcessesUnderOneName() {
        commitAndFlush(1);
        SimulatedNode original = cluster.getNode(3);
        original.pauseProcess(2 * DOWNTIME_MILLIS);
        var replacement = new SimulatedNode(3, cluster);
        cluster.nodes.set(2, replacement);
        cluster.network.cutLink(2, 3);
        cluster.network.cutLink(3, 2);
        replacement.startProcess();
        cluster.loop.advanceTime(DOWNTIME_MILLIS);
        cluster.network.isolateNode(2);
        long value = cluster.commitValues(GROUP, 1);

        assertValueSurvivesReturnOfProcess(original, value);
    }

    @Test
    void keepsEntriesOfProcessThatReplacedAnotherByReports() {
        commitAndFlush(1);
        SimulatedNode original = cluster.getNode(3);
        original.pauseProcess(2 * DOWNTIME_MILLIS);
        var replacement = new SimulatedNode(3, cluster);
        replacement.replaceDisk(original.copyDisk());
        cluster.nodes.set(2, replacement);
        cluster.network.dropFilter =
                message -> message instanceof Message.AppendAccepted accepted && accepted.isRecovering();
        replacement.startProcess();
        cluster.loop.advanceTime(DOWNTIME_MILLIS);
        cluster.network.clearFaults();
        cluster.commitValues(GROUP, 1);
        cluster.loop.advanceTime(1_000);
        cluster.network.isolateNode(2);
        long value = cluster.commitValues(GROUP, 1);

        assertValueSurvivesReturnOfProcess(original, value);
    }

    /** Only the engine and the stored commit position show the other branch. */
    @ParameterizedTest
    @CsvSource({"0, 0", "2, 0", "0, 1", "2, 1"})
    void rebuildsNewerDiskThatHasLostEndOfLog(int retainedEntryCount, int restartCount) {
        commitAndFlush(1);
        List<Disk> copies = copyInitialDisks();
        long sharedIndex = cluster.getStatus(3, GROUP).lastIndex();
        Disk abandonedDisk = copyDiskWithStoredCommit();
        abandonedDisk.logStore().loseEntriesAfter(GROUP, sharedIndex + retainedEntryCount);
        restartNodes(initialNodes, copies);
        cluster.invariants.clearHistory();
        commitAndFlush(20);
        for (int count = 0; count < restartCount; count++) {
            cluster.network.isolateNode(3);
            restartNodes(List.of(cluster.getNode(3)), List.of(abandonedDisk));
            cluster.loop.advanceTime(1_000);
            abandonedDisk = cluster.getNode(3).copyDisk();
            cluster.getNode(3).killProcess();
            cluster.network.healLinks();
        }

        returnAbandonedDisk(abandonedDisk);

        assertThat(cluster.getEventCount("salvage started")).isOne();
    }

    @Test
    void salvagesNoReplicaThatHasLostEndOfLogWithoutFork() {
        commitAndFlush(1);
        long sharedIndex = cluster.getStatus(3, GROUP).lastIndex();
        Disk disk = copyDiskWithStoredCommit();
        disk.logStore().loseEntriesAfter(GROUP, sharedIndex);
        restartRepeatedly(2);

        returnAbandonedDisk(disk);

        assertThat(cluster.getEventCount("salvage started")).isZero();
    }

    @Test
    void salvagesReplacedReplicasAfterManyTermsOfOtherBranch() {
        assertSalvageAfterRestarts(20);
    }

    @ParameterizedTest
    @ValueSource(ints = {40, 100})
    void salvagesReplacedReplicasThatPrecedeAllTermBoundaries(int restartCount) {
        assertSalvageAfterRestarts(restartCount);
    }

    @Test
    void salvagesMemberThatPrecedesAllTermBoundaries() {
        Disk abandonedDisk = abandonBranch();
        restartRepeatedly(100);
        initialNodes.forEach(node -> node.compactLogs(LogRetention.NONE));

        returnAbandonedDisk(abandonedDisk);

        assertThat(cluster.getEventCount("salvage started")).isOne();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void salvagesNoReplicaThatCopiesLogBeforeAllTermBoundaries(boolean isEmpty) {
        commitAndFlush(1);
        Disk disk = isEmpty ? Disk.createEmpty() : cluster.getNode(3).copyDisk();
        restartRepeatedly(100);

        returnAbandonedDisk(disk);

        assertThat(cluster.getEventCount("salvage started")).isZero();
    }

    @Test
    void commitsWithReplicaThatPrecedesAllTermBoundariesBesideEmptyDisk() {
        commitAndFlush(1);
        Disk laggingDisk = cluster.getNode(3).copyDisk();
        restartRepeatedly(100);
        initialNodes.forEach(node -> node.compactLogs(LogRetention.NONE));
        commitAndFlush(1);
        List<Long> expectedValues = List.copyOf(cluster.getValues(1, GROUP));

        restartBesideEmptyDisk(laggingDisk);

        assertThat(cluster.commitValues(GROUP, 1)).isPositive();
        assertThat(cluster.getValues(3, GROUP)).containsSequence(expectedValues);
        assertThat(cluster.getEventCount("salvage started")).isOne();
    }

    @Test
    void commitsWithReplicaThatPrecedesAllTermBoundariesBesideStoppedNode() {
        commitAndFlush(1);
        for (int count = 0; count < 100; count++) {
            initialNodes.forEach(node -> cluster.network.isolateNode(node.nodeId));
            cluster.loop.advanceTime(DOWNTIME_MILLIS);
            cluster.network.healLinks();
            cluster.network.isolateNode(3);
            cluster.commitValues(GROUP, 1);
        }
        cluster.loop.advanceTime(1_000);
        initialNodes.forEach(SimulatedNode::flushEngine);
        initialNodes.forEach(node -> node.compactLogs(LogRetention.NONE));

        cluster.getNode(2).killProcess();
        cluster.loop.advanceTime(DOWNTIME_MILLIS);
        cluster.network.healLinks();

        assertThat(cluster.commitValues(GROUP, 1)).isPositive();
        assertThat(cluster.getEventCount("salvage started")).isOne();
    }

    @Test
    void commitsWithReplicaThatContinuesEndedTermBesideEmptyDisk() {
        commitAndFlush(1);
        cluster.loop.advanceTime(1_000);
        List<Disk> copies = copyInitialDisks();
        cluster.commitValues(GROUP, 1);
        Disk abandonedDisk = cluster.getNode(3).copyDisk();
        restartNodes(initialNodes, copies);
        cluster.invariants.clearHistory();
        commitAndFlush(20);
        List<Long> expectedValues = List.copyOf(cluster.getValues(1, GROUP));
        cluster.getNode(3).isOnAbandonedBranch = true;

        restartBesideEmptyDisk(abandonedDisk);

        assertThat(cluster.commitValues(GROUP, 1)).isPositive();
        assertThat(cluster.getValues(3, GROUP)).containsSequence(expectedValues);
        assertThat(cluster.getEventCount("salvage started")).isOne();
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false"})
    void salvagesForkedEntriesBeyondStoredCommitPosition(boolean hasElection, boolean isCompacted) {
        commitAndFlush(1);
        cluster.loop.advanceTime(1_000);
        List<Disk> copies = copyInitialDisks();
        if (hasElection) {
            cluster.getNode(1).killProcess();
        }
        cluster.commitValues(GROUP, 1);
        Disk abandonedDisk = cluster.getNode(3).copyDisk();
        restartNodes(initialNodes, copies);
        cluster.invariants.clearHistory();
        commitAndFlush(20);
        if (isCompacted) {
            initialNodes.forEach(node -> node.compactLogs(LogRetention.NONE));
        }
        cluster.getNode(3).isOnAbandonedBranch = true;

        returnAbandonedDisk(abandonedDisk);

        assertThat(cluster.getEventCount("salvage started")).isOne();
    }

    @Test
    void salvagesNoUncommittedEntriesOfLeaderThatWasReplacedBeforeRestart() {
        commitAndFlush(1);
        int leaderId = cluster.findLeaderId(GROUP);
        cluster.network.isolateNode(leaderId);
        assertThat(cluster.tryProposeValue(GROUP)).isPositive();
        cluster.loop.advanceTime(DOWNTIME_MILLIS);

        restartNodes(initialNodes, copyInitialDisks());
        cluster.network.healLinks();

        commitAndFlush(1);
        assertThat(cluster.getEventCount("salvage started")).isZero();
    }

    /** The disks equal those of a group in which the entry had committed before every node returned to an older copy. */
    @Test
    @ExpectedFailure(messagePattern = "salvages of uncommitted entries")
    void salvagesNoUncommittedEntriesOfNewerCopyThatFollowsOlderOne() {
        commitAndFlush(1);
        cluster.loop.advanceTime(1_000);
        SimulatedNode leader = cluster.getNode(cluster.findLeaderId(GROUP));
        Disk olderCopy = leader.copyDisk();
        cluster.network.isolateNode(leader.nodeId);
        assertThat(cluster.tryProposeValue(GROUP)).isPositive();
        cluster.loop.advanceTime(100);
        List<Disk> disks = new ArrayList<>(copyInitialDisks());
        Disk newerCopy = disks.set(initialNodes.indexOf(leader), olderCopy);
        restartNodes(initialNodes, disks);
        cluster.network.healLinks();
        commitAndFlush(1);

        restartNodes(List.of(leader), List.of(newerCopy));

        commitAndFlush(1);
        assertThat(cluster.getEventCount("salvage started"))
                .as("salvages of uncommitted entries")
                .isZero();
    }

    @Test
    void salvagesNoUncommittedEntriesBeforeTermSkipOfEarlierRelease() {
        assertNoSalvageBeforeTermSkipOfEarlierRelease();
    }

    /** The restart stands for a rolling upgrade, whose first upgraded leader takes a term from the wall time. */
    @Test
    @ExpectedFailure(messagePattern = "salvages of uncommitted entries")
    void salvagesNoUncommittedEntriesBeforeTermSkipOfEarlierReleaseDuringUpgrade() {
        restartRepeatedly(1);

        assertNoSalvageBeforeTermSkipOfEarlierRelease();
    }

    private void assertNoSalvageBeforeTermSkipOfEarlierRelease() {
        commitAndFlush(1);
        cluster.loop.advanceTime(1_000);
        List<Disk> disks = new ArrayList<>(copyInitialDisks());
        SimulatedNode leader = cluster.getNode(cluster.findLeaderId(GROUP));
        long term = cluster.getStatus(leader.nodeId, GROUP).term();
        // Each failed campaign of an earlier release skips a term, whatever the logs hold.
        var firstEntry = new LogEntry(term + 2 + term % 2, LogEntry.BARRIER, Replica.NO_PAYLOAD);
        for (Disk disk : disks) {
            disk.logStore().appendEntry(GROUP, disk.logStore().getLastIndex(GROUP) + 1, firstEntry);
            disk.logStore().markDurable(disk.logStore().submitBatch());
        }
        cluster.network.isolateNode(leader.nodeId);
        assertThat(cluster.tryProposeValue(GROUP)).isPositive();
        cluster.loop.advanceTime(DOWNTIME_MILLIS);
        disks.set(initialNodes.indexOf(leader), leader.copyDisk());

        restartNodes(initialNodes, disks);
        cluster.invariants.clearHistory();
        cluster.network.healLinks();

        commitAndFlush(1);
        assertThat(cluster.getEventCount("salvage started"))
                .as("salvages of uncommitted entries")
                .isZero();
    }

    private void restartBesideEmptyDisk(Disk disk) {
        restartNodes(initialNodes, List.of(cluster.getNode(1).copyDisk(), Disk.createEmpty(), disk));
    }

    private void restartRepeatedly(int restartCount) {
        for (int count = 0; count < restartCount; count++) {
            restartNodes(initialNodes, copyInitialDisks());
            commitAndFlush(1);
        }
    }

    private void assertSalvageAfterRestarts(int restartCount) {
        startObsoleteGroup();
        cluster.invariants.clearHistory();
        commitAndFlush(100);
        restartRepeatedly(restartCount);

        addedNodes.forEach(SimulatedNode::startProcess);

        commitAndFlush(1);
        assertThat(cluster.getEventCount("salvage started"))
                .as("salvaged replicas")
                .isEqualTo(addedNodes.size());
    }

    @Test
    void obsoleteMembershipElectsNoLeaderBeforePresentMembersHaveConnected() {
        startObsoleteGroup();
        cluster.loop.advanceTime(2_000);

        addedNodes.forEach(SimulatedNode::startProcess);

        cluster.commitValues(GROUP, 1);
        assertThat(cluster.getStatus(cluster.findLeaderId(GROUP), GROUP)
                        .membership()
                        .voters())
                .containsExactly(1, 4, 5);
    }

    @Test
    void salvagesForkedEntriesThatEngineHasNotFlushed() {
        commitAndFlush(1);
        List<Disk> copies = copyInitialDisks();
        cluster.commitValues(GROUP, 10);
        cluster.loop.advanceTime(1_000);
        Disk abandonedDisk = cluster.getNode(3).copyDisk();
        restartNodes(initialNodes, copies);
        cluster.invariants.clearHistory();
        commitAndFlush(20);
        cluster.getNode(3).isOnAbandonedBranch = true;

        returnAbandonedDisk(abandonedDisk);

        assertThat(cluster.getEventCount("salvage started")).isOne();
    }

    @Test
    void salvagesForkThatPrecedesSnapshotsOfOtherBranch() {
        Disk abandonedDisk = abandonBranch();
        for (SimulatedNode node : initialNodes) {
            commitAndFlush(20);
            initialNodes.forEach(member -> member.compactLogs(LogRetention.NONE));
            restartNodes(List.of(node), List.of(Disk.createEmpty()));
        }
        commitAndFlush(1);

        returnAbandonedDisk(abandonedDisk);

        assertThat(cluster.getEventCount("salvage started")).isOne();
    }

    @ParameterizedTest
    @ValueSource(ints = {-86_400, 86_400})
    void salvagesForkAfterElectionOnWrongClock(int clockErrorSeconds) {
        cluster.loop.wallOffsetSeconds = clockErrorSeconds;
        restartNodes(initialNodes, copyInitialDisks());
        commitAndFlush(1);
        cluster.loop.wallOffsetSeconds = 0;
        Disk abandonedDisk = abandonBranch();
        commitAndFlush(20);

        returnAbandonedDisk(abandonedDisk);

        assertThat(cluster.getEventCount("salvage started")).isOne();
    }

    @Test
    void salvagesForkIfClocksAtRestoreAreBehind() {
        cluster.loop.wallOffsetSeconds = 86_400;
        commitAndFlush(1);
        List<Disk> copies = copyInitialDisks();
        Disk abandonedDisk = extendAbandonedBranch();
        cluster.loop.wallOffsetSeconds = 0;
        restartNodes(initialNodes, copies);
        cluster.invariants.clearHistory();
        commitAndFlush(20);

        returnAbandonedDisk(abandonedDisk);

        assertThat(cluster.getEventCount("salvage started")).isOne();
    }

    @Test
    void salvagesForkOfCopyThatPrecedesFirstElection() {
        commitAndFlush(1);
        cluster.network.isolateNode(1);
        cluster.getNode(1).raft.forceRecovery(GROUP, SimulatedCluster.INITIAL_VOTERS);
        cluster.loop.advanceTime(1_000);
        List<Disk> copies = copyInitialDisks();
        cluster.network.healLinks();
        commitAndFlush(10);
        Disk abandonedDisk = cluster.getNode(3).copyDisk();
        restartNodes(initialNodes, copies);
        cluster.invariants.clearHistory();
        commitAndFlush(20);
        long salvageCount = cluster.getEventCount("salvage started");

        returnAbandonedDisk(abandonedDisk);

        assertThat(cluster.getEventCount("salvage started")).isEqualTo(salvageCount + 1);
    }

    @Test
    void salvagesForkedReplicaThatRestartsAfterReportOfOtherBranch() {
        Disk abandonedDisk = abandonBranch();
        commitAndFlush(20);
        List<SimulatedNode> nodes = initialNodes.subList(1, 3);
        Disk intactDisk = cluster.getNode(2).copyDisk();
        cluster.network.cutLink(1, 3);
        cluster.network.cutLink(3, 1);
        // The empty replica passes on the committed position, without the term boundaries that would reveal the fork.
        restartNodes(nodes, List.of(Disk.createEmpty(), abandonedDisk));
        cluster.loop.advanceTime(DOWNTIME_MILLIS);
        assertThat(cluster.getEventCount("salvage started")).isZero();

        restartNodes(nodes, List.of(intactDisk, cluster.getNode(3).copyDisk()));
        cluster.network.healLinks();

        commitAndFlush(1);
        assertThat(cluster.getEventCount("salvage started")).isOne();
    }

    @Test
    void salvagesNoReplicaThatHasMissedManyTerms() {
        commitAndFlush(1);
        Disk oldDisk = cluster.getNode(3).copyDisk();
        for (int count = 0; count < 40; count++) {
            restartNodes(initialNodes, copyInitialDisks());
            commitAndFlush(1);
            initialNodes.forEach(node -> node.compactLogs(LogRetention.NONE));
        }

        returnAbandonedDisk(oldDisk);

        assertThat(cluster.getEventCount("salvage started")).isZero();
    }

    private void assertValueSurvivesReturnOfProcess(SimulatedNode original, long value) {
        List.of(cluster.getNode(1), cluster.getNode(3)).forEach(SimulatedNode::killProcess);
        cluster.nodes.set(2, original);
        cluster.network.healLinks();
        cluster.loop.advanceTime(2 * DOWNTIME_MILLIS);
        cluster.getNode(1).startProcess();

        commitAndFlush(1);
        assertThat(cluster.getValues(2, GROUP)).contains(value);
    }

    /** Restores the group from a copy, and returns a disk of the branch that this abandons. */
    private Disk abandonBranch() {
        commitAndFlush(1);
        List<Disk> copies = copyInitialDisks();
        Disk abandonedDisk = extendAbandonedBranch();
        restartNodes(initialNodes, copies);
        cluster.invariants.clearHistory();
        return abandonedDisk;
    }

    private Disk extendAbandonedBranch() {
        restartNodes(initialNodes, copyInitialDisks());
        commitAndFlush(10);
        return cluster.getNode(3).copyDisk();
    }

    private Disk copyDiskWithStoredCommit() {
        var _ = extendAbandonedBranch();
        cluster.loop.advanceTime(1_000);
        return cluster.getNode(3).copyDisk();
    }

    private void returnAbandonedDisk(Disk disk) {
        List<Long> expectedValues = List.copyOf(cluster.getValues(2, GROUP));
        restartNodes(List.of(cluster.getNode(3)), List.of(disk));
        commitAndFlush(1);
        assertThat(cluster.getValues(3, GROUP)).containsSequence(expectedValues);
    }

    private void startObsoleteGroup() {
        commitAndFlush(1);
        List<Disk> copies = copyInitialDisks();
        cluster.waitUntil(() -> cluster.advanceMembership(GROUP, Membership.ofVoters(List.of(1, 4, 5), 4)));
        commitAndFlush(10);
        addedNodes.forEach(SimulatedNode::killProcess);
        restartNodes(initialNodes, List.of(copies.get(0), copies.get(1), Disk.createEmpty()));
    }

    private List<Disk> copyInitialDisks() {
        return initialNodes.stream().map(SimulatedNode::copyDisk).toList();
    }

    private void commitAndFlush(int valueCount) {
        cluster.waitUntilConverged();
        cluster.commitValues(GROUP, valueCount);
        cluster.waitUntilConverged();
        cluster.nodes.forEach(SimulatedNode::flushEngine);
    }

    private void restartNodes(List<SimulatedNode> nodes, List<Disk> disks) {
        nodes.forEach(SimulatedNode::killProcess);
        cluster.loop.advanceTime(DOWNTIME_MILLIS);
        for (int index = 0; index < nodes.size(); index++) {
            nodes.get(index).replaceDisk(disks.get(index));
        }
        nodes.forEach(SimulatedNode::startProcess);
    }
}
