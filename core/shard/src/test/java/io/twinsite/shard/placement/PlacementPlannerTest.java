package io.twinsite.shard.placement;

import static io.twinsite.model.ReplicaLayout.DISJOINT;
import static io.twinsite.model.ReplicaLayout.OVERLAPPING;
import static io.twinsite.shard.placement.ModelSite.PARTITION_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.raft.Membership;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs the planner against memberships that take one Raft step per plan. */
final class PlacementPlannerTest {
    private final ModelSite site = new ModelSite();

    @ParameterizedTest
    @CsvSource({"3,3", "5,5", "12,4", "48,4"})
    void copiesNothingAfterInitialPlacement(int nodeCount, int racks) {
        site.createNodes(nodeCount, racks, DISJOINT);

        site.runUntilSettled();

        assertThat(site.copyCount).isZero();
    }

    @ParameterizedTest
    @CsvSource({"3,4", "6,7", "48,8"})
    void fillsNewNodeWithoutOtherCopies(int nodeCount, int racks) {
        site.createNodes(nodeCount, racks, DISJOINT);
        int newNode = nodeCount + 1;

        site.setAvailability(newNode, PlacementNode.Availability.AVAILABLE);
        site.runUntilSettled();

        double meanLeaderCount = (double) PARTITION_COUNT / newNode;
        assertThat(site.countReplicas(newNode)).isEqualTo(site.copyCount).isBetween((int) (2.8 * meanLeaderCount), (int)
                (3 * meanLeaderCount));
        assertThat(site.memberships.stream()
                        .filter(membership -> membership.preferredLeader() == newNode)
                        .count())
                .isGreaterThan((long) (0.85 * meanLeaderCount));
        assertThat(site.countPeers(newNode)).isLessThanOrEqualTo(18);
    }

    @Test
    void spreadsDeadNodeOverFewPeersAndRestoresItOnReturn() {
        site.createNodes(48, 4, DISJOINT);

        site.setAvailability(1, PlacementNode.Availability.EVACUATING);
        site.runUntilSettled();

        assertThat(site.copyCount).isEqualTo(64);
        assertThat(site.countReplicas(1)).isZero();
        assertThat(site.nodes.keySet()).allMatch(node -> site.countReplicas(node) <= 82 && site.countPeers(node) <= 6);
        site.setAvailability(1, PlacementNode.Availability.AVAILABLE);
        site.runUntilSettled();
        assertThat(site.countReplicas(1)).isGreaterThanOrEqualTo(60);
        assertThat(site.countPeers(1)).isEqualTo(2);
    }

    @Test
    void givesDeadNodesReplicasToEmptySpare() {
        site.createNodes(12, 4, DISJOINT);

        site.setAvailability(1, PlacementNode.Availability.EVACUATING);
        site.setAvailability(13, PlacementNode.Availability.AVAILABLE);
        site.runUntilSettled();

        assertThat(site.countReplicas(13)).isEqualTo(site.copyCount).isEqualTo(256);
    }

    @ParameterizedTest
    @CsvSource({"6,UNREACHABLE", "3,EVACUATING"})
    void keepsReplicasOfNodeThatMayReturnOrHasNoReplacement(int nodeCount, PlacementNode.Availability availability) {
        site.createNodes(nodeCount, 3, DISJOINT);

        site.setAvailability(1, availability);
        site.runUntilSettled();

        assertThat(site.copyCount).isZero();
    }

    @Test
    void separatesReplicasThatRecoveryPutInOneRack() {
        site.createNodes(6, 3, DISJOINT);
        site.memberships.set(0, Membership.ofVoters(List.of(1, 4), 0));

        site.runUntilSettled();

        assertThat(site.memberships.getFirst().voters()).map(node -> node % 3).containsExactlyInAnyOrder(0, 1, 2);
    }

    @ParameterizedTest
    @CsvSource({"3,3", "4,4", "5,5", "6,3", "6,6", "8,4", "9,3", "12,4", "12,3", "12,12", "48,4"})
    void copiesNothingAfterOverlappingPlacement(int nodeCount, int racks) {
        site.createNodes(nodeCount, racks, OVERLAPPING);

        site.runUntilSettled();

        assertThat(site.copyCount).isZero();
    }

    @ParameterizedTest
    @CsvSource({"12,3", "12,4", "12,12", "48,3", "48,8"})
    void convertsDisjointSetsToOverlappingOnes(int nodeCount, int racks) {
        site.createNodes(nodeCount, racks, DISJOINT);
        site.restartCoordinator(OVERLAPPING);

        site.runUntilSettled();

        assertThat(site.copyCount).isLessThan(PARTITION_COUNT * 3 / 2);
        assertThat(site.nodes.keySet())
                .allSatisfy(node -> assertThat(site.countPeers(node)).isBetween(4L, 18L));
    }

    @ParameterizedTest
    @CsvSource({"3", "12"})
    void keepsSetsOverlappingWhileSiteGrowsAndLosesNode(int racks) {
        site.createNodes(3, racks, OVERLAPPING);
        for (int node = 4; node <= 12; node++) {
            site.setAvailability(node, PlacementNode.Availability.AVAILABLE);
            site.runUntilSettled();
        }
        site.setAvailability(1, PlacementNode.Availability.EVACUATING);

        site.runUntilSettled();

        assertThat(site.countReplicas(1)).isZero();
        assertThat(site.nodes.keySet()).filteredOn(node -> node != 1).allMatch(node -> site.countPeers(node) >= 5);
    }
}
