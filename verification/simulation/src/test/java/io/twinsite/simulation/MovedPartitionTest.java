package io.twinsite.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Site;
import io.twinsite.raft.Membership;
import io.twinsite.simulation.cluster.ClusterSettings;
import io.twinsite.simulation.cluster.GroupId;
import io.twinsite.simulation.cluster.NodeDisks;
import io.twinsite.simulation.cluster.Replica;
import io.twinsite.simulation.cluster.Scheduler;
import io.twinsite.simulation.cluster.SimulatedCluster;
import io.twinsite.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MovedPartitionTest {
    private static final GroupId GROUP = new GroupId(Site.EAST, 0);
    private static final Membership TARGET = Membership.ofVoters(List.of(4, 5, 6), 4);
    private static final Duration STEP = Duration.ofMillis(100);

    private final Scheduler scheduler = new Scheduler(1);
    private final SimulatedCluster cluster =
            new SimulatedCluster(scheduler, ClusterSettings.drawSettings(scheduler, 6));
    private final List<SimulatedNode> initialMembers =
            cluster.getNodes(Site.EAST).subList(0, 3);
    private final List<SimulatedNode> replicaNodes = cluster.getNodes(Site.EAST).subList(3, 6);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void emptyInitialMembersStartNoSecondHistory(boolean areReplicaNodesStopped) {
        cluster.getNodes().forEach(SimulatedNode::startProcess);
        movePartition(cluster, GROUP);
        long historyId = getLeader().getRaftStatus().historyId();
        if (areReplicaNodesStopped) {
            replicaNodes.forEach(SimulatedNode::killProcess);
        }

        initialMembers.forEach(node -> node.replaceDisks(NodeDisks.createEmpty(cluster.getSettings())));
        initialMembers.forEach(SimulatedNode::startProcess);

        for (int step = 0; step < 200; step++) {
            if (step == 100) {
                replicaNodes.forEach(SimulatedNode::startProcess);
            }
            scheduler.runFor(STEP);
            assertThat(cluster.listReplicas(GROUP))
                    .filteredOn(replica -> initialMembers.contains(replica.node()))
                    .noneMatch(replica -> replica.getRaftStatus().hasData());
        }
        assertThat(getLeader().getRaftStatus().historyId()).isEqualTo(historyId);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void movesPartitionToNewPeersWithOtherShardCounts(long seed) {
        var seededScheduler = new Scheduler(seed);
        var mixedCluster = new SimulatedCluster(
                seededScheduler,
                ClusterSettings.drawSettings(seededScheduler, 6).withShardCounts(List.of(1, 2)));
        mixedCluster.getNodes().forEach(SimulatedNode::startProcess);

        movePartition(mixedCluster, new GroupId(Site.EAST, 1));
    }

    private static void movePartition(SimulatedCluster cluster, GroupId group) {
        for (int step = 0; step < 200; step++) {
            cluster.findLeader(group)
                    .ifPresent(leader -> leader.process()
                            .deliverInput(
                                    group.partition(),
                                    shard -> shard.getRaft().advanceMembership(group.partition(), TARGET)));
            cluster.getScheduler().runFor(STEP);
        }
        assertThat(cluster.findLeader(group).orElseThrow().getRaftStatus().membership())
                .isEqualTo(TARGET);
    }

    private Replica getLeader() {
        return cluster.findLeader(GROUP).orElseThrow();
    }
}
