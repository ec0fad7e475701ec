package io.twinsite.simulation.check;

import io.twinsite.model.Document;
import io.twinsite.model.Site;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import io.twinsite.simulation.cluster.GroupId;
import io.twinsite.simulation.cluster.Replica;
import io.twinsite.simulation.cluster.SimulatedCluster;
import io.twinsite.simulation.cluster.SimulatedWallClock;
import io.twinsite.simulation.workload.Operation;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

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

    /** The most by which a new key is dated beyond a purged tombstone that is in the future. */
    private static final Duration MAX_PURGE_FLOOR_EXCESS = Duration.ofSeconds(32);

    private final SimulatedCluster cluster;
    private final CommitHistory history;

    /** The largest offset that a clock had at each of the two sites before the group's first leader. */
    private final Map<GroupId, Long> initialOffsetsByGroup = new HashMap<>();

    private long lastNodeFaultNanos;

    ClockCorrection(SimulatedCluster cluster, CommitHistory history) {
        this.cluster = cluster;
        this.history = history;
    }

    @Override
    public void onEntriesApplied(Replica replica) {
        if (replica.partition().isLeader()) {
            initialOffsetsByGroup.computeIfAbsent(replica.group(), _ -> getMaxCommonOffsetNanos());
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
        if (operation.request() instanceof Request.Write write
                && write.condition().isMigrated()) {
            // No clock dates it (rule 13), and Linearizability checks its timestamp.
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
        long maxClockNanos = SimulatedWallClock.toTrueWallNanos(operation.endNanos()) + boundNanos;
        long maxTimestamp = Math.max(maxClockNanos, previous.version().timestamp());
        long timestamp = written.version().timestamp();
        if (timestamp > maxTimestamp + TOLERANCE_NANOS
                && followsFirstBootTombstone(operation, previous, timestamp, maxClockNanos)) {
            cluster.getScheduler().addCoverage("known_issue.future_purge_floor", 1);
            return;
        }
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

    /**
     * Matches a known issue. A group whose first leader found both sites' clocks ahead can purge a tombstone that it
     * received before its time has come. Both sites then date the partition's new keys just beyond that tombstone,
     * and so they do a document that is already dated there.
     */
    private boolean followsFirstBootTombstone(
            Operation operation, DocumentHistory.State previous, long timestamp, long maxClockNanos) {
        int partition = cluster.getGroup(operation.site(), operation.getKey()).partition();
        return history.listDocumentIds().stream()
                .filter(id -> cluster.getGroup(id.site(), id.key()).partition() == partition)
                .flatMap(id -> history.getDocument(id.site(), id.key()).getStates().stream())
                .filter(DocumentHistory.State::isDeleted)
                .map(DocumentHistory.State::version)
                .filter(tombstone -> tombstone.timestamp() > maxClockNanos
                        && tombstone.timestamp() - maxClockNanos
                                <= initialOffsetsByGroup.getOrDefault(
                                        new GroupId(tombstone.site().getPeer(), partition), 0L))
                .filter(tombstone -> previous.isDeleted() || previous.version().timestamp() >= tombstone.timestamp())
                .anyMatch(tombstone -> timestamp > tombstone.timestamp()
                        && timestamp - tombstone.timestamp() <= MAX_PURGE_FLOOR_EXCESS.toNanos());
    }

    private boolean isSettledAt(long timeNanos) {
        onTimeElapsed(0);
        long lastFaultNanos = Math.max(lastNodeFaultNanos, cluster.getNetwork().getLastFaultNanos());
        return history.areBothSitesIntact() && timeNanos - lastFaultNanos >= SETTLING_DURATION.toNanos();
    }

    /** Returns the largest offset that a clock has had at each of the two sites. */
    private long getMaxCommonOffsetNanos() {
        return Math.min(getMaxOffsetNanos(Site.EAST), getMaxOffsetNanos(Site.WEST));
    }

    private long getMaxOffsetNanos(Site site) {
        return cluster.getNodes(site).stream()
                .mapToLong(node -> node.getWallClock().getMaxOffsetNanos())
                .max()
                .orElseThrow();
    }
}
