package io.twinsite.shard.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinsite.model.ReplicaLayout;
import io.twinsite.raft.Membership;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.assertj.core.data.Percentage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class InitialPlacementTest {
    private static final int PARTITION_COUNT = 1024;

    @ParameterizedTest
    @CsvSource({"3,3", "4,4", "5,5", "6,3", "8,4", "12,3", "12,4", "48,3", "48,8", "47,47"})
    void balancesReplicasAndLeadersAcrossDistinctRacks(int nodeCount, int rackCount) {
        for (ReplicaLayout layout : ReplicaLayout.values()) {
            assertBalanced(nodeCount, rackCount, layout);
        }
    }

    @ParameterizedTest
    @CsvSource({"6,3,4", "9,3,6", "12,3,6", "12,4,6", "12,12,6", "15,3,6", "48,3,6", "48,8,6", "47,47,6"})
    void spreadsEachNodesLeadershipsOverManyFollowers(int nodeCount, int rackCount, int minFollowerCount) {
        NavigableMap<Integer, String> racks = createRacks(nodeCount, rackCount);

        List<Membership> memberships =
                InitialPlacement.computeMemberships(racks, PARTITION_COUNT, ReplicaLayout.OVERLAPPING);

        for (int node : racks.keySet()) {
            assertThat(memberships.stream()
                            .filter(membership -> membership.preferredLeader() == node)
                            .flatMap(membership -> membership.voters().stream())
                            .filter(voter -> voter != node)
                            .distinct())
                    .hasSizeBetween(minFollowerCount, 6);
        }
    }

    @ParameterizedTest
    @CsvSource({"DISJOINT,-179944016", "OVERLAPPING,-395584602"})
    void computesPlacementsOfExistingClusters(ReplicaLayout layout, int expectedHash) {
        var text = new StringBuilder();
        for (int nodeCount : List.of(3, 4, 5, 7, 12, 48)) {
            for (int rackCount : List.of(3, 4, nodeCount)) {
                InitialPlacement.computeMemberships(createRacks(nodeCount, rackCount), PARTITION_COUNT, layout)
                        .forEach(membership -> text.append(membership.voters()).append(membership.preferredLeader()));
            }
        }

        assertThat(text.toString().hashCode()).isEqualTo(expectedHash);
    }

    private static void assertBalanced(int nodeCount, int rackCount, ReplicaLayout layout) {
        NavigableMap<Integer, String> racks = createRacks(nodeCount, rackCount);

        List<Membership> memberships = InitialPlacement.computeMemberships(racks, PARTITION_COUNT, layout);

        assertThat(memberships)
                .hasSize(PARTITION_COUNT)
                .allSatisfy(membership -> assertThat(
                                membership.voters().stream().map(racks::get).distinct())
                        .hasSize(3));
        double expectedLeaderCount = (double) PARTITION_COUNT / nodeCount;
        for (int node : racks.keySet()) {
            long replicaCount = memberships.stream()
                    .filter(membership -> membership.isVoter(node))
                    .count();
            long leaderCount = memberships.stream()
                    .filter(membership -> membership.preferredLeader() == node)
                    .count();
            assertThat((double) replicaCount).isCloseTo(3 * expectedLeaderCount, Percentage.withPercentage(5));
            assertThat((double) leaderCount).isCloseTo(expectedLeaderCount, Percentage.withPercentage(10));
        }
    }

    @Test
    void givesEachOfFortyEightNodesTwoPeers() {
        List<Membership> memberships =
                InitialPlacement.computeMemberships(createRacks(48, 4), PARTITION_COUNT, ReplicaLayout.DISJOINT);

        assertThat(memberships.stream().map(Membership::voters).distinct()).hasSize(16);
    }

    @Test
    void refusesFewerRacksThanReplicas() {
        assertThatThrownBy(() -> InitialPlacement.computeMemberships(
                        createRacks(6, 2), PARTITION_COUNT, ReplicaLayout.OVERLAPPING))
                .hasMessageContaining("rack_count=2");
    }

    private static NavigableMap<Integer, String> createRacks(int nodeCount, int rackCount) {
        var racks = new TreeMap<Integer, String>();
        for (int node = 1; node <= nodeCount; node++) {
            racks.put(node, "rack-" + node % rackCount);
        }
        return racks;
    }
}
