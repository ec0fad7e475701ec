package io.twinsite.server.upgrade;

import io.twinsite.model.ClusterVersion;
import io.twinsite.shard.peer.NodeId;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * One node's part in the negotiation.
 *
 * @param offeredVersion the highest cluster version to which the node agrees
 */
record VersionOffer(NodeId node, int activeVersion, int offeredVersion, List<NodeId> members) {
    /**
     * Returns the highest version that is active on any node or offered by all. "All" is the union of the nodes' member
     * lists, because a node with an empty disk may not yet know a member.
     */
    static int selectVersion(List<VersionOffer> offers) {
        Set<NodeId> nodes = offers.stream().map(VersionOffer::node).collect(Collectors.toSet());
        int activeVersion =
                offers.stream().mapToInt(VersionOffer::activeVersion).max().orElse(ClusterVersion.OLDEST);
        int agreedVersion = offers.stream()
                .mapToInt(offer -> nodes.containsAll(offer.members) ? offer.offeredVersion : ClusterVersion.OLDEST)
                .min()
                .orElse(ClusterVersion.OLDEST);
        return Math.min(ClusterVersion.LATEST, Math.max(activeVersion, agreedVersion));
    }
}
