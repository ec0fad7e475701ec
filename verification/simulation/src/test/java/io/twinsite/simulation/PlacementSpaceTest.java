package io.twinsite.simulation;

import static io.twinsite.model.Site.EAST;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.partition.api.Response;
import io.twinsite.partition.shard.StoreSettings;
import io.twinsite.raft.Membership;
import io.twinsite.raft.RaftSettings;
import io.twinsite.simulation.cluster.GroupId;
import io.twinsite.simulation.cluster.SimulatedCluster;
import io.twinsite.simulation.cluster.SimulatedNode;
import io.twinsite.simulation.cluster.SimulatedVolume;
import io.twinsite.storage.wal.WalOptions;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The coordinator replaces a dead node while other nodes have little free space. */
class PlacementSpaceTest {
    private static final Duration REPLACEMENT_DELAY = Duration.ofSeconds(20);
    private static final Duration REPLACEMENT_TIMEOUT = REPLACEMENT_DELAY.plusSeconds(60);
    private static final long RESERVE_BYTES = SimulatedVolume.RESERVE.reserveBytes();

    @Nested
    class FourNodes {
        @RegisterExtension
        final ScenarioCluster scenario = createScenario(4, 4);

        @Test
        void acceptsPutsIfSurvivorsLackSpaceForMoreReplicas() {
            SimulatedCluster cluster = scenario.getCluster();
            List<SimulatedNode> nodes = cluster.getNodes(EAST);
            putDocuments(scenario, 1600);
            scenario.waitUntilQuiescent();
            nodes.forEach(node -> node.getVolume().limitCapacity(RESERVE_BYTES + (256 << 10)));
            nodes.getLast().killProcess();
            putDocuments(scenario, 8);

            cluster.getScheduler().runFor(REPLACEMENT_TIMEOUT);

            assertThat(scenario.putDocument(EAST, 0))
                    .as("put after the replacement delay")
                    .isInstanceOf(Response.Written.class);

            nodes.forEach(node -> node.getVolume().removeLimit());
            scenario.waitUntil(() -> cluster.getGroups().stream()
                    .filter(group -> group.site() == EAST)
                    .allMatch(group -> cluster.findLeader(group)
                            .filter(leader ->
                                    leader.getRaftStatus().membership().voters().equals(List.of(1, 2, 3)))
                            .isPresent()));
        }
    }

    @Nested
    class FiveNodes {
        @RegisterExtension
        final ScenarioCluster scenario = createScenario(5, 16);

        @Test
        void replacesDeadNodeWhileAnotherIsFull() {
            SimulatedCluster cluster = scenario.getCluster();
            List<SimulatedNode> nodes = cluster.getNodes(EAST);
            putDocuments(scenario, 100);
            nodes.get(3).getVolume().limitFreeSpace(RESERVE_BYTES / 5);

            nodes.getLast().killProcess();
            cluster.getScheduler().runFor(REPLACEMENT_TIMEOUT);

            assertThat(cluster.getGroups().stream()
                            .filter(group -> group.site() == EAST)
                            .filter(group -> cluster.findLeader(group)
                                    .orElseThrow()
                                    .getRaftStatus()
                                    .membership()
                                    .isMember(nodes.getLast().getId().number())))
                    .as("groups that include the dead node")
                    .isEmpty();
        }
    }

    @Nested
    class OneLargePartition {
        @RegisterExtension
        final ScenarioCluster scenario = createScenario(4, 16);

        private final SimulatedCluster cluster = scenario.getCluster();
        private final GroupId group = cluster.getGroup(EAST, ScenarioCluster.createKey(0));

        @Test
        void repeatsNoMoveThatRanOutOfSpace() {
            killVoterOfLargePartition().getVolume().limitCapacity(RESERVE_BYTES * 9 / 4);

            int moveCount = 0;
            boolean hadLearner = false;
            for (int step = 0; step < 8000; step++) {
                cluster.getScheduler().runFor(Duration.ofMillis(10));
                boolean hasLearner = cluster.findLeader(group)
                        .filter(leader ->
                                !leader.getRaftStatus().membership().learners().isEmpty())
                        .isPresent();
                moveCount += hasLearner && !hadLearner ? 1 : 0;
                hadLearner = hasLearner;
            }

            assertThat(moveCount).isOne();
        }

        @ParameterizedTest
        @ValueSource(ints = {1, 8})
        void repeatsMoveAfterAnotherProgramFreesSpace(int shortageSeconds) {
            SimulatedNode receiver = killVoterOfLargePartition();
            int receiverNumber = receiver.getId().number();
            receiver.getVolume().limitCapacity(RESERVE_BYTES * 20);
            cluster.getScheduler().runFor(REPLACEMENT_DELAY.minusSeconds(5));
            receiver.getProcess().getEngineEnvironment().setFlushStalled(true);
            scenario.waitUntil(() -> getMembership().learners().contains(receiverNumber));

            receiver.getVolume().limitFreeSpace(RESERVE_BYTES / 2);
            cluster.getScheduler().runFor(Duration.ofSeconds(shortageSeconds));
            assertThat(getMembership().isMember(receiverNumber)).isFalse();
            receiver.getProcess().getEngineEnvironment().setFlushStalled(false);
            receiver.getVolume().removeLimit();
            receiver.getVolume().limitCapacity(RESERVE_BYTES * 15);
            cluster.getScheduler().runFor(Duration.ofSeconds(20));

            assertThat(getMembership().voters()).contains(receiverNumber);
        }

        /** Returns the only node that can replace the voter. */
        private SimulatedNode killVoterOfLargePartition() {
            IntStream.iterate(0, index -> index + 1)
                    .filter(index -> cluster.getGroup(EAST, ScenarioCluster.createKey(index))
                            .equals(group))
                    .limit(800)
                    .forEach(index -> scenario.putDocument(EAST, index));
            scenario.waitUntilQuiescent();
            Membership membership = getMembership();
            cluster.getNodes(EAST).get(membership.voters().getLast() - 1).killProcess();
            return cluster.getNodes(EAST).stream()
                    .filter(node -> !membership.isMember(node.getId().number()))
                    .findFirst()
                    .orElseThrow();
        }

        private Membership getMembership() {
            return cluster.findLeader(group).orElseThrow().getRaftStatus().membership();
        }
    }

    private static ScenarioCluster createScenario(int nodesPerSite, int partitionCount) {
        var scenario = new ScenarioCluster(
                nodesPerSite,
                StoreSettings.DEFAULTS,
                RaftSettings.createDefault(partitionCount),
                new WalOptions(1, 64 << 10, 4));
        scenario.getCluster().enableCoordinators(REPLACEMENT_DELAY);
        return scenario;
    }

    private static void putDocuments(ScenarioCluster scenario, int documentCount) {
        IntStream.range(0, documentCount)
                .forEach(index -> assertThat(scenario.putDocument(EAST, index)).isInstanceOf(Response.Written.class));
    }
}
