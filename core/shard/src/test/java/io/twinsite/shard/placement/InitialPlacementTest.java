package io.twinsite.shard.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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
        NavigableMap<Integer, String> racks = createRacks(nodeCount, rackCount);

        List<Membership> memberships = InitialPlacement.computeMemberships(racks, PARTITION_COUNT);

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
        List<Membership> memberships = InitialPlacement.computeMemberships(createRacks(48, 4), PARTITION_COUNT);

        assertThat(memberships.stream().map(Membership::voters).distinct()).hasSize(16);
    }

    @Test
    void refusesFewerRacksThanReplicas() {
        assertThatThrownBy(() -> InitialPlacement.computeMemberships(createRacks(6, 2), PARTITION_COUNT))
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
