package io.twinsite.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Site;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.shard.StoreSettings;
import io.twinsite.simulation.cluster.GroupId;
import io.twinsite.simulation.cluster.NodeDisks;
import io.twinsite.simulation.cluster.Scheduler;
import io.twinsite.simulation.cluster.SimulatedCluster;
import io.twinsite.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** West has no quorum, so no new leader at east completes a handshake. */
class RestartBesideLeaderlessSiteTest {
    private static final Request READ = new Request.Get(ScenarioCluster.createKey(0), true);

    @RegisterExtension
    final ScenarioCluster scenario = new ScenarioCluster(StoreSettings.DEFAULTS);

    private final SimulatedCluster cluster = scenario.getCluster();
    private final Scheduler scheduler = cluster.getScheduler();
    private final GroupId group = cluster.getGroup(Site.EAST, READ.key());
    private final List<SimulatedNode> nodes = cluster.getNodes(Site.EAST);
    private final List<SimulatedNode> westMajority = cluster.getNodes(Site.WEST).subList(0, 2);

    @BeforeEach
    void stopWestMajority() {
        scenario.putDocument(Site.EAST, 0);
        scenario.waitUntilQuiescent();
        westMajority.forEach(SimulatedNode::killProcess);
    }

    @Test
    void servesWithoutWaitWhenRestartedReplicaLeadsAgain() {
        SimulatedNode preferredLeader = findLeaderNode();
        for (SimulatedNode node : nodes) {
            restartNode(node);
        }

        preferredLeader.killProcess();
        findLeaderNode();
        preferredLeader.startProcess();
        scenario.waitUntil(() -> findLeaderNode() == preferredLeader);

        long startNanos = scheduler.getNowNanos();
        assertThat(scenario.executeRequest(Site.EAST, READ)).isInstanceOf(Response.Found.class);
        assertThat(Duration.ofNanos(scheduler.getNowNanos() - startNanos)).isLessThan(Duration.ofMillis(50));
    }

    /** The restored disks hold a confirmation, which the first leader after the restore must not pass on. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void returnsNoOldVersionAfterRestoreAndFailover(boolean restartsFollower) {
        restartNode(findLeaderNode());
        var oldDisks = new HashMap<SimulatedNode, NodeDisks>();
        nodes.forEach(node -> oldDisks.put(node, node.getDisks().copyDurableState(scheduler.getRandom())));
        westMajority.forEach(SimulatedNode::startProcess);
        var written = (Response.Written) scenario.putDocument(Site.EAST, 0);
        scenario.waitUntilQuiescent();
        westMajority.forEach(SimulatedNode::killProcess);

        nodes.forEach(SimulatedNode::killProcess);
        nodes.forEach(node -> node.replaceDisks(oldDisks.get(node)));
        nodes.forEach(SimulatedNode::startProcess);
        SimulatedNode firstLeader = findLeaderNode();
        scheduler.runFor(Duration.ofSeconds(5));
        if (restartsFollower) {
            restartNode(nodes.get((nodes.indexOf(firstLeader) + 1) % nodes.size()));
        }
        findLeaderNode().killProcess();
        scheduler.scheduleAfter(
                Duration.ofSeconds(10).toNanos(), () -> westMajority.forEach(SimulatedNode::startProcess));

        var found = (Response.Found) scenario.executeRequest(Site.EAST, READ);
        assertThat(found.document().metadata().version()).isEqualTo(written.version());
    }

    private void restartNode(SimulatedNode node) {
        node.killProcess();
        findLeaderNode();
        node.startProcess();
        scheduler.runFor(Duration.ofSeconds(10));
    }

    private SimulatedNode findLeaderNode() {
        scenario.waitUntil(() -> cluster.findLeader(group).isPresent());
        return cluster.findLeader(group).orElseThrow().node();
    }
}
