package io.twinsite.shard.placement;

import io.twinsite.model.ReplicaLayout;
import io.twinsite.raft.Membership;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Derives the next steps toward a repaired and balanced site from the memberships that its partitions have now.
 *
 * <p>The planner keeps no state, so any node can take over at any point. Raft makes each step safe; a stale or competing
 * plan can only waste work.
 */
public final class PlacementPlanner {
    static final int MAX_INCOMING_MOVES_PER_NODE = 16;
    private static final int MAX_LEADER_CHANGES_PER_PLAN = 64;

    // Loads within this band around the mean are left alone. The slack lets a dead node's replicas go to few nodes.
    private static final double MIN_LOAD_RATIO = 0.95;
    private static final double MAX_LOAD_RATIO = 1.25;

    /** In the overlapping layout, the share of a node's replicas that one peer may hold too. It is a third at first. */
    private static final double MAX_SHARED_RATIO = 0.4;

    /** In three racks, fewer nodes cannot have six peers each, so some pairs share two thirds. */
    private static final int MIN_FULL_OVERLAP_NODE_COUNT = 9;

    private static final double SMALL_SITE_MAX_SHARED_RATIO = 0.7;

    private static final int NO_NODE = 0;
    private static final PlacementNode UNKNOWN_NODE = new PlacementNode("", PlacementNode.Availability.UNREACHABLE);

    /** Replaces {@code donor}, or adds a replica if it is {@link #NO_NODE}. */
    private record Move(int partition, int donor, int receiver) {}

    private final SiteReplicas replicas;
    private final SortedMap<Integer, PlacementNode> nodes;
    private final List<Integer> availableNodes;
    private final ReceiverSpace space;
    private final CancelledMoves cancelledMoves;
    private final Assignment assignment;
    private final int minLoad;
    private final int maxLoad;
    private final int maxSpreadingLoad;
    private final int maxSharedCount;
    private final int[] incomingCounts;

    /** The partitions that have a leader and no move under way. */
    private final SortedSet<Integer> idlePartitions = new TreeSet<>();

    private PlacementPlanner(
            SiteReplicas replicas,
            SortedMap<Integer, PlacementNode> nodes,
            ReplicaLayout layout,
            CancelledMoves cancelledMoves) {
        this.cancelledMoves = cancelledMoves;
        this.replicas = replicas;
        this.nodes = nodes;
        space = replicas.getReceiverSpace();
        assignment = new Assignment(
                IntStream.range(0, replicas.getPartitionCount())
                        .mapToObj(partition -> replicas.getMembership(partition).getMembers())
                        .toList(),
                nodes.lastKey());
        incomingCounts = new int[nodes.lastKey() + 1];
        availableNodes = nodes.keySet().stream().filter(this::isAvailable).toList();
        long retainedCount =
                nodes.keySet().stream().filter(node -> !isEvacuating(node)).count();
        double meanLoad =
                (double) replicas.getPartitionCount() * InitialPlacement.REPLICA_COUNT / Math.max(1, retainedCount);
        minLoad = Math.max(1, (int) Math.floor(meanLoad * MIN_LOAD_RATIO));
        maxLoad = (int) Math.ceil(meanLoad * MAX_LOAD_RATIO);
        maxSpreadingLoad = (int) Math.ceil(meanLoad / MIN_LOAD_RATIO);
        double maxSharedRatio =
                retainedCount < MIN_FULL_OVERLAP_NODE_COUNT ? SMALL_SITE_MAX_SHARED_RATIO : MAX_SHARED_RATIO;
        maxSharedCount =
                layout == ReplicaLayout.OVERLAPPING ? (int) Math.ceil(meanLoad * maxSharedRatio) : Integer.MAX_VALUE;
    }

    /** Returns the orders to execute now. Repeat with fresh reports until there are none. */
    static List<PlacementOrder> planOrders(
            SiteReplicas replicas,
            SortedMap<Integer, PlacementNode> nodes,
            ReplicaLayout layout,
            CancelledMoves cancelledMoves,
            boolean balancesLeaderCounts) {
        var planner = new PlacementPlanner(replicas, nodes, layout, cancelledMoves);
        planner.resumeMoves();
        List.copyOf(planner.idlePartitions).forEach(planner::repairPartition);
        planner.balanceReplicas();
        List.copyOf(planner.idlePartitions).forEach(planner::spreadPartition);
        return planner.createOrders(planner.balanceLeaders(balancesLeaderCounts));
    }

