package io.twinsite.shard.placement;

import io.twinsite.raft.Membership;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Evens out the leaders' load by changing preferred leaders (journal/leader-balancing.md). A plan is executed only if it
 * clearly relieves a node that was overloaded in every sample of a {@link LoadHistory}, so noise and bursts move nothing.
 */
final class LeaderBalancer {
    // The ratios are multiples of the mean load of the site's nodes.
    private static final double OVERLOAD_RATIO = 1.2;
    private static final double TARGET_RATIO = 1.05;
    private static final double MIN_RELIEF_RATIO = 0.15;

    /** A receiver stays this far below its donor's previous load. */
    private static final double MARGIN_RATIO = 0.02;

    /** Below this rate a node has capacity to spare, however uneven the site is. */
    private static final double MIN_OVERLOAD_OPERATIONS_PER_SECOND = 1000;

    private record Move(int partition, int receiver) {}

    private final List<Membership> memberships;
    private final List<Integer> nodes;
    private final double[] rates;
    private final int[] leaders;
    private final double[] loads;
    private final double meanLoad;

    private LeaderBalancer(SiteReplicas replicas, List<Integer> nodes, List<double[]> samples) {
        this.nodes = nodes;
        memberships = IntStream.range(0, replicas.getPartitionCount())
                .mapToObj(replicas::getMembership)
                .toList();
        rates = streamPartitions()
                .mapToDouble(partition -> samples.stream()
                        .mapToDouble(sample -> sample[partition])
                        .average()
                        .orElseThrow())
                .toArray();
        leaders = memberships.stream().mapToInt(Membership::preferredLeader).toArray();
        loads = computeLoads(rates);
        meanLoad = computeMeanLoad(rates);
    }

    /**
     * Returns the changes of preferred leaders.
     *
     * @param nodes those that can lead, including the preferred leader of every partition
     * @param samples operations per second by partition
     */
    static List<PlacementOrder> planOrders(SiteReplicas replicas, List<Integer> nodes, List<double[]> samples) {
        return new LeaderBalancer(replicas, nodes, samples).planMoves(samples);
    }

    private List<PlacementOrder> planMoves(List<double[]> samples) {
        List<Integer> overloadedNodes =
                nodes.stream().filter(node -> isOverloaded(node, samples)).toList();
        if (overloadedNodes.isEmpty()) {
            return List.of();
        }
        double[] oldLoads = loads.clone();
        for (Optional<Move> move = findBestMove(); move.isPresent(); move = findBestMove()) {
            applyMove(move.get());
        }
        if (overloadedNodes.stream().noneMatch(node -> oldLoads[node] - loads[node] >= MIN_RELIEF_RATIO * meanLoad)) {
            return List.of();
        }
        return streamPartitions()
                .filter(partition ->
                        leaders[partition] != memberships.get(partition).preferredLeader())
                .mapToObj(this::createOrder)
                .toList();
    }

    private Optional<Move> findBestMove() {
        return streamPartitions()
                .filter(partition -> loads[leaders[partition]] > TARGET_RATIO * meanLoad)
                .boxed()
                .flatMap(partition -> memberships.get(partition).voters().stream()
                        .filter(nodes::contains)
                        .map(receiver -> new Move(partition, receiver)))
                .filter(move -> computeGain(move) > 0)
                .max(Comparator.comparingDouble(this::computeGain));
    }

    /** Positive only if {@code move} lowers the sum of the squared loads, so planning ends. */
    private double computeGain(Move move) {
        double rate = rates[move.partition()];
        return rate * (loads[leaders[move.partition()]] - loads[move.receiver()] - rate - MARGIN_RATIO * meanLoad);
    }

    private void applyMove(Move move) {
        loads[leaders[move.partition()]] -= rates[move.partition()];
        loads[move.receiver()] += rates[move.partition()];
        leaders[move.partition()] = move.receiver();
    }

    private PlacementOrder createOrder(int partition) {
        Membership current = memberships.get(partition);
        var target = Membership.ofVoters(current.voters(), leaders[partition]);
        return new PlacementOrder(
                PlacementOrder.Action.ADVANCE_MEMBERSHIP, partition, current.preferredLeader(), target, 0);
    }

    /** The threshold rises by the standard deviation of the node's samples. */
    private boolean isOverloaded(int node, List<double[]> samples) {
        double[] ratios = samples.stream()
                .mapToDouble(sample -> computeLoads(sample)[node] / Math.max(1, computeMeanLoad(sample)))
                .toArray();
        double meanRatio = Arrays.stream(ratios).average().orElseThrow();
        double variance = Arrays.stream(ratios)
                .map(ratio -> Math.pow(ratio - meanRatio, 2))
                .average()
                .orElseThrow();
        return loads[node] >= MIN_OVERLOAD_OPERATIONS_PER_SECOND
                && Arrays.stream(ratios).min().orElseThrow() > OVERLOAD_RATIO + Math.sqrt(variance);
    }

    private double[] computeLoads(double[] ratesByPartition) {
        double[] loadsByNode = new double[Collections.max(nodes) + 1];
        streamPartitions().forEach(partition -> loadsByNode[leaders[partition]] += ratesByPartition[partition]);
        return loadsByNode;
    }

    private double computeMeanLoad(double[] ratesByPartition) {
        return Arrays.stream(ratesByPartition).sum() / nodes.size();
    }

    private IntStream streamPartitions() {
        return IntStream.range(0, memberships.size());
    }
}
