package io.twinsite.shard.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.raft.GroupStatus;
import io.twinsite.raft.GroupStatus.BlockedCause;
import io.twinsite.raft.Membership;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs the planner against memberships that take one Raft step per plan. */
final class PlacementPlannerTest {
    private static final int PARTITION_COUNT = 1024;
    private static final int MAX_PLAN_COUNT = 500;

    private final SortedMap<Integer, PlacementNode> nodes = new TreeMap<>();
    private List<Membership> memberships;
    private int rackCount;
    private int copyCount;

    @ParameterizedTest
    @CsvSource({"3,3", "5,5", "12,4", "48,4"})
    void copiesNothingAfterInitialPlacement(int nodeCount, int racks) {
        createSite(nodeCount, racks);

        runUntilSettled();

        assertThat(copyCount).isZero();
    }

    @ParameterizedTest
    @CsvSource({"3,4", "6,7", "48,8"})
    void fillsNewNodeWithoutOtherCopies(int nodeCount, int racks) {
        createSite(nodeCount, racks);
        int newNode = nodeCount + 1;

        setAvailability(newNode, PlacementNode.Availability.AVAILABLE);
        runUntilSettled();

        double meanLeaderCount = (double) PARTITION_COUNT / newNode;
        assertThat(countReplicas(newNode)).isEqualTo(copyCount).isBetween((int) (2.8 * meanLeaderCount), (int)
                (3 * meanLeaderCount));
        assertThat(memberships.stream()
                        .filter(membership -> membership.preferredLeader() == newNode)
                        .count())
                .isGreaterThan((long) (0.85 * meanLeaderCount));
        assertThat(countPeers(newNode)).isLessThanOrEqualTo(18);
    }

    @Test
    void spreadsDeadNodeOverFewPeersAndRestoresItOnReturn() {
        createSite(48, 4);

        setAvailability(1, PlacementNode.Availability.EVACUATING);
        runUntilSettled();

        assertThat(copyCount).isEqualTo(64);
        assertThat(countReplicas(1)).isZero();
        assertThat(nodes.keySet()).allMatch(node -> countReplicas(node) <= 82 && countPeers(node) <= 6);
        setAvailability(1, PlacementNode.Availability.AVAILABLE);
        runUntilSettled();
        assertThat(countReplicas(1)).isGreaterThanOrEqualTo(60);
        assertThat(countPeers(1)).isEqualTo(2);
    }

    @Test
    void givesDeadNodesReplicasToEmptySpare() {
        createSite(12, 4);

        setAvailability(1, PlacementNode.Availability.EVACUATING);
        setAvailability(13, PlacementNode.Availability.AVAILABLE);
        runUntilSettled();

        assertThat(countReplicas(13)).isEqualTo(copyCount).isEqualTo(256);
    }

    @ParameterizedTest
    @CsvSource({"6,UNREACHABLE", "3,EVACUATING"})
    void keepsReplicasOfNodeThatMayReturnOrHasNoReplacement(int nodeCount, PlacementNode.Availability availability) {
        createSite(nodeCount, 3);

        setAvailability(1, availability);
        runUntilSettled();

        assertThat(copyCount).isZero();
    }

    @Test
    void separatesReplicasThatRecoveryPutInOneRack() {
        createSite(6, 3);
        memberships.set(0, Membership.ofVoters(List.of(1, 4), 0));

        runUntilSettled();

        assertThat(memberships.getFirst().voters()).map(node -> node % 3).containsExactlyInAnyOrder(0, 1, 2);
    }

    private void createSite(int nodeCount, int racks) {
        rackCount = racks;
        var racksByNode = new TreeMap<Integer, String>();
        for (int node = 1; node <= nodeCount; node++) {
            setAvailability(node, PlacementNode.Availability.AVAILABLE);
            racksByNode.put(node, nodes.get(node).rack());
        }
        memberships = new ArrayList<>(InitialPlacement.computeMemberships(racksByNode, PARTITION_COUNT));
    }

    private void setAvailability(int node, PlacementNode.Availability availability) {
        nodes.put(node, new PlacementNode("rack-" + node % rackCount, availability));
    }

    private void runUntilSettled() {
        int planCount = 0;
        for (List<PlacementOrder> orders = planOrders(); !orders.isEmpty(); orders = planOrders()) {
            assertThat(++planCount).isLessThan(MAX_PLAN_COUNT);
            orders.forEach(order -> memberships.set(
                    order.partition(), takeStep(memberships.get(order.partition()), order.membership())));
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

    private List<PlacementOrder> planOrders() {
        var statusesByNode = new TreeMap<Integer, List<GroupStatus>>();
        for (int partition = 0; partition < PARTITION_COUNT; partition++) {
            Membership membership = memberships.get(partition);
            int leader = membership.voters().getLast();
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
        return PlacementPlanner.planOrders(new SiteReplicas(PARTITION_COUNT, statusesByNode), nodes);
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

    private int countReplicas(int node) {
        return (int) memberships.stream()
                .filter(membership -> membership.isVoter(node))
                .count();
    }

    private long countPeers(int node) {
        return memberships.stream()
                .filter(membership -> membership.isVoter(node))
                .flatMap(membership -> membership.voters().stream())
                .filter(peer -> peer != node)
                .distinct()
                .count();
    }
}
