package io.twinsite.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinsite.model.Site;
import io.twinsite.partition.shard.StoreSettings;
import io.twinsite.raft.GroupStatus.BlockedCause;
import io.twinsite.simulation.check.Invariants;
import io.twinsite.simulation.cluster.Replica;
import io.twinsite.simulation.cluster.SimulatedCluster;
import io.twinsite.simulation.cluster.SimulatedNode;
import io.twinsite.simulation.workload.Profile;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tests the checker itself, with the slow CPUs of {@link Profile#OVERLOAD}. */
class PlannedHandoversTest {
    private static final int LARGE_FRAME_BYTES = 256 << 10;

    @RegisterExtension
    final ScenarioCluster scenario = new ScenarioCluster(StoreSettings.DEFAULTS);

    private final SimulatedCluster cluster = scenario.getCluster();
    private final Invariants invariants = new Invariants(cluster);

    PlannedHandoversTest() {
        cluster.setCpuSlowdownFactor(Profile.OVERLOAD.getCpuSlowdownFactor());
    }

    @BeforeEach
    void startChecker() {
        invariants.checkPlannedHandovers();
        invariants.onTimeElapsed(0);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 128})
    void acceptsUnreadyLeaderWhileLargeFramesPauseItsFollowers(int fragmentCount) {
        Replica leader = getLeader();

        sendLargeFramesToFollowers(fragmentCount);
        scenario.waitUntil(() -> leader.getRaftStatus().blockedCause() == BlockedCause.QUORUM_UNAVAILABLE);

        invariants.onTimeElapsed(0);
        assertThat(leader.getRaftStatus().awaitedNodes()).hasSize(2);
    }

    @Test
    void reportsUnreadyLeaderAfterSuchPauseHasEnded() {
        sendLargeFramesToFollowers(1);
        cluster.getScheduler().runFor(Duration.ofSeconds(5));
        Replica leader = getLeader();

        listFollowerNodes().forEach(SimulatedNode::killProcess);
        scenario.waitUntil(() -> leader.getRaftStatus().blockedCause() == BlockedCause.QUORUM_UNAVAILABLE);

        assertThatThrownBy(() -> invariants.onTimeElapsed(0)).hasMessageContaining("made a node unready");
    }

    private void sendLargeFramesToFollowers(int fragmentCount) {
        for (SimulatedNode node : listFollowerNodes()) {
            for (int index = 0; index < fragmentCount; index++) {
                node.getProcess().queueInput(0, LARGE_FRAME_BYTES / fragmentCount, _ -> {});
            }
        }
    }

    private List<SimulatedNode> listFollowerNodes() {
        return cluster.getNodes(Site.EAST).stream()
                .filter(node -> node != getLeader().node())
                .toList();
    }

    private Replica getLeader() {
        return cluster.findLeader(cluster.getGroup(Site.EAST, ScenarioCluster.createKey(0)))
                .orElseThrow();
    }
}
