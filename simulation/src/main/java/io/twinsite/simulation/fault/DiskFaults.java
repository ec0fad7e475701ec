package io.twinsite.simulation.fault;

import io.twinsite.model.Site;
import io.twinsite.simulation.cluster.GroupId;
import io.twinsite.simulation.cluster.NodeDisks;
import io.twinsite.simulation.cluster.Replica;
import io.twinsite.simulation.cluster.SimulatedCluster;
import io.twinsite.simulation.cluster.SimulatedNode;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Faults of one node's disk. */
final class DiskFaults {
    private static final int MAX_OPERATIONS_BEFORE_ERROR = 40;

    private final SimulatedCluster cluster;
    private final Backups backups;
    /** By site, the nodes that most recently lost data. */
    private final Map<Site, List<SimulatedNode>> damagedNodes = new TreeMap<>();

    DiskFaults(SimulatedCluster cluster, Backups backups) {
        this.cluster = cluster;
        this.backups = backups;
    }

    List<Fault> listFaults() {
        return List.of(
                new Fault("empty_disk", node -> wipeNodes(List.of(node))),
                new Fault("old_disk", node -> loseData(List.of(node), backups::restoreNode)),
                new Fault("bit_flip", node -> loseData(List.of(node), SimulatedNode::flipLogBit)),
                new Fault("failed_fsync", DiskFaults::failSync),
                new Fault("io_error", this::failOperations),
                new Fault("full_disk", DiskFaults::fillDisk),
                new Fault("stalled_flush", DiskFaults::stallFlush));
    }

    /** Counts every node of {@code site} as damaged, because a restored backup may already include a lost disk. */
    void recordDisaster(Site site) {
        damagedNodes.put(site, cluster.getNodes(site));
    }

    Runnable wipeNodes(List<SimulatedNode> nodes) {
        return loseData(nodes, node -> node.replaceDisks(NodeDisks.createEmpty(cluster.getSettings())));
    }

    // An old disk beside another lost one is undetectable, so a fault waits until the previous one is repaired.
    private Runnable loseData(List<SimulatedNode> nodes, Consumer<SimulatedNode> damage) {
        Site site = nodes.getFirst().getId().site();
        if (damagedNodes.getOrDefault(site, List.of()).stream()
                .anyMatch(other -> !nodes.contains(other) && !isRecovered(other))) {
            return Fault.SKIPPED;
        }
        damagedNodes.put(site, nodes);
        nodes.forEach(SimulatedNode::cutPower);
        nodes.forEach(damage);
        return () -> nodes.forEach(SimulatedNode::startProcess);
    }

    private boolean isRecovered(SimulatedNode node) {
        return node.getProcess() != null
                && !node.getDisks().hasFlippedBit()
                && cluster.getGroups().stream()
                        .filter(group -> group.site() == node.getId().site())
                        .allMatch(group -> isRecovered(node, group));
    }

    // A wiped node opens a replica that was moved to it only when the leader contacts it.
    private boolean isRecovered(SimulatedNode node, GroupId group) {
        boolean mayBeMember = cluster.findLeader(group).stream()
                .allMatch(leader -> leader.getRaftStatus()
                        .membership()
                        .isMember(node.getId().number()));
        return cluster.listReplicas(group).stream()
                .filter(replica -> replica.node() == node)
                .findFirst()
                .map(this::isCaughtUp)
                .orElse(!mayBeMember);
    }

    private boolean isCaughtUp(Replica replica) {
        return !replica.getRaftStatus().isRecovering()
                && (replica.partition().isLeader()
                        || cluster.findLeader(replica.group()).stream()
                                .flatMap(leader -> leader.getRaftStatus().followers().stream())
                                .anyMatch(follower -> follower.nodeId()
                                                == replica.node().getId().number()
                                        && follower.isCaughtUp()));
    }

    private static Runnable failSync(SimulatedNode node) {
        node.prepareDiskFault().failNextSync();
        return Fault.NO_UNDO;
    }

    private Runnable failOperations(SimulatedNode node) {
        var disk = node.prepareDiskFault();
        disk.failAfterOperations(cluster.getScheduler().getRandom().nextInt(MAX_OPERATIONS_BEFORE_ERROR));
        return () -> disk.failAfterOperations(Long.MAX_VALUE);
    }

    private static Runnable fillDisk(SimulatedNode node) {
        var disk = node.prepareDiskFault();
        var engine = node.getDisks().engine();
        return ProcessFaults.toggleProcess(node, (process, isFull) -> {
            disk.setCapacityBytes(isFull ? disk.getUsedBytes() : Long.MAX_VALUE);
            engine.setFlushStalled(isFull);
            process.deliverToAllShards(shard -> shard.getStoreContext().setFreeDiskBytes(isFull ? 0 : Long.MAX_VALUE));
        });
    }

    private static Runnable stallFlush(SimulatedNode node) {
        var engine = node.getDisks().engine();
        engine.setFlushStalled(true);
        return () -> engine.setFlushStalled(false);
    }
}
