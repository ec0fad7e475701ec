package io.twinsite.shard.placement;

import io.twinsite.model.ReplicaLayout;
import io.twinsite.raft.Membership;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;

/**
 * Computes a site's first placement, identically on every node and at every boot. Its result for a {@link ReplicaLayout}
 * is therefore a stored format, and must never change.
 *
 * <p>Two sites of the same shape get the same placement, so each node streams to one remote node.
 */
public final class InitialPlacement {
    public static final int REPLICA_COUNT = 3;

    private InitialPlacement() {}

    /** Returns the membership of each partition, by partition index. */
    public static List<Membership> computeMemberships(
            SortedMap<Integer, String> racksByNode, int partitionCount, ReplicaLayout layout) {
        int rackCount = new HashSet<>(racksByNode.values()).size();
        if (rackCount < REPLICA_COUNT) {
            throw new IllegalArgumentException("a site needs initial members in at least %d racks: rack_count=%d"
                    .formatted(REPLICA_COUNT, rackCount));
        }
        return layout == ReplicaLayout.DISJOINT || racksByNode.size() == REPLICA_COUNT
                ? computeDisjointMemberships(racksByNode, partitionCount)
                : OverlappingSets.computeMemberships(racksByNode, partitionCount);
    }

    /** Uses as few distinct replica sets as an even load allows. */
    private static List<Membership> computeDisjointMemberships(
            SortedMap<Integer, String> racksByNode, int partitionCount) {
        List<List<Integer>> replicaSets = computeReplicaSets(racksByNode);
        var memberships = new ArrayList<Membership>();
        // Consecutive partitions belong to different shards, so a contiguous range loads a node's shards evenly.
        int rangeCount = replicaSets.size() * REPLICA_COUNT;
        for (int range = 0; range < rangeCount; range++) {
            List<Integer> voters = replicaSets.get(range / REPLICA_COUNT);
            int leader = voters.get(range % REPLICA_COUNT);
            while (memberships.size() < (range + 1) * partitionCount / rangeCount) {
                memberships.add(Membership.ofVoters(voters, leader));
            }
        }
        return memberships;
    }

    private static List<List<Integer>> computeReplicaSets(SortedMap<Integer, String> racksByNode) {
        int setsPerNode = racksByNode.size() % REPLICA_COUNT == 0 ? 1 : REPLICA_COUNT;
        var freeSlotsByNode = new HashMap<Integer, Integer>();
        racksByNode.keySet().forEach(node -> freeSlotsByNode.put(node, setsPerNode));
        var replicaSets = new ArrayList<List<Integer>>();
        while (replicaSets.size() < racksByNode.size() * setsPerNode / REPLICA_COUNT) {
            List<Integer> replicaSet = selectReplicaSet(racksByNode, freeSlotsByNode);
            replicaSet.forEach(node -> freeSlotsByNode.merge(node, -1, Integer::sum));
            replicaSets.add(replicaSet);
        }
        return replicaSets;
    }

    /** Selects the least loaded node from each of the three racks with the most free slots. */
    private static List<Integer> selectReplicaSet(
            SortedMap<Integer, String> racksByNode, Map<Integer, Integer> freeSlotsByNode) {
        var freeSlotsByRack = new HashMap<String, Integer>();
        racksByNode.forEach(
                (node, rack) -> freeSlotsByRack.merge(rack, freeSlotsByNode.getOrDefault(node, 0), Integer::sum));
        var candidates = new ArrayList<>(racksByNode.keySet());
        candidates.sort(
                Comparator.<Integer>comparingInt(node -> -freeSlotsByRack.getOrDefault(racksByNode.get(node), 0))
                        .thenComparingInt(node -> -freeSlotsByNode.getOrDefault(node, 0)));
        var usedRacks = new HashSet<String>();
        var replicaSet = new ArrayList<Integer>();
        for (int node : candidates) {
            if (replicaSet.size() < REPLICA_COUNT && usedRacks.add(racksByNode.get(node))) {
                replicaSet.add(node);
            }
        }
        return replicaSet;
    }
}
