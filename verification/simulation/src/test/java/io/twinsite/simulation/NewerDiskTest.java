package io.twinsite.simulation;

import static io.twinsite.model.Site.EAST;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.partition.api.Response;
import io.twinsite.partition.shard.StoreSettings;
import io.twinsite.simulation.cluster.NodeDisks;
import io.twinsite.simulation.cluster.SimulatedCluster;
import io.twinsite.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class NewerDiskTest {
    @RegisterExtension
    final ScenarioCluster scenario = new ScenarioCluster(StoreSettings.DEFAULTS);

    private final SimulatedCluster cluster = scenario.getCluster();

    @Test
    void salvagesAcknowledgedWriteBeyondStoredCommitIndex() {
        var scheduler = cluster.getScheduler();
        List<SimulatedNode> nodes = cluster.getNodes(EAST);
        Runnable healLink = scenario.cutLink();
        scheduler.runFor(Duration.ofSeconds(5));
        List<NodeDisks> oldDisks = nodes.stream().map(this::copyDisks).toList();
        assertThat(scenario.putDocument(EAST, 0)).isInstanceOf(Response.Written.class);
        scheduler.runFor(Duration.ofMillis(10));
        SimulatedNode node = cluster.listReplicas(cluster.getGroup(EAST, ScenarioCluster.createKey(0))).stream()
                .filter(replica -> !replica.partition().isLeader())
                .findFirst()
                .orElseThrow()
                .node();
        NodeDisks newerDisks = copyDisks(node);
        nodes.forEach(other -> other.replaceDisks(oldDisks.get(nodes.indexOf(other))));
        scheduler.runFor(Duration.ofSeconds(10));
        nodes.forEach(SimulatedNode::startProcess);
        healLink.run();
        scenario.waitUntilQuiescent();

        node.replaceDisks(newerDisks);
        node.startProcess();
        scheduler.runFor(Duration.ofSeconds(10));

        assertThat(node.getSalvage().listWrites()).as("salvaged writes").hasSize(1);
    }

    private NodeDisks copyDisks(SimulatedNode node) {
        return node.getDisks().copyDurableState(cluster.getScheduler().getRandom());
    }
}
