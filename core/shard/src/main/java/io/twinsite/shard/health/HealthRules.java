package io.twinsite.shard.health;

import io.twinsite.shard.peer.NodeId;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/**
 * Compares a node with the peers of its site. A reason needs a majority of {@code replies} to be better off, so a
 * condition that most nodes share is none.
 *
 * @param replies the recent replies of the site's other nodes
 * @param confirmations for each of a few peers, those of {@code unreachableNodes} that it reaches
 */
record HealthRules(
        NodeId self,
        Latencies latencies,
        List<NodeId> unreachableNodes,
        List<HealthProbe> replies,
        List<List<NodeId>> confirmations) {
    static final int MIN_CUT_PEER_COUNT = 2;
    /** A leader does not wait for its own sync, so a smaller difference costs clients less than a handover. */
    static final long SYNC_MARGIN_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private static final long DELAY_MARGIN_NANOS = TimeUnit.MILLISECONDS.toNanos(25);
    private static final int OUTLIER_FACTOR = 4;

    Optional<String> findPauses(boolean isActive) {
        return findOutlier(
                "its process is often paused",
                latencies.pauseNanos(),
                Latencies::pauseNanos,
                DELAY_MARGIN_NANOS,
                isActive);
    }

    // A pause of this node lengthens its syncs and round trips, and a pause of a peer its round trips.
    Optional<String> findSlowDisk(boolean isActive) {
        return findOutlier(
                "its syncs are slow",
                latencies.syncNanos(),
                peer -> Math.max(peer.syncNanos(), latencies.pauseNanos()),
                SYNC_MARGIN_NANOS,
                isActive);
    }

    Optional<String> findSlowNetwork(boolean isActive) {
        return findOutlier(
                "its round trips are slow",
                latencies.roundTripNanos(),
                peer -> Math.max(peer.roundTripNanos(), Math.max(peer.pauseNanos(), latencies.pauseNanos())),
                DELAY_MARGIN_NANOS,
                isActive);
    }

    /** One broken path within a site delays no commit, and does not show which of its ends is at fault. */
    Optional<String> findCutFromPeers() {
        return findCut(node -> node.site() == self.site(), MIN_CUT_PEER_COUNT);
    }

    /** One broken path between the sites stops the streams between the leaders at its ends. */
    Optional<String> findCutFromOtherSite() {
        return findCut(node -> node.site() != self.site(), 1);
    }

    /** While the reason {@code isActive}, half the factor and half the margin keep it so. */
    private Optional<String> findOutlier(
            String condition,
            long ownNanos,
            ToLongFunction<Latencies> expectation,
            long marginNanos,
            boolean isActive) {
        if (replies.isEmpty() || ownNanos <= marginNanos / 2) {
            return Optional.empty();
        }
        long expectedNanos = replies.stream()
                .map(HealthProbe::latencies)
                .mapToLong(expectation)
                .sorted()
                .toArray()[replies.size() / 2];
        int divisor = isActive ? 2 : 1;
        return ownNanos > Math.max(expectedNanos * OUTLIER_FACTOR / divisor, expectedNanos + marginNanos / divisor)
                ? Optional.of("%s: latency_ms=%d, peer_latency_ms=%d"
                        .formatted(
                                condition,
                                TimeUnit.NANOSECONDS.toMillis(ownNanos),
                                TimeUnit.NANOSECONDS.toMillis(expectedNanos)))
                : Optional.empty();
    }

    private boolean isReachedByPeers(NodeId node) {
        return 2 * confirmations.stream().filter(nodes -> nodes.contains(node)).count() > confirmations.size();
    }

    private Optional<String> findCut(Predicate<NodeId> isCounted, int minNodeCount) {
        List<NodeId> nodes = unreachableNodes.stream()
                .filter(isCounted)
                .filter(this::isReachedByPeers)
                .toList();
        return nodes.size() >= minNodeCount
                ? Optional.of("it cannot reach nodes that its peers reach: node_count=%d, first_node=%s"
                        .formatted(nodes.size(), nodes.getFirst()))
                : Optional.empty();
    }
}