    private void resumeMoves() {
        for (int partition = 0; partition < replicas.getPartitionCount(); partition++) {
            Membership membership = replicas.getMembership(partition);
            for (int learner : membership.learners()) {
                if (isAvailable(learner) && !cancelledMoves.containsMove(partition, learner)) {
                    incomingCounts[learner]++;
                } else {
                    // An unreachable learner would block the partition's recovery from a site-wide restart, and one
                    // without disk space would never catch up.
                    assignment.removeVoter(partition, learner);
                }
            }
            while (assignment.getVoters(partition).size() > InitialPlacement.REPLICA_COUNT) {
                assignment.removeVoter(partition, selectSurplusNode(partition, membership));
            }
            if (!replicas.isMoving(partition) && replicas.findLeader(partition).isPresent()) {
                idlePartitions.add(partition);
            }
        }
    }

    private int selectSurplusNode(int partition, Membership membership) {
        return Collections.max(
                assignment.getVoters(partition),
                Comparator.<Integer, Boolean>comparing(node -> sharesRack(partition, node, node))
                        .thenComparing(this::isEvacuating)
                        .thenComparing(membership::isVoter)
                        .thenComparing(node -> assignment.getLoad(node) > maxLoad)
                        .thenComparing(node -> assignment.getLoad(node) > minLoad)
                        .thenComparing(node -> countExcessPeers(partition, node))
                        .thenComparing(assignment::getLoad));
    }

    private void repairPartition(int partition) {
        List<Integer> voters = assignment.getVoters(partition);
        Stream<Integer> donors = voters.size() < InitialPlacement.REPLICA_COUNT
                ? Stream.of(NO_NODE)
                : voters.stream().filter(voter -> isEvacuating(voter) || sharesRack(partition, voter, voter));
        donors.flatMap(donor -> streamMoves(partition, donor, availableNodes))
                .min(Comparator.<Move>comparingInt(move -> rankReceiverLoad(assignment.getLoad(move.receiver())))
                        .thenComparing(createMoveOrder()))
                .ifPresent(this::startMove);
    }

    /** Ranks underloaded nodes first, all nodes within the band equally, and the others by load. */
    private int rankReceiverLoad(int load) {
        return load < minLoad ? -1 : Math.max(0, load + 1 - maxLoad);
    }

    private void balanceReplicas() {
        for (Optional<Move> move = findBalancingMove(); move.isPresent(); move = findBalancingMove()) {
            startMove(move.get());
        }
    }

    private Optional<Move> findBalancingMove() {
        boolean hasOverloadedNode = availableNodes.stream().anyMatch(node -> assignment.getLoad(node) > maxLoad);
        List<Integer> receivers = availableNodes.stream()
                .filter(node -> assignment.getLoad(node) < (hasOverloadedNode ? maxLoad : minLoad) && hasFreeSlot(node))
                .toList();
        return idlePartitions.stream()
                .filter(partition -> assignment.getVoters(partition).stream().allMatch(this::isAvailable))
                .flatMap(partition -> assignment.getVoters(partition).stream()
                        .flatMap(donor -> streamMoves(partition, donor, receivers)))
                .filter(this::improvesBalance)
                .min(createMoveOrder());
    }

    // Each such move lowers the sum of the squared loads, so balancing ends.
    private boolean improvesBalance(Move move) {
        int donorLoad = assignment.getLoad(move.donor());
        int receiverLoad = assignment.getLoad(move.receiver());
        return donorLoad > receiverLoad + 1 && (donorLoad > maxLoad || (donorLoad > minLoad && receiverLoad < minLoad));
    }

    /** Moves a replica whose node shares too many partitions with another voter, if the loads stay close to the mean. */
    private void spreadPartition(int partition) {
        List<Integer> voters = assignment.getVoters(partition);
        if (voters.stream().allMatch(this::isAvailable)) {
            voters.stream()
                    .filter(donor -> assignment.getLoad(donor) > minLoad && countExcessPeers(partition, donor) > 0)
                    .flatMap(donor -> streamMoves(partition, donor, availableNodes))
                    .filter(move ->
                            assignment.getLoad(move.receiver()) < maxSpreadingLoad && computeExcessChange(move) < 0)
                    .min(createMoveOrder())
                    .ifPresent(this::startMove);
        }
    }

    /** Returns what {@code move} adds to the number of partitions by which pairs of nodes exceed their limit. */
    private int computeExcessChange(Move move) {
        return assignment.countPeersAboveLimit(move.partition(), move.receiver(), move.donor(), maxSharedCount - 1)
                - countExcessPeers(move.partition(), move.donor());
    }

    private int countExcessPeers(int partition, int voter) {
        return assignment.countPeersAboveLimit(partition, voter, voter, maxSharedCount);
    }

