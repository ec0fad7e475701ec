package io.twinsite.simulation.fault;

import io.twinsite.model.Site;
import io.twinsite.recovery.ReplicaRecovery;
import io.twinsite.simulation.cluster.GroupId;
import io.twinsite.simulation.cluster.Replica;
import io.twinsite.simulation.cluster.SimulatedCluster;
import io.twinsite.simulation.cluster.SimulatedNode;
import io.twinsite.simulation.cluster.SimulatedVolume;
import io.twinsite.storage.PartitionStorage;
import io.twinsite.storage.keyvalue.KeySpace;
import io.twinsite.storage.memory.MemoryDisk;
import io.twinsite.storage.memory.MemoryEnvironment;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** Faults of one node's disk. */
final class DiskFaults {
    private static final int MAX_OPERATIONS_BEFORE_ERROR = 40;
    private static final int MAX_SEGMENT_FAULTS = 32;
    private static final int MAX_STORE_FAULTS = 4;
    private static final Duration MAX_SCRUB_INTERVAL = Duration.ofSeconds(10);
    private static final int THRESHOLD_MARGIN_BYTES = 4 << 10;

    private final SimulatedCluster cluster;
    private final Backups backups;
    /** By site, the nodes that most recently lost data. */
    private final Map<Site, List<SimulatedNode>> damagedNodes = new TreeMap<>();

    DiskFaults(SimulatedCluster cluster, Backups backups) {
        this.cluster = cluster;
        this.backups = backups;
        scheduleScrub();
    }

    List<Fault> listFaults() {
        return List.of(
                new Fault("empty_disk", node -> wipeNodes(List.of(node))),
                new Fault("old_disk", node -> loseData(List.of(node), backups::restoreNode)),
                new Fault("bit_flip", node -> loseData(List.of(node), SimulatedNode::flipLogBit)),
                new Fault("segment_bit_flips", node -> damageSegments(node, MemoryDisk::flipRandomBit)),
                new Fault("segment_read_errors", node -> damageSegments(node, MemoryDisk::failRandomSector)),
                new Fault("index_file_damage", node -> loseData(List.of(node), this::damageIndexFiles)),
                new Fault("rocksdb_damage", this::damageStore),
                new Fault("rocksdb_damage_at_start", node -> loseData(List.of(node), this::damageRandomPartitions)),
                new Fault(
                        "rocksdb_damage_on_all_nodes",
                        node -> damageAllStores(node.getId().site())),
                new Fault(
                        "rocksdb_damage_on_all_replicas",
                        node -> damageAllReplicas(node.getId().site())),
                new Fault("log_read_error", node -> loseData(List.of(node), SimulatedNode::failLogSector)),
                new Fault("log_file_damage", node -> loseData(List.of(node), this::damageLogFiles)),
                new Fault("failed_fsync", DiskFaults::failSync),
                new Fault("io_error", this::failOperations),
                new Fault("full_disk", node -> fillDisks(List.of(node))),
                new Fault(
                        "full_quorum",
                        node -> fillDisks(cluster.getNodes(node.getId().site()).stream()
                                .filter(other -> other != node)
                                .toList())),
                new Fault(
                        "full_site",
                        node -> fillDisks(cluster.getNodes(node.getId().site()))),
                new Fault("stalled_flush", node -> toggleEngine(node, MemoryEnvironment::setFlushStalled)),
                new Fault("slow_reads", node -> toggleEngine(node, MemoryEnvironment::setReadsSlow)));
    }

    /** Counts every node of {@code site} as damaged, because a restored backup may already include a lost disk. */
    void recordDisaster(Site site) {
        damagedNodes.put(site, cluster.getNodes(site));
    }

    Runnable wipeNodes(List<SimulatedNode> nodes) {
        return loseData(nodes, backups::wipeNode);
    }

    /** A fork is recognized by terms that derive from the wall time, so this fault requires correct clocks. */
    Runnable attachForkedDisks(SimulatedNode node) {
        boolean hadClockError = cluster.getNodes(node.getId().site()).stream()
                .anyMatch(other -> other.getWallClock().getLastErrorNanos() > 0);
        if (hadClockError || !backups.hasForkedDisks(node) || !tryRecordDamage(List.of(node))) {
            return Fault.SKIPPED;
        }
        backups.attachForkedDisks(node);
        return node::startProcess;
    }

    // An old disk beside another lost one is undetectable, so a fault waits until the previous one is repaired.
    private Runnable loseData(List<SimulatedNode> nodes, Consumer<SimulatedNode> damage) {
        if (!tryRecordDamage(nodes)) {
            return Fault.SKIPPED;
        }
        nodes.forEach(SimulatedNode::cutPower);
        for (SimulatedNode node : nodes) {
            long diskId = node.getDiskId();
            damage.accept(node);
            if (node.getDiskId() == diskId) {
                node.recordDamage();
            }
        }
        return () -> nodes.forEach(SimulatedNode::startProcess);
    }

    private boolean tryRecordDamage(List<SimulatedNode> nodes) {
        Site site = nodes.getFirst().getId().site();
        if (damagedNodes.getOrDefault(site, List.of()).stream()
                .anyMatch(other -> !nodes.contains(other) && !isRecovered(other))) {
            return false;
        }
        damagedNodes.put(site, nodes);
        return true;
    }

