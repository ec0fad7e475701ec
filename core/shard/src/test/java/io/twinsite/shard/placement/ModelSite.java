package io.twinsite.shard.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.NodeClock;
import io.twinsite.model.ReplicaLayout;
import io.twinsite.raft.GroupStatus;
import io.twinsite.raft.GroupStatus.BlockedCause;
import io.twinsite.raft.Membership;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Runs a coordinator against memberships that take one Raft step per plan. */
final class ModelSite implements NodeClock {
    static final int PARTITION_COUNT = 1024;
    static final int COORDINATOR_NODE = 2;
    static final Duration REPLACEMENT_DELAY = Duration.ofMinutes(10);
    private static final int MAX_PLAN_COUNT = 500;

    final SortedMap<Integer, PlacementNode> nodes = new TreeMap<>();
    List<Membership> memberships;
    int copyCount;
    /** A node that has handed over its leaderships, or 0. */
    int drainedNode;

    private final long[] operationCounts = new long[PARTITION_COUNT];
    private PlacementCoordinator coordinator;
    private int rackCount;
    private long nowNanos;

    @Override
    public long getWallNanos() {
        return 0;
    }

    @Override
    public long getMonotonicNanos() {
        return nowNanos;
    }

    void advanceTime(Duration duration) {
        nowNanos += duration.toNanos();
    }

    PlacementCoordinator restartCoordinator(ReplicaLayout layout) {
        coordinator = new PlacementCoordinator(COORDINATOR_NODE, layout, REPLACEMENT_DELAY, this, () -> {
            var members = new TreeMap<Integer, PlacementCoordinator.SiteMember>();
            nodes.forEach((number, node) -> members.put(
                    number,
                    new PlacementCoordinator.SiteMember(
                            node.rack(),
                            node.availability() == PlacementNode.Availability.EVACUATING,
                            number == drainedNode)));
            return members;
        });
        return coordinator;
    }

    /** Applies 10 s of load, in operations per second by partition, and returns the number of orders that follow. */
    int applyLoad(IntToDoubleFunction rates) {
        advanceTime(Duration.ofSeconds(10));
        Arrays.setAll(
                operationCounts,
                partition -> operationCounts[partition] + Math.round(10 * rates.applyAsDouble(partition)));
        List<PlacementOrder> orders = planOrders();
        executeOrders(orders);
        return orders.size();
    }

    void createNodes(int nodeCount, int racks, ReplicaLayout layout) {
        restartCoordinator(layout);
        rackCount = racks;
        var racksByNode = new TreeMap<Integer, String>();
        for (int node = 1; node <= nodeCount; node++) {
            setAvailability(node, PlacementNode.Availability.AVAILABLE);
            racksByNode.put(node, nodes.get(node).rack());
        }
        memberships = new ArrayList<>(InitialPlacement.computeMemberships(racksByNode, PARTITION_COUNT, layout));
    }

    void setAvailability(int node, PlacementNode.Availability availability) {
        nodes.put(node, new PlacementNode("rack-" + node % rackCount, availability));
    }

    void runUntilSettled() {
        int planCount = 0;
        for (List<PlacementOrder> orders = planOrders(); !orders.isEmpty(); orders = planOrders()) {
            assertThat(++planCount).isLessThan(MAX_PLAN_COUNT);
            executeOrders(orders);
            List<Integer> learners = memberships.stream()
                    .flatMap(membership -> membership.learners().stream())
                    .toList();
            assertThat(learners)
                    .allMatch(node ->
                            Collections.frequency(learners, node) <= PlacementPlanner.MAX_INCOMING_MOVES_PER_NODE);
        }
        assertThat(memberships)
                .allSatisfy(membership -> assertThat(membership.getMembers())
                        .map(node -> nodes.get(node).rack())
                        .hasSize(3)
                        .doesNotHaveDuplicates());
    }

    private void executeOrders(List<PlacementOrder> orders) {
        orders.forEach(order ->
                memberships.set(order.partition(), takeStep(memberships.get(order.partition()), order.membership())));
    }

    private List<PlacementOrder> planOrders() {
        return createPlan().orders();
    }

    PlacementCoordinator.Plan createPlan() {
        var statusesByNode = new TreeMap<Integer, List<GroupStatus>>();
        for (int partition = 0; partition < PARTITION_COUNT; partition++) {
            Membership membership = memberships.get(partition);
            int leader = membership.voters().stream()
                    .filter(node -> isReachable(node) && node != drainedNode)
                    .max(Comparator.comparing(node -> node == membership.preferredLeader()))
                    .orElseThrow();
            statusesByNode
                    .computeIfAbsent(leader, _ -> new ArrayList<>())
                    .add(new GroupStatus(
                            partition,
                            GroupStatus.Role.LEADER,
                            1,
                            1,
                            leader,
                            membership,
                            1,
                            1,
                            1,
                            1,
                            1,
                            false,
                            BlockedCause.NONE,
                            List.of(),
                            List.of(),
                            null));
        }
        Map<Integer, Long> counts = IntStream.range(0, PARTITION_COUNT)
                .boxed()
                .collect(Collectors.toMap(partition -> partition, partition -> operationCounts[partition]));
        var reports = new TreeMap<Integer, ReplicaReport>();
        nodes.keySet().stream()
                .filter(this::isReachable)
                .forEach(node -> reports.put(
                        node, new ReplicaReport(statusesByNode.getOrDefault(node, List.of()), counts, null)));
        return coordinator.createPlan(SiteReplicas.fromReports(PARTITION_COUNT, reports));
    }

    private boolean isReachable(int node) {
        return nodes.get(node).availability() != PlacementNode.Availability.UNREACHABLE;
    }

    private Membership takeStep(Membership current, Membership target) {
        List<Integer> missingNodes =
                target.voters().stream().filter(node -> !current.isVoter(node)).toList();
        if (!missingNodes.equals(current.learners())) {
            copyCount += missingNodes.size();
            return new Membership(current.voters(), missingNodes, current.preferredLeader());
        }
        return missingNodes.isEmpty() ? target : Membership.ofVoters(current.getMembers(), current.preferredLeader());
    }

    int countReplicas(int node) {
        return (int) memberships.stream()
                .filter(membership -> membership.isVoter(node))
                .count();
    }

    long countPeers(int node) {
        return memberships.stream()
                .filter(membership -> membership.isVoter(node))
                .flatMap(membership -> membership.voters().stream())
                .filter(peer -> peer != node)
                .distinct()
                .count();
    }
}
