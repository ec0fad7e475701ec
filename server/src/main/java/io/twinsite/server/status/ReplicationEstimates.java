package io.twinsite.server.status;

import io.twinsite.protocol.http.ReplicationSummary;
import io.twinsite.protocol.http.ReplicationSummary.LinkState;
import io.twinsite.replicator.api.ReplicatorStatus.LinkStatus;
import io.twinsite.replicator.api.ReplicatorStatus.Outbound;
import io.twinsite.replicator.api.ReplicatorStatus.StreamState;
import io.twinsite.replicator.api.ReplicatorStatus.StreamStatus;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Summarizes a site's outbound streams, and extrapolates their backlog at the current rates. */
final class ReplicationEstimates {
    // Below this lag the backlog is the writes in flight, and its growth is noise.
    private static final long MIN_GROWING_LAG_MILLIS = 2000;

    private ReplicationEstimates() {}

    static ReplicationSummary summarizeReplication(SiteReport site) {
        List<NodeReport> nodes = site.getNodeReports();
        List<StreamStatus> backlogs = site.getBacklogs();
        List<Outbound> senders =
                nodes.stream().flatMap(NodeReport::streamSenders).toList();
        return new ReplicationSummary(
                getLinkState(site),
                site.isComplete(),
                backlogs.stream().mapToLong(StreamStatus::lagMillis).max().orElse(0),
                backlogs.stream().mapToLong(StreamStatus::backlogCount).sum(),
                backlogs.stream().mapToLong(StreamStatus::backlogBytes).sum(),
                senders.stream().mapToDouble(Outbound::appendedPerSecond).sum(),
                senders.stream().mapToDouble(Outbound::drainedPerSecond).sum(),
                Math.rint(nodes.stream()
                        .mapToDouble(node -> node.rates().linkBytesPerSecond())
                        .sum()),
                senders.stream().mapToLong(Outbound::limitBytesPerSecond).max().orElse(0) * Byte.SIZE,
                computeSiteSkewMillis(nodes).orElse(null),
                !site.isComplete()
                        ? null
                        : roundFiniteSeconds(nodes.stream()
                                .mapToDouble(ReplicationEstimates::estimateDrainSeconds)
                                .max()
                                .orElse(Double.POSITIVE_INFINITY)),
                roundFiniteSeconds(nodes.stream()
                        .mapToDouble(ReplicationEstimates::estimateBudgetSeconds)
                        .min()
                        .orElse(Double.POSITIVE_INFINITY)));
    }

    /** Returns the median skew of the links in use, which one node's wrong clock does not move. */
    static Optional<Long> computeSiteSkewMillis(List<NodeReport> nodes) {
        long[] skews = nodes.stream()
                .flatMap(NodeReport::streamLinks)
                .filter(link -> link.inUse() && link.roundTripMicros() > 0)
                .mapToLong(LinkStatus::clockSkewMillis)
                .sorted()
                .toArray();
        return skews.length == 0 ? Optional.empty() : Optional.of(skews[skews.length / 2]);
    }

    private static LinkState getLinkState(SiteReport site) {
        Set<StreamState> states =
                site.getBacklogs().stream().map(StreamStatus::state).collect(Collectors.toSet());
        if (site.getLedPartitions().isEmpty()) {
            return LinkState.UNKNOWN;
        }
        if (states.contains(StreamState.PAUSED)) {
            return LinkState.PAUSED;
        }
        if (states.contains(StreamState.LINK_STALLED) || states.contains(StreamState.NO_REMOTE_LEADER)) {
            return LinkState.STALLED;
        }
        boolean isThrottled = site.getNodeReports().stream()
                .flatMap(NodeReport::streamSenders)
                .anyMatch(Outbound::throttled);
        return isThrottled ? LinkState.THROTTLED : LinkState.CONNECTED;
    }

    private static double estimateDrainSeconds(NodeReport node) {
        if (node.streamBacklogs()
                .anyMatch(stream -> stream.backlogCount() > 0
                        && stream.state() != StreamState.STREAMING
                        && stream.state() != StreamState.HANDSHAKING)) {
            return Double.POSITIVE_INFINITY;
        }
        if (!isLagging(node)) {
            return 0;
        }
        double drainRate = -node.rates().backlogGrowthBytesPerSecond();
        return drainRate > 0 ? node.sumBacklogBytes() / drainRate : Double.POSITIVE_INFINITY;
    }

    private static double estimateBudgetSeconds(NodeReport node) {
        long remainingBytes = node.resources().backlogBudgetBytes() - node.sumBudgetUsedBytes();
        if (remainingBytes <= 0) {
            return 0;
        }
        double growthRate = node.rates().budgetGrowthBytesPerSecond();
        return isLagging(node) && growthRate > 0 ? remainingBytes / growthRate : Double.POSITIVE_INFINITY;
    }

    private static boolean isLagging(NodeReport node) {
        return node.streamBacklogs().anyMatch(stream -> stream.lagMillis() >= MIN_GROWING_LAG_MILLIS);
    }

    private static @Nullable Long roundFiniteSeconds(double seconds) {
        return Double.isFinite(seconds) ? (long) Math.ceil(seconds) : null;
    }
}
