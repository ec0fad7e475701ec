package io.twinsite.shard.placement;

import static io.twinsite.shard.placement.InitialPlacement.REPLICA_COUNT;

import io.twinsite.raft.Membership;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.SortedMap;

/**
 * Computes the first placement of the overlapping layout: as many replica sets as nodes, with each node in three sets
 * and, where the racks allow, no two nodes together in more than one.
 */
final class OverlappingSets {
    private static final int SETS_PER_NODE = REPLICA_COUNT;
    private static final int SEARCH_STEPS_PER_SET = 200;

    private final SortedMap<Integer, String> racksByNode;
    private final int setCount;

    /** Holds each replica set as one partition. */
    private final Assignment sets;

    private OverlappingSets(SortedMap<Integer, String> racksByNode) {
        this.racksByNode = racksByNode;
        this.setCount = racksByNode.size();
        this.sets = new Assignment(Collections.nCopies(setCount, List.of()), racksByNode.lastKey());
    }

    static List<Membership> computeMemberships(SortedMap<Integer, String> racksByNode, int partitionCount) {
        var builder = new OverlappingSets(racksByNode);
        builder.fillSets();
        builder.separateRepeatedPairs();
        return builder.assignPartitions(partitionCount);
    }

    private void fillSets() {
        for (int set = 0; set < setCount; set++) {
            List<Integer> voters = sets.getVoters(set);
            while (voters.size() < REPLICA_COUNT) {
                sets.addVoter(
                        set,
                        racksByNode.keySet().stream()
                                .filter(node -> voters.stream().noneMatch(voter -> isSameRack(voter, node)))
                                .min(Comparator.<Integer>comparingInt(node -> -countFreeSlotsOfRack(node))
                                        .thenComparingInt(sets::getLoad))
                                .orElseThrow());
            }
        }
    }

    /** A local search that also takes swaps without a gain, because it would otherwise stop at local minima. */
    private void separateRepeatedPairs() {
        // The Java specification fixes this generator's sequence.
        var random = new Random(0);
        for (int step = 0; step < SEARCH_STEPS_PER_SET * setCount; step++) {
            int set = random.nextInt(setCount);
            int otherSet = random.nextInt(setCount);
            int node = sets.getVoters(set).get(random.nextInt(REPLICA_COUNT));
            int otherNode = sets.getVoters(otherSet).get(random.nextInt(REPLICA_COUNT));
            if (node != otherNode
                    && canReplaceVoter(set, node, otherNode)
                    && canReplaceVoter(otherSet, otherNode, node)) {
                int cost = computePairCost(set, node, otherNode);
                sets.replaceVoter(set, node, otherNode);
                if (cost + computePairCost(otherSet, otherNode, node) <= 0) {
                    sets.replaceVoter(otherSet, otherNode, node);
                } else {
                    sets.replaceVoter(set, otherNode, node);
                }
            }
        }
    }

    private boolean canReplaceVoter(int set, int oldNode, int newNode) {
        return sets.getVoters(set).stream().allMatch(voter -> voter == oldNode || !isSameRack(voter, newNode));
    }

    /** Returns half of what the replacement adds to the sum of the squared pair counts. */
    private int computePairCost(int set, int oldNode, int newNode) {
        return sets.getVoters(set).stream()
                .filter(voter -> voter != oldNode)
                .mapToInt(voter -> sets.getSharedCount(voter, newNode) - sets.getSharedCount(voter, oldNode) + 1)
                .sum();
    }

    // Consecutive partitions belong to different shards, so a contiguous range loads a node's shards evenly.
    private List<Membership> assignPartitions(int partitionCount) {
        var memberships = new ArrayList<Membership>();
        int[] extraLeaderCounts = new int[racksByNode.lastKey() + 1];
        for (int set = 0; set < setCount; set++) {
            int size = (set + 1) * partitionCount / setCount - memberships.size();
            List<Integer> voters = sets.getVoters(set).stream()
                    .sorted(Comparator.comparingInt(node -> extraLeaderCounts[node]))
                    .toList();
            for (int index = 0; index < REPLICA_COUNT; index++) {
                int extraCount = index < size % REPLICA_COUNT ? 1 : 0;
                extraLeaderCounts[voters.get(index)] += extraCount;
                memberships.addAll(Collections.nCopies(
                        size / REPLICA_COUNT + extraCount, Membership.ofVoters(voters, voters.get(index))));
            }
        }
        return memberships;
    }

    private int countFreeSlotsOfRack(int node) {
        return racksByNode.keySet().stream()
                .filter(other -> isSameRack(node, other))
                .mapToInt(other -> SETS_PER_NODE - sets.getLoad(other))
                .sum();
    }

    private boolean isSameRack(int node, int otherNode) {
        return Objects.equals(racksByNode.get(node), racksByNode.get(otherNode));
    }
}