    private Runnable damageStore(SimulatedNode node) {
        if (!tryRecordDamage(List.of(node))) {
            return Fault.SKIPPED;
        }
        node.recordDamage();
        damageRandomPartitions(node);
        return Fault.NO_UNDO;
    }

    private void damageRandomPartitions(SimulatedNode node) {
        var random = cluster.getScheduler().getRandom();
        for (int count = random.nextInt(MAX_STORE_FAULTS); count >= 0; count--) {
            node.getDisks()
                    .engine()
                    .store()
                    .damageRandomValue(random.nextInt(cluster.getSettings().partitionCount()), random);
        }
    }

    // Each partition is damaged on one node.
    private Runnable damageAllStores(Site site) {
        List<SimulatedNode> nodes = cluster.getNodes(site);
        if (!nodes.stream().allMatch(this::isRecovered) || !tryRecordDamage(nodes)) {
            return Fault.SKIPPED;
        }
        nodes.forEach(SimulatedNode::recordDamage);
        for (int partition = 0; partition < cluster.getSettings().partitionCount(); partition++) {
            nodes.get(partition % nodes.size())
                    .getDisks()
                    .engine()
                    .store()
                    .damageRandomValue(partition, cluster.getScheduler().getRandom());
        }
        return Fault.NO_UNDO;
    }

    // Each node loses records of other tables, and counts as damaged even if it has none, so no snapshot can repair it.
    private Runnable damageAllReplicas(Site site) {
        List<SimulatedNode> nodes = cluster.getNodes(site);
        if (!nodes.stream().allMatch(this::isRecovered) || !tryRecordDamage(nodes)) {
            return Fault.SKIPPED;
        }
        nodes.forEach(SimulatedNode::recordDamage);
        for (int partition = 0; partition < cluster.getSettings().partitionCount(); partition++) {
            for (int index = 0; index < nodes.size(); index++) {
                var store = nodes.get(index).getDisks().engine().store();
                int residue = (index + partition) % nodes.size();
                store.damageRandomValue(
                        partition,
                        spaceId -> spaceId % nodes.size() == residue
                                && (spaceId < PartitionStorage.TABLE_COUNT || spaceId == KeySpace.MUTATIONS),
                        cluster.getScheduler().getRandom());
                store.getDamage().recordDamage(partition, "injected");
            }
        }
        return Fault.NO_UNDO;
    }

    private void scheduleScrub() {
        cluster.getScheduler().scheduleWithin(MAX_SCRUB_INTERVAL, () -> {
            cluster.getNodes().forEach(node -> node.getDisks().engine().store().scrubValues());
            scheduleScrub();
        });
    }

    private boolean isRecovered(SimulatedNode node) {
        return node.getProcess() != null
                && !node.getDisks().hasFlippedBit()
                && !node.getDisks().engine().store().hasDamagedValue()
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
                && replica.hasIntactDocuments()
                && ReplicaRecovery.of(replica.partition()).getRecords().getUnflushedCopyCount() == 0
                && (replica.partition().isLeader()
                        || cluster.findLeader(replica.group()).stream()
                                .flatMap(leader -> leader.getRaftStatus().followers().stream())
                                .anyMatch(follower -> follower.nodeId()
                                                == replica.node().getId().number()
                                        && follower.isCaughtUp()));
    }

    // Most of a segment is garbage, so it takes several faults to hit a live record.
    private Runnable damageSegments(SimulatedNode node, BiConsumer<MemoryDisk, RandomGenerator> damage) {
        return loseData(List.of(node), _ -> {
            var random = cluster.getScheduler().getRandom();
            for (int count = random.nextInt(MAX_SEGMENT_FAULTS); count >= 0; count--) {
                damage.accept(node.getDisks().engine().segmentDisk(), random);
            }
        });
    }

    // The log's files hold most documents, and the newest ones also the entries.
    private void damageLogFiles(SimulatedNode node) {
        var random = cluster.getScheduler().getRandom();
        for (int count = random.nextInt(MAX_SEGMENT_FAULTS); count >= 0; count--) {
            if (random.nextBoolean()) {
                node.flipLogBit();
            } else {
                node.failLogSector();
            }
        }
    }

    // The parity restores one fault. Several may lose an index, because each of these small files has only a copy.
    private void damageIndexFiles(SimulatedNode node) {
        var random = cluster.getScheduler().getRandom();
        MemoryDisk disk = node.getDisks().engine().indexDisk();
        for (int count = random.nextInt(MAX_STORE_FAULTS); count >= 0; count--) {
            if (random.nextBoolean()) {
                disk.flipRandomBit(random);
            } else {
                disk.failRandomSector(random);
            }
        }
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

    // Another program leaves each disk without a free byte, or just above one of its thresholds.
    private Runnable fillDisks(List<SimulatedNode> nodes) {
        long reserveBytes = SimulatedVolume.RESERVE.reserveBytes();
        var freeSizes = List.of(0L, reserveBytes / 2 + THRESHOLD_MARGIN_BYTES, reserveBytes + THRESHOLD_MARGIN_BYTES);
        nodes.forEach(
                node -> node.getVolume().limitCapacity(cluster.getScheduler().pickElement(freeSizes)));
        return () -> nodes.forEach(node -> node.getVolume().removeLimit());
    }

    private static Runnable toggleEngine(SimulatedNode node, BiConsumer<MemoryEnvironment, Boolean> setter) {
        return ProcessFaults.toggleProcess(
                node, (process, isActive) -> setter.accept(process.getEngineEnvironment(), isActive));
    }
}
