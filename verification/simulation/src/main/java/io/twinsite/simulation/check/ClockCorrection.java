package io.twinsite.simulation.check;

import io.twinsite.model.Document;
import io.twinsite.model.Site;
import io.twinsite.partition.api.Response;
import io.twinsite.simulation.cluster.GroupId;
import io.twinsite.simulation.cluster.Replica;
import io.twinsite.simulation.cluster.SimulatedCluster;
import io.twinsite.simulation.cluster.SimulatedWallClock;
import io.twinsite.simulation.workload.Operation;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Rule 8: a wrong clock does not outlive its correction. Once all clocks are right, a write is dated at the true time
 * unless its document's version is later, so it beats every older write to a key that was not written meanwhile. No
 * tombstone is purged before both sites' clocks have passed its retention.
 */
final class ClockCorrection implements Invariant {
    /** The time without faults in which every node hears from all the others. */
    private static final Duration SETTLING_DURATION = Duration.ofMillis(2500);

    /** Covers coarse wall clocks, and the timestamps that a lock's holder reserves for its losers. */
    private static final long TOLERANCE_NANOS = Duration.ofMillis(300).toNanos();

    private final SimulatedCluster cluster;
    private final CommitHistory history;
    private final Set<GroupId> startedGroups = new HashSet<>();
    private long lastNodeFaultNanos;

    /** A partition that has never had the right time cannot detect that both sites' clocks are ahead. */
    private long initialOffsetNanos;

    ClockCorrection(SimulatedCluster cluster, CommitHistory history) {
        this.cluster = cluster;
        this.history = history;
    }

    @Override
    public void onEntriesApplied(Replica replica) {
        if (!startedGroups.contains(replica.group()) && replica.partition().isLeader()) {
            startedGroups.add(replica.group());
            initialOffsetNanos = getMaxCommonOffsetNanos();
        }
    }

    @Override
    public void onTimeElapsed(long elapsedNanos) {
        long nowNanos = cluster.getScheduler().getNowNanos();
        for (var node : cluster.getNodes()) {
            var process = node.getProcess();
            long faultNanos = process == null || process.isPaused()
                    ? nowNanos
                    : Math.max(process.getStartNanos(), node.getWallClock().getLastErrorNanos());
            lastNodeFaultNanos = Math.max(lastNodeFaultNanos, faultNanos);
        }
    }

    @Override
    public void onOperationCompleted(Operation operation) {
        if (!(operation.response() instanceof Response.Written written) || !isSettledAt(operation.startNanos())) {
            return;
        }
        var document = history.getDocument(operation.site(), operation.getKey());
        int index = document.findWriteIndex(written.version());
        if (index < 1 || document.getStates().get(index).cas() != written.cas()) {
            // An import answers with an earlier write's version.
            return;
        }
        long boundNanos = cluster.getSettings().store().clockSkewBound().toNanos();
        var previous = document.getStates().get(index - 1);
        long minTimestamp = SimulatedWallClock.toTrueWallNanos(operation.startNanos());
        long maxTimestamp = Math.max(
                SimulatedWallClock.toTrueWallNanos(operation.endNanos())
                        + boundNanos
                        + (previous.isDeleted() ? initialOffsetNanos : 0),
                previous.version().timestamp());
        long timestamp = written.version().timestamp();
        Violation.checkThat(
                timestamp >= minTimestamp - TOLERANCE_NANOS && timestamp <= maxTimestamp + TOLERANCE_NANOS,
                "rule 8: a wrong clock dated a write after its correction",
                operation,
                Duration.ofNanos(timestamp - minTimestamp));
        cluster.getScheduler().addCoverage("clock.checked_writes", 1);
    }

    @Override
    public void onQuiescence() {
        if (!history.areBothSitesIntact()) {
            return;
        }
        long cutoffNanos =
                SimulatedWallClock.toTrueWallNanos(cluster.getScheduler().getNowNanos())
                        + getMaxCommonOffsetNanos()
                        - cluster.getSettings().store().tombstoneRetention().toNanos();
        for (var id : history.listDocumentIds()) {
            var state = history.getDocument(id.site(), id.key()).getStates().getLast();
            if (state.isDeleted() && state.version().timestamp() > cutoffNanos) {
                var leader = cluster.findLeader(cluster.getGroup(id.site(), id.key()))
                        .orElseThrow();
                Violation.checkThat(
                        leader.listDocuments().stream().map(Document::key).anyMatch(id.key()::equals),
                        "rule 8: a tombstone was purged before both sites' clocks passed its retention",
                        id,
                        state);
            }
        }
    }

    private boolean isSettledAt(long timeNanos) {
        onTimeElapsed(0);
        long lastFaultNanos = Math.max(lastNodeFaultNanos, cluster.getNetwork().getLastFaultNanos());
        return history.areBothSitesIntact() && timeNanos - lastFaultNanos >= SETTLING_DURATION.toNanos();
    }

    /** Returns the largest offset that a clock has had at each of the two sites. */
    private long getMaxCommonOffsetNanos() {
        return Stream.of(Site.values())
                .mapToLong(site -> cluster.getNodes(site).stream()
                        .mapToLong(node -> node.getWallClock().getMaxOffsetNanos())
                        .max()
                        .orElseThrow())
                .min()
                .orElseThrow();
    }
}
