package io.twinsite.simulation.check;

import io.twinsite.model.Site;
import io.twinsite.partition.api.Request;
import io.twinsite.simulation.cluster.Branch;
import io.twinsite.simulation.cluster.Disaster;
import io.twinsite.simulation.cluster.GroupId;
import io.twinsite.simulation.cluster.Replica;
import io.twinsite.simulation.cluster.SimulatedCluster;
import io.twinsite.simulation.workload.Operation;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Keeps the checks of one site on in a partition that has gone backward. Each branch gets its own checkers, which start
 * from the documents of its first leader, and receive the responses of its replicas.
 */
final class RecoveredBranches implements Invariant {
    private final SimulatedCluster cluster;
    private final CommitHistory firstCommits;
    private final Map<GroupId, BranchHistory> firstBranches = new LinkedHashMap<>();
    private final Map<Branch, Checkers> runningCheckers = new LinkedHashMap<>();
    private final List<Checkers> allCheckers = new ArrayList<>();

    /**
     * @param historyCheckers hold for a branch that is later abandoned, too
     * @param finalStateCheckers compare the history with the final leader
     */
    private record Checkers(
            BranchHistory history, List<Invariant> historyCheckers, List<Invariant> finalStateCheckers) {}

    RecoveredBranches(SimulatedCluster cluster, CommitHistory firstCommits) {
        this.cluster = cluster;
        this.firstCommits = firstCommits;
        cluster.getGroups().forEach(group -> firstBranches.put(group, new BranchHistory(group, firstCommits, 0)));
    }

    /** The branches from before a forced recovery continue until they hear of it. */
    void recordDisaster(Disaster disaster) {
        if (disaster.kind() != Disaster.Kind.PARTIAL) {
            runningCheckers.keySet().removeIf(branch -> disaster.groups().contains(branch.group()));
        }
    }

    /** Returns the branches of {@code group}, oldest first. */
    List<BranchHistory> listBranches(GroupId group) {
        var branches = new ArrayList<>(List.of(firstBranches.get(group)));
        allCheckers.stream()
                .map(Checkers::history)
                .filter(history -> history.getGroup().equals(group))
                .forEach(branches::add);
        return branches;
    }

    /** Returns whether the group's leader continues {@code history}. Requires a leader. */
    boolean isCurrent(BranchHistory history) {
        if (firstCommits.isIntact(history.getGroup())) {
            return true;
        }
        Checkers checkers = runningCheckers.get(
                cluster.findLeader(history.getGroup()).orElseThrow().getBranch());
        return checkers != null && checkers.history().equals(history);
    }

    @Override
    public void onEntriesApplied(Replica replica) {
        long nowNanos = cluster.getScheduler().getNowNanos();
        if (firstCommits.isIntact(replica.group())) {
            listBranches(replica.group()).getFirst().recordCopy(replica, nowNanos);
            return;
        }
        if (replica.hasDiscardedState()) {
            return;
        }
        if (!runningCheckers.containsKey(replica.getBranch()) && isLatestLeader(replica)) {
            CommitHistory.tryStartBranch(firstCommits, replica).ifPresent(commits -> startCheckers(replica, commits));
        }
        Checkers checkers = runningCheckers.get(replica.getBranch());
        if (checkers != null) {
            checkers.history().recordCopy(replica, nowNanos);
            checkers.historyCheckers().forEach(checker -> checker.onEntriesApplied(replica));
        }
    }

    @Override
    public void onRequestSent(Site site, Request request) {
        runningCheckers
                .values()
                .forEach(checkers ->
                        checkers.historyCheckers().forEach(checker -> checker.onRequestSent(site, request)));
    }

    @Override
    public void onOperationCompleted(Operation operation) {
        Checkers checkers = runningCheckers.get(operation.branch());
        if (checkers != null && operation.startNanos() > checkers.history().getStartNanos()) {
            cluster.getScheduler().addCoverage("recovery.checked_responses", 1);
            checkers.historyCheckers().forEach(checker -> checker.onOperationCompleted(operation));
            checkers.finalStateCheckers().forEach(checker -> checker.onOperationCompleted(operation));
        }
    }

    @Override
    public void onQuiescence() {
        for (Checkers checkers : allCheckers) {
            if (isCurrent(checkers.history())) {
                checkers.finalStateCheckers().forEach(Invariant::onQuiescence);
            } else {
                checkers.history().getCommits().abandonBranch();
            }
            checkers.historyCheckers().forEach(Invariant::onQuiescence);
        }
    }

    private boolean isLatestLeader(Replica replica) {
        return replica.partition().isLeader()
                && cluster.listReplicas(replica.group()).stream()
                        .filter(other -> other.getBranch().equals(replica.getBranch()) && !other.hasDiscardedState())
                        .allMatch(other -> other.partition().getAppliedIndex()
                                <= replica.partition().getAppliedIndex());
    }

    private void startCheckers(Replica leader, CommitHistory commits) {
        var checkers = new Checkers(
                new BranchHistory(
                        leader.group(), commits, cluster.getScheduler().getNowNanos()),
                List.of(
                        commits,
                        new Linearizability(cluster, commits),
                        new MonotonicVersions(commits),
                        new LockExclusion(cluster.getScheduler(), commits)),
                List.of(new WriteOutcomes(cluster, commits), new Convergence(cluster, commits)));
        runningCheckers.put(leader.getBranch(), checkers);
        allCheckers.add(checkers);
    }
}
