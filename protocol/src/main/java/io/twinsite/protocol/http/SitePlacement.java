package io.twinsite.protocol.http;

import java.util.List;
import java.util.Optional;

/**
 * The nodes of one site and what they hold.
 *
 * @param changingCount the partitions whose replicas or preferred leader are being changed now
 * @param nodesWithoutSpace the nodes that get no more replicas, because their disks would become full
 * @param nodesWithPendingSalvage the nodes, running or not, whose removal must wait until their salvage files are reinserted
 * @param nodesWithQueuedWrites the leaving nodes whose removal waits until they have answered their clients' writes
 * @param unreadableSalvageFiles the pending salvage files that cannot be reinserted, as NODE:PATH
 */
public record SitePlacement(
        String site,
        int partitionCount,
        int changingCount,
        int leaderlessCount,
        List<NodePlacement> nodes,
        List<String> nodesWithoutSpace,
        List<String> nodesWithPendingSalvage,
        List<String> nodesWithQueuedWrites,
        List<String> unreadableSalvageFiles) {
    /** One present or former node. */
    public record NodePlacement(
            String name, String rack, MemberState state, boolean reachable, int replicaCount, int leaderCount) {}

    public Optional<NodePlacement> findNode(String name) {
        return nodes.stream().filter(node -> node.name().equals(name)).findFirst();
    }
}
