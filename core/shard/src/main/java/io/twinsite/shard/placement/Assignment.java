package io.twinsite.shard.placement;

import java.util.ArrayList;
import java.util.List;

/** The voters of every partition while a plan is being made, with each node's load and peers. */
final class Assignment {
    private final List<List<Integer>> votersByPartition = new ArrayList<>();

    /** The number of partitions that two nodes share. The diagonal holds each node's replica count. */
    private final int[][] sharedCounts;

    Assignment(List<List<Integer>> members, int maxNode) {
        int nodeLimit = 1 + members.stream().flatMap(List::stream).reduce(maxNode, Math::max);
        sharedCounts = new int[nodeLimit][nodeLimit];
        for (int partition = 0; partition < members.size(); partition++) {
            votersByPartition.add(new ArrayList<>());
            for (int node : members.get(partition)) {
                addVoter(partition, node);
            }
        }
    }

    List<Integer> getVoters(int partition) {
        return votersByPartition.get(partition);
    }

    int getLoad(int node) {
        return sharedCounts[node][node];
    }

    int getSharedCount(int node, int otherNode) {
        return sharedCounts[node][otherNode];
    }

    /** Returns how many voters of {@code partition}, except {@code ignoredVoter}, share more than {@code limit} partitions with {@code node}. */
    int countPeersAboveLimit(int partition, int node, int ignoredVoter, int limit) {
        int count = 0;
        for (int voter : getVoters(partition)) {
            count += voter != ignoredVoter && sharedCounts[node][voter] > limit ? 1 : 0;
        }
        return count;
    }

    /** Returns how many peers {@code receiver} would gain by replacing {@code donor} in {@code partition}. */
    int countNewPeers(int partition, int donor, int receiver) {
        int count = 0;
        for (int voter : getVoters(partition)) {
            count += voter != donor && sharedCounts[receiver][voter] == 0 ? 1 : 0;
        }
        return count;
    }

    void addVoter(int partition, int node) {
        updateCounts(partition, node, 1);
        getVoters(partition).add(node);
    }

    void removeVoter(int partition, int node) {
        getVoters(partition).remove(Integer.valueOf(node));
        updateCounts(partition, node, -1);
    }

    void replaceVoter(int partition, int oldNode, int newNode) {
        removeVoter(partition, oldNode);
        addVoter(partition, newNode);
    }

    private void updateCounts(int partition, int node, int delta) {
        sharedCounts[node][node] += delta;
        for (int other : getVoters(partition)) {
            sharedCounts[node][other] += delta;
            sharedCounts[other][node] += delta;
        }
    }
}