    /** Within the layout's limit, prefers moves that add no peers, because batches shrink with the number of peers. */
    private Comparator<Move> createMoveOrder() {
        return Comparator.comparingInt(this::computeExcessChange)
                .thenComparingInt(move -> assignment.countNewPeers(move.partition(), move.donor(), move.receiver()))
                .thenComparingInt(move -> assignment.getLoad(move.receiver()) - assignment.getLoad(move.donor()));
    }

    private Stream<Move> streamMoves(int partition, int donor, List<Integer> receivers) {
        return receivers.stream()
                .filter(receiver -> receiver != donor && !sharesRack(partition, receiver, donor))
                .filter(receiver -> space.canStartMoves(receiver, incomingCounts[receiver] + 1))
                .filter(receiver -> !cancelledMoves.containsMove(partition, receiver))
                .map(receiver -> new Move(partition, donor, receiver));
    }

    /** A move to a busy receiver waits for a later plan, instead of going to a worse receiver. */
    private void startMove(Move move) {
        if (hasFreeSlot(move.receiver())) {
            incomingCounts[move.receiver()]++;
            idlePartitions.remove(move.partition());
            assignment.addVoter(move.partition(), move.receiver());
            if (move.donor() != NO_NODE) {
                assignment.removeVoter(move.partition(), move.donor());
            }
        }
    }

    /** Returns each partition's preferred leader. They are evened out only once no replica moves. */
    private int[] balanceLeaders(boolean balancesCounts) {
        int[] leaders = new int[replicas.getPartitionCount()];
        var leaderCounts = new HashMap<Integer, Integer>();
        for (int partition = 0; partition < leaders.length; partition++) {
            int leader = replicas.getMembership(partition).preferredLeader();
            leaders[partition] = assignment.getVoters(partition).contains(leader) ? leader : NO_NODE;
            leaderCounts.merge(leaders[partition], 1, Integer::sum);
        }
        Function<Integer, Integer> getCount = node -> leaderCounts.getOrDefault(node, 0);
        int remainingChanges =
                balancesCounts && idlePartitions.size() == leaders.length ? MAX_LEADER_CHANGES_PER_PLAN : 0;
        for (int partition : idlePartitions) {
            int leader = leaders[partition];
            int candidate = assignment.getVoters(partition).stream()
                    .filter(this::isAvailable)
                    .min(Comparator.comparing(getCount))
                    .orElse(leader);
            if (leader == NO_NODE || (remainingChanges > 0 && getCount.apply(leader) > getCount.apply(candidate) + 1)) {
                remainingChanges--;
                leaders[partition] = candidate;
                leaderCounts.merge(leader, -1, Integer::sum);
                leaderCounts.merge(candidate, 1, Integer::sum);
            }
        }
        return leaders;
    }

    private List<PlacementOrder> createOrders(int[] preferredLeaders) {
        var orders = new ArrayList<PlacementOrder>();
        IntStream.range(0, preferredLeaders.length)
                .forEach(partition -> replicas.findLeader(partition).ifPresent(leader -> {
                    Membership current = leader.status().membership();
                    var target = Membership.ofVoters(assignment.getVoters(partition), preferredLeaders[partition]);
                    if (!target.equals(current)) {
                        orders.add(new PlacementOrder(
                                PlacementOrder.Action.ADVANCE_MEMBERSHIP, partition, leader.node(), target, NO_NODE));
                    }
                    replicas.getReplicas(partition).stream()
                            .filter(replica -> !current.isMember(replica.node()))
                            .forEach(orphan -> orders.add(new PlacementOrder(
                                    PlacementOrder.Action.REMOVE_ORPHAN,
                                    partition,
                                    leader.node(),
                                    current,
                                    orphan.node())));
                }));
        return orders;
    }

    /** Returns whether {@code node} is in the rack of a voter other than {@code ignoredVoter}. */
    private boolean sharesRack(int partition, int node, int ignoredVoter) {
        String rack = getNode(node).rack();
        for (int voter : assignment.getVoters(partition)) {
            if (voter != ignoredVoter && getNode(voter).rack().equals(rack)) {
                return true;
            }
        }
        return false;
    }

    private boolean hasFreeSlot(int node) {
        return incomingCounts[node] < MAX_INCOMING_MOVES_PER_NODE;
    }

    private boolean isAvailable(int node) {
        return getNode(node).availability() == PlacementNode.Availability.AVAILABLE;
    }

    private boolean isEvacuating(int node) {
        return getNode(node).availability() == PlacementNode.Availability.EVACUATING;
    }

    private PlacementNode getNode(int node) {
        return nodes.getOrDefault(node, UNKNOWN_NODE);
    }
}
