package io.twinsite.shard.routing;

import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * Derives {@link LeaderDirectory#getAvailableNodes} from the announcements of the local site's nodes
 * (journal/bugs/sdk-lost-site.md).
 */
final class AvailabilityDetector {
    /** Tolerates one lost announcement. */
    private static final long SILENCE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final LeaderDirectory directory;
    private final Map<Integer, Long> contactNanosByNode = new TreeMap<>();
    private boolean hasUnpublishedChange;
    private OptionalLong unpublishedSilenceNanos = OptionalLong.empty();

    AvailabilityDetector(LeaderDirectory directory) {
        this.directory = directory;
    }

    void recordAnnouncement(int nodeNumber, boolean acceptsClients, long nowNanos) {
        contactNanosByNode.put(nodeNumber, nowNanos);
        hasUnpublishedChange |= directory.setNodeAvailable(nodeNumber, acceptsClients);
    }

    /** An isolated node changes nothing: its clients need the other nodes, and must prefer their maps. */
    void tick(Set<Integer> siteNodes, boolean isLeader, long nowNanos) {
        contactNanosByNode.values().removeIf(contactNanos -> nowNanos - contactNanos > SILENCE_TIMEOUT_NANOS);
        if (!isLeader && 2 * contactNanosByNode.size() <= siteNodes.size()) {
            return;
        }
        for (int nodeNumber : directory.getAvailableNodes()) {
            if (!contactNanosByNode.containsKey(nodeNumber)
                    && directory.setNodeAvailable(nodeNumber, false)
                    && isLeader
                    && siteNodes.contains(nodeNumber)) {
                unpublishedSilenceNanos = OptionalLong.of(nowNanos);
            }
        }
        // Peers fall silent one by one at an isolated node, which may still lead then.
        if (unpublishedSilenceNanos.isPresent()) {
            long contactCount = countContactsAfter(unpublishedSilenceNanos.getAsLong());
            // Half of the members suffice for a leader, because no larger side exists whose map it could outrank.
            if (2 * contactCount > siteNodes.size() || (isLeader && 2 * contactCount == siteNodes.size())) {
                unpublishedSilenceNanos = OptionalLong.empty();
                hasUnpublishedChange = true;
            }
        }
        if (hasUnpublishedChange) {
            hasUnpublishedChange = false;
            directory.requestEpoch();
        }
    }

    private long countContactsAfter(long timeNanos) {
        return contactNanosByNode.values().stream()
                .filter(contactNanos -> contactNanos > timeNanos)
                .count();
    }
}
