package io.twinsite.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinsite.model.Site;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.shard.StoreSettings;
import io.twinsite.shard.health.HealthReason;
import io.twinsite.shard.peer.NodeId;
import io.twinsite.simulation.cluster.GroupId;
import io.twinsite.simulation.cluster.Scheduler;
import io.twinsite.simulation.cluster.SimulatedCluster;
import io.twinsite.simulation.cluster.SimulatedNode;
import io.twinsite.simulation.fault.Degradation;
import io.twinsite.simulation.fault.DegradationFaults;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class NodeHealthTest {
    private static final NodeId EAST_2 = new NodeId(Site.EAST, 2);

    @RegisterExtension
    final ScenarioCluster scenario = new ScenarioCluster(StoreSettings.DEFAULTS);

    private final SimulatedCluster cluster = scenario.getCluster();
    private final Scheduler scheduler = cluster.getScheduler();
    private final SimulatedNode node = cluster.getNode(EAST_2);

    @BeforeEach
    void waitForStablePaths() {
        scheduler.runFor(DegradationTrial.PREPARATION_TIME);
    }

    @ParameterizedTest
    @EnumSource
    void movesLeadershipsOnlyOfNodeThatIsWorseThanItsPeers(Degradation kind) {
        writeContinuously(scenario, 0);
        DegradationTrial trial = createTrial(kind.getExpectedReason());

        trial.checkReaction(injectFault(kind));
    }

    @ParameterizedTest
    @ValueSource(ints = {20, 44})
    void movesNoLeadershipForSyncDelayOfHealthyVirtualDisk(int delayMillis) {
        writeContinuously(scenario, 0);
        DegradationTrial trial = createTrial(null);

        node.getProcess().setSyncDelay(Duration.ofMillis(delayMillis));

        trial.checkReaction(() -> node.getProcess().setSyncDelay(Duration.ZERO));
        assertThat(isHealthy(node)).isTrue();
    }

    @Test
    void trialFailsIfLeadershipsStay() {
        assertThatThrownBy(() -> createTrial(HealthReason.SLOW_DISK).checkReaction(() -> {}))
                .hasMessageContaining("no healthy leader");
    }

    @Test
    void trialFailsIfLeadershipsMoveWithoutCause() {
        DegradationTrial trial = createTrial(null);

        node.getProcess().deliverToAllShards(shard -> shard.setDrained(true));

        assertThatThrownBy(() -> trial.checkReaction(() -> {})).hasMessageContaining("moved without a cause");
    }

    @Test
    void replicatesDespiteOneBrokenPathBetweenSites() {
        var ends = Set.of(EAST_2, new NodeId(Site.WEST, 2));
        cluster.getNetwork().addRule((sender, receiver, _) -> ends.contains(sender) && ends.contains(receiver));

        for (int index = 0; index < 40; index++) {
            scenario.putDocument(Site.EAST, index);
        }

        scenario.waitUntilQuiescent();
        assertThat(node.getProcess().getHealthStatus().hasReason(HealthReason.CUT_FROM_OTHER_SITE))
                .isTrue();
    }

    @Test
    void blamesNoNodeForFailureOfAnother() {
        node.cutPower();

        for (int step = 0; step < 100; step++) {
            scheduler.runFor(Duration.ofMillis(100));
            assertThat(cluster.getNodes()).filteredOn(other -> other != node).allMatch(NodeHealthTest::isHealthy);
        }
    }

    @Test
    void doublesRecoveryTimeAfterEachRelapse() {
        var recoverySeconds = new ArrayList<Long>();
        for (int round = 0; round < 4; round++) {
            Runnable undoAction = injectFault(Degradation.LOW_IOPS);
            scenario.waitUntil(() -> !isHealthy(node));
            undoAction.run();
            long startNanos = scheduler.getNowNanos();
            scenario.waitUntil(() -> isHealthy(node));
            recoverySeconds.add(TimeUnit.NANOSECONDS.toSeconds(scheduler.getNowNanos() - startNanos));
        }

        assertThat(recoverySeconds).containsExactly(10L, 20L, 40L, 40L);
    }

    private DegradationTrial createTrial(HealthReason expectedReason) {
        return new DegradationTrial(cluster, scheduler::runFor, node, expectedReason);
    }

    private Runnable injectFault(Degradation kind) {
        return new DegradationFaults(cluster).injectFault(kind, node);
    }

    static void writeContinuously(ScenarioCluster scenario, int index) {
        SimulatedCluster cluster = scenario.getCluster();
        Request request = scenario.createPut(index % 20);
        GroupId group = cluster.getGroup(Site.EAST, request.key());
        cluster.findLeader(group)
                .ifPresent(leader -> leader.process()
                        .deliverInput(group.partition(), shard -> shard.submitRequest(request, _ -> {})));
        cluster.getScheduler()
                .scheduleAfter(TimeUnit.MILLISECONDS.toNanos(20), () -> writeContinuously(scenario, index + 1));
    }

    private static boolean isHealthy(SimulatedNode node) {
        return node.getProcess().getHealthStatus().findings().isEmpty();
    }
}
