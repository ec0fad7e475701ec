package io.twinsite.simulation.check;

import io.twinsite.model.Site;
import io.twinsite.partition.api.Request;
import io.twinsite.simulation.cluster.Disaster;
import io.twinsite.simulation.cluster.Replica;
import io.twinsite.simulation.cluster.SimulatedCluster;
import io.twinsite.simulation.workload.Operation;
import java.util.List;
import java.util.stream.Stream;

/** Passes every observation to all the checkers. */
public final class Invariants implements Invariant {
    private final CommitHistory history;
    private final RaftSafety raftSafety;
    private final Routing routing;
    private final RecoveryRecords recoveryRecords;
    private final RecoveredBranches branches;
    private final LockDeadline lockDeadline;
    private final SimulatedCluster cluster;
    private List<Invariant> invariants;

    public Invariants(SimulatedCluster cluster) {
        this.cluster = cluster;
        history = new CommitHistory(cluster);
        raftSafety = new RaftSafety(history);
        routing = new Routing(cluster, history);
        recoveryRecords = new RecoveryRecords(cluster, history);
        branches = new RecoveredBranches(cluster, history);
        lockDeadline = new LockDeadline(cluster, history);
        invariants = List.of(
                raftSafety,
                history,
                new Linearizability(cluster, history),
                new MonotonicVersions(history),
                new WriteOutcomes(cluster, history),
                new ExactlyOneVerdict(cluster, history),
                new LockExclusion(cluster.getScheduler(), history),
                lockDeadline,
                new ExpiryTimes(cluster, history),
                new Convergence(cluster, history),
                new ClockCorrection(cluster, history),
                new FeedCopies(cluster, history),
                new StreamCopies(cluster, history),
                new ConflictFeeds(cluster, history),
                new RecoveryReads(cluster.getScheduler(), history),
                recoveryRecords,
                branches,
                new SurvivingWrites(cluster, history, branches),
                routing);
    }

    /** Returns whether the leaders have been stable for long enough to check every node's routes. */
    public boolean isRoutingChecked() {
        return routing.isComplete();
    }

    /** Adds the checks of a run that has planned handovers and no failures. */
    public void checkPlannedHandovers() {
        invariants = Stream.concat(invariants.stream(), Stream.of(new PlannedHandovers(cluster)))
                .toList();
    }

    /** Limits the checks to what is still promised after {@code disaster}. */
    public void recordDisaster(Disaster disaster) {
        recoveryRecords.recordDisaster();
        raftSafety.recordDisaster(disaster);
        branches.recordDisaster(disaster);
        lockDeadline.recordDisaster(disaster);
        history.recordDisaster(disaster);
    }

    @Override
    public void onRequestSent(Site site, Request request) {
        invariants.forEach(invariant -> invariant.onRequestSent(site, request));
    }

    @Override
    public void onOperationCompleted(Operation operation) {
        invariants.forEach(invariant -> invariant.onOperationCompleted(operation));
    }

    @Override
    public void onEntriesApplied(Replica replica) {
        invariants.forEach(invariant -> invariant.onEntriesApplied(replica));
    }

    @Override
    public void onTimeElapsed(long elapsedNanos) {
        invariants.forEach(invariant -> invariant.onTimeElapsed(elapsedNanos));
    }

    @Override
    public void onQuiescence() {
        invariants.forEach(Invariant::onQuiescence);
    }
}
