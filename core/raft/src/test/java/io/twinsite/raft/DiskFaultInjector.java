package io.twinsite.raft;

import io.twinsite.raft.GroupStatus.Role;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** Empties or rolls back disks within the fault model: a second node's disk fails only after the first is repaired. */
final class DiskFaultInjector {
    private final SimulatedCluster cluster;
    private final Map<Integer, SimulatedNode.Disk> backups = new HashMap<>();
    private final Set<Integer> damagedGroupIds = new TreeSet<>();
    private int damagedNodeId;

    /** Until then, an initial member's disk is still empty, and cannot be told from a wiped one. */
    private boolean hasCompletedFirstBoot;

    /** Every value proposed after the last fault exceeds this one. */
    private long faultValue;

    DiskFaultInjector(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    void backUpDisk(SimulatedNode node) {
        backups.put(node.nodeId, node.copyDisk());
    }

    /** Crashes {@code node} and replaces its log, its engine or both with an empty or an old one. */
    void tryDamageDisk(SimulatedNode node) {
        damagedGroupIds.removeIf(this::isRepaired);
        hasCompletedFirstBoot |= SimulatedCluster.INITIAL_VOTERS.stream().allMatch(this::hasRecoveredAllGroups);
        if (!hasCompletedFirstBoot || (!damagedGroupIds.isEmpty() && node.nodeId != damagedNodeId)) {
            return;
        }
        Arrays.stream(node.raft.getGroupIds()).forEach(damagedGroupIds::add);
        damagedNodeId = node.nodeId;
        faultValue = cluster.createValue();
        node.killProcess();
        var empty = SimulatedNode.Disk.createEmpty();
        var stale = cluster.random.nextInt(3) == 0 ? empty : backups.getOrDefault(node.nodeId, empty);
        var current = node.copyDisk();
        node.replaceDisk(
                switch (cluster.random.nextInt(4)) {
                    case 0 -> new SimulatedNode.Disk(stale.logStore(), current.engine());
                    case 1 -> new SimulatedNode.Disk(current.logStore(), stale.engine());
                    default -> stale;
                });
        cluster.countEvent("disk damaged");
        if (cluster.random.nextBoolean()) {
            damageEntries(node);
        }
    }

    /** Makes random entries of a stopped node unreadable. */
    private void damageEntries(SimulatedNode node) {
        var disk = node.copyDiskWithoutUnsyncedWrites();
        var store = disk.logStore();
        for (int groupId : store.getGroupIds()) {
            if (store.getLastIndex(groupId) >= store.getFirstIndex(groupId)) {
                store.damageEntry(
                        groupId,
                        cluster.random.nextLong(store.getFirstIndex(groupId), store.getLastIndex(groupId) + 1));
            }
        }
        node.replaceDisk(disk);
    }

    private boolean hasRecoveredAllGroups(int nodeId) {
        return cluster.getGroupIds().allMatch(cluster.getNode(nodeId)::isDurablyInitialized);
    }

    private boolean isRepaired(int groupId) {
        if (!cluster.getNode(damagedNodeId).isRunning()) {
            return false;
        }
        GroupStatus status = cluster.getStatus(damagedNodeId, groupId);
        if (status == null || status.isRecovering() || status.membership().equals(Membership.UNKNOWN)) {
            return false;
        }
        if (status.role() != Role.REMOVED) {
            return hasNewValue(damagedNodeId, groupId)
                    && cluster.getNode(damagedNodeId).isDurablyInitialized(groupId);
        }
        int leaderId = cluster.findLeaderId(groupId);
        return leaderId != 0
                && hasNewValue(leaderId, groupId)
                && cluster.getStatus(leaderId, groupId).membership().equals(status.membership());
    }

    private boolean hasNewValue(int nodeId, int groupId) {
        return cluster.getValues(nodeId, groupId).stream().anyMatch(value -> value > faultValue);
    }
}
