package io.twinsite.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** Node 1 leads the only group at the start of each test. */
class ProposalOutcomeTest {
    private static final int STALLED_SYNC_MILLIS = 1_000_000;
    private static final int ENTRY_CACHE_BYTES = 50_000;

    private final SimulatedCluster cluster =
            SimulatedCluster.startConverged(5, new RaftSettings(1, 500, 4 << 20, ENTRY_CACHE_BYTES, 256, 1));
    private final SimulatedNode firstLeader = cluster.getNode(1);

    @Test
    void reportsEntryThatSuccessorCommits() {
        cluster.network.cutLink(2, 1);
        cluster.network.cutLink(3, 1);
        var outcome = proposeAndWatch();
        waitForSuccessor();
        assertThat(outcome.get()).isEqualTo(ProposalOutcome.PENDING);

        healAndConverge();

        assertThat(outcome.get()).isEqualTo(ProposalOutcome.COMMITTED);
    }

    @Test
    void reportsDiscardedEntriesAtAndBeyondEndOfSuccessorsLog() {
        cluster.network.isolateNode(1);
        var outcomes = List.of(proposeAndWatch(), proposeAndWatch(), proposeAndWatch());
        waitForSuccessor();

        healAndConverge();

        assertThat(outcomes).extracting(Supplier::get).containsOnly(ProposalOutcome.DISCARDED);
    }

    @Test
    void doesNotTakeLocalTruncationAsProof() {
        cluster.waitUntil(() -> cluster.advanceMembership(0, Membership.ofVoters(List.of(1, 2, 3, 4, 5), 1)));
        cluster.waitUntilConverged();
        connectOnly(1, List.of(2));
        var outcome = proposeAndWatch();
        long proposalTerm = cluster.getStatus(1, 0).term();
        cluster.loop.advanceTime(20);

        cluster.network.dropFilter = message -> message instanceof Message.Append;
        connectOnly(3, List.of(4, 5));
        cluster.waitUntil(() -> cluster.getStatus(3, 0).role() == GroupStatus.Role.LEADER);
        connectOnly(3, List.of(1));
        cluster.network.dropFilter = _ -> false;
        cluster.waitUntil(() -> cluster.getStatus(1, 0).lastTerm() > proposalTerm);
        assertThat(outcome.get()).isEqualTo(ProposalOutcome.PENDING);

        connectOnly(2, List.of(4, 5));
        cluster.waitUntil(() -> cluster.findLeaderId(0) == 2);
        healAndConverge();
        assertThat(outcome.get()).isEqualTo(ProposalOutcome.COMMITTED);
    }

    @Test
    void reportsUnknownOutcomeAfterSnapshot() {
        cluster.network.isolateNode(1);
        var outcome = proposeAndWatch();
        waitForSuccessor();
        cluster.commitValues(0, 10);
        cluster.nodes.forEach(SimulatedNode::flushEngine);
        cluster.nodes.forEach(node -> node.compactLogs(LogRetention.NONE));

        healAndConverge();

        assertThat(outcome.get()).isEqualTo(ProposalOutcome.UNKNOWN);
    }

    @Test
    void leaderAppliesBeforeItsSyncAndEntrySurvivesPowerLossWithOneOldDisk() {
        var oldDisk = cluster.getNode(2).copyDisk();
        setLeaderSyncMillis(STALLED_SYNC_MILLIS);
        long value = cluster.tryProposeValue(0);
        cluster.loop.advanceTime(20);
        assertThat(cluster.getValues(1, 0)).contains(value);

        firstLeader.flushEngine();
        var diskWithEngineAheadOfLog = firstLeader.copyDiskWithoutUnsyncedWrites();
        cluster.nodes.forEach(SimulatedNode::crashProcess);
        firstLeader.replaceDisk(diskWithEngineAheadOfLog);
        cluster.getNode(2).replaceDisk(oldDisk);
        setLeaderSyncMillis(1);
        cluster.nodes.forEach(SimulatedNode::startProcess);
        assertThat(cluster.getStatus(1, 0).appliedIndex())
                .isGreaterThan(cluster.getStatus(1, 0).lastIndex());
        cluster.waitUntilConverged();

        assertThat(SimulatedCluster.INITIAL_VOTERS)
                .allMatch(nodeId -> cluster.getValues(nodeId, 0).contains(value));
    }

    @Test
    void leaderDoesNotCountItsUnsyncedCopy() {
        setLeaderSyncMillis(STALLED_SYNC_MILLIS);
        cluster.network.isolateNode(3);

        long value = cluster.tryProposeValue(0);
        cluster.loop.advanceTime(400);

        assertThat(cluster.getValues(1, 0)).doesNotContain(value);
    }

    @Test
    void leaderWaitsForItsSyncOnceUnsyncedEntriesFillCache() {
        setLeaderSyncMillis(STALLED_SYNC_MILLIS);

        firstLeader.scheduleTurn(0, () -> {});
        long value = firstLeader.stateMachines.get(0).proposeValue(ENTRY_CACHE_BYTES);
        cluster.loop.advanceTime(400);

        assertThat(cluster.getValues(2, 0)).contains(value);
        assertThat(cluster.getValues(1, 0)).doesNotContain(value);
    }

    private Supplier<ProposalOutcome> proposeAndWatch() {
        cluster.tryProposeValue(0);
        return firstLeader.stateMachines.get(0).watchLastProposal();
    }

    /** Cuts every link except those between {@code nodeId} and {@code peerIds}. */
    private void connectOnly(int nodeId, List<Integer> peerIds) {
        cluster.network.healLinks();
        for (var sender : cluster.nodes) {
            for (var receiver : cluster.nodes) {
                List<Integer> ends = List.of(sender.nodeId, receiver.nodeId);
                if (!ends.contains(nodeId) || ends.stream().noneMatch(peerIds::contains)) {
                    cluster.network.cutLink(sender.nodeId, receiver.nodeId);
                }
            }
        }
    }

    private void waitForSuccessor() {
        cluster.waitUntil(() -> cluster.findLeaderId(0) > 1);
    }

    private void healAndConverge() {
        cluster.network.healLinks();
        cluster.waitUntilConverged();
    }

    private void setLeaderSyncMillis(int syncMillis) {
        firstLeader.minSyncMillis = syncMillis;
        firstLeader.maxSyncMillis = syncMillis;
    }
}
