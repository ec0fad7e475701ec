package io.twinsite.simulation.fault;

import io.twinsite.model.Site;
import io.twinsite.shard.peer.NodeId;
import io.twinsite.simulation.cluster.NodeDisks;
import io.twinsite.simulation.cluster.SimulatedCluster;
import io.twinsite.simulation.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Copies of all nodes' disks, each set taken at one instant. */
final class Backups {
    private final SimulatedCluster cluster;
    private final List<Map<NodeId, NodeDisks>> backups = new ArrayList<>();
    private final Map<Site, Integer> firstUsableIndexes = new TreeMap<>();

    private final Map<NodeId, ForkedDisks> forkedDisksByNode = new TreeMap<>();

    /** The indexes of the backups whose state each node has left by returning to an older one or to empty disks. */
    private final Map<NodeId, BitSet> abandonedIndexesByNode = new TreeMap<>();

    private record ForkedDisks(NodeDisks disks, long diskId) {}

    Backups(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    void takeBackup() {
        var disksByNode = new TreeMap<NodeId, NodeDisks>();
        cluster.getNodes().forEach(node -> disksByNode.put(node.getId(), copyDisks(node.getDisks())));
        backups.add(disksByNode);
    }

    /** Stops {@code node} and gives it an earlier copy of its disks. */
    void restoreNode(SimulatedNode node) {
        int firstIndex = firstUsableIndexes.getOrDefault(node.getId().site(), 0);
        int index = cluster.getScheduler()
                .pickElement(IntStream.range(firstIndex, backups.size()).boxed().toList());
        BitSet abandonedIndexes = abandonedIndexesByNode.computeIfAbsent(node.getId(), _ -> new BitSet());
        if (abandonedIndexes.get(index)) {
            node.recordAbandonedCopy();
        }
        abandonedIndexes.set(index + 1, backups.size());
        restoreDisks(node, backups.get(index));
    }

    /** Stops {@code node} and gives it empty disks, which are older than every copy. */
    void wipeNode(SimulatedNode node) {
        abandonedIndexesByNode.computeIfAbsent(node.getId(), _ -> new BitSet()).set(0, backups.size());
        node.replaceDisks(NodeDisks.createEmpty(cluster.getSettings()));
    }

    /** Stops the nodes of {@code site} and gives them their disks from any one backup. */
    void restoreSite(Site site) {
        restoreSite(site, cluster.getScheduler().pickElement(backups));
    }

    private void restoreSite(Site site, Map<NodeId, NodeDisks> disksByNode) {
        for (SimulatedNode node : cluster.getNodes(site)) {
            forkedDisksByNode.put(node.getId(), new ForkedDisks(copyDisks(node.getDisks()), node.getDiskId()));
            restoreDisks(node, disksByNode);
        }
        // A disk from before the restore returns only through attachForkedDisks, of which the checkers know.
        firstUsableIndexes.put(site, backups.size());
        takeBackup();
    }

    boolean hasForkedDisks(SimulatedNode node) {
        return forkedDisksByNode.containsKey(node.getId());
    }

    /** Stops {@code node} and gives it the disks that it had just before the latest restore of its site. */
    void attachForkedDisks(SimulatedNode node) {
        ForkedDisks forked = Objects.requireNonNull(forkedDisksByNode.remove(node.getId()));
        node.attachForkedDisks(forked.disks(), forked.diskId());
    }

    void restoreLatestBackup(Site site) {
        restoreSite(site, backups.getLast());
    }

    void wipeSite(Site site) {
        cluster.getNodes(site).forEach(node -> node.replaceDisks(NodeDisks.createEmpty(cluster.getSettings())));
    }

    private void restoreDisks(SimulatedNode node, Map<NodeId, NodeDisks> disksByNode) {
        node.replaceDisks(copyDisks(Objects.requireNonNull(disksByNode.get(node.getId()))));
    }

    private NodeDisks copyDisks(NodeDisks disks) {
        return disks.copyDurableState(cluster.getScheduler().getRandom());
    }
}
