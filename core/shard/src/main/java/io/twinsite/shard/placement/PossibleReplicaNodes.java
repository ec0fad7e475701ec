package io.twinsite.shard.placement;

import io.twinsite.model.NodeClock;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Tells a node's empty Raft groups which members of the site may hold them, so that a partition that has moved gets no
 * second history on its initial members. The host collects reports only while a group asks. Thread-safe.
 */
public final class PossibleReplicaNodes {
    private static final long REPORT_EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(3);

    private record Reports(List<Integer> members, @Nullable SiteReplicas replicas, long receivedNanos) {}

    private final NodeClock clock;
    private final AtomicBoolean isRequested = new AtomicBoolean();
    private volatile Reports latestReports;

    /** {@code members} are the node numbers of the site, as far as this node knows them. */
    public PossibleReplicaNodes(NodeClock clock, List<Integer> members) {
        this.clock = clock;
        this.latestReports = new Reports(members, null, 0);
    }

    /**
     * Returns the members that hold data of {@code partition}, or have not recently reported that they hold none. The
     * local node is among them while the host collects no reports.
     */
    public List<Integer> findNodes(int partition) {
        isRequested.set(true);
        Reports reports = latestReports;
        SiteReplicas replicas = reports.replicas();
        if (replicas == null || clock.getMonotonicNanos() - reports.receivedNanos() > REPORT_EXPIRY_NANOS) {
            return reports.members();
        }
        return reports.members().stream()
                .filter(node -> !replicas.getReportingNodes().contains(node)
                        || replicas.getReplicas(partition).stream()
                                .anyMatch(replica -> replica.node() == node
                                        && replica.status().hasData()))
                .toList();
    }

    /** Returns whether {@link #findNodes} was called since the previous call, so that new reports are needed. */
    public boolean pollRequest() {
        return isRequested.getAndSet(false);
    }

    public void recordReports(List<Integer> members, SiteReplicas replicas) {
        latestReports = new Reports(members, replicas, clock.getMonotonicNanos());
    }
}
