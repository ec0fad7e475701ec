package io.twinsite.protocol.http;

import java.util.List;
import java.util.Objects;
import java.util.Optional;

/**
 * The nodes of one site and what they hold.
 *
 * @param changingCount the partitions whose replicas or preferred leader are being changed now
 * @param nodesWithoutSpace the nodes that get no more replicas, because their disks would become full
 */
public record SitePlacement(
        String site,
        int partitionCount,
        int changingCount,
        int leaderlessCount,
        List<NodePlacement> nodes,
        List<String> nodesWithoutSpace) {
    public SitePlacement {
        // A response from release 0.2.0 or earlier lacks this component.
        nodesWithoutSpace = Objects.requireNonNullElse(nodesWithoutSpace, List.of());
    }

    /** One present or former node. */
    public record NodePlacement(
            String name, String rack, MemberState state, boolean reachable, int replicaCount, int leaderCount) {}

    public Optional<NodePlacement> findNode(String name) {
        return nodes.stream().filter(node -> node.name().equals(name)).findFirst();
    }
}
