package io.twinsite.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Site;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.shard.StoreSettings;
import io.twinsite.simulation.cluster.NodeDisks;
import io.twinsite.simulation.cluster.SimulatedCluster;
import io.twinsite.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.HashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** East is restored from old disks, and the link fails once east has detected the loss. */
class RestoredEmptyPartitionTest {
    @RegisterExtension
    final ScenarioCluster scenario = new ScenarioCluster(StoreSettings.DEFAULTS);

    private final SimulatedCluster cluster = scenario.getCluster();

    @Test
    void acceptsPutWithoutLinkIfCopyHasDocument() {
        scenario.putDocument(Site.EAST, 0);

        assertPutSucceedsAfterRestore();
    }

    @Test
    void acceptsPutWithoutLinkIfCopyIsEmpty() {
        assertPutSucceedsAfterRestore();
    }

    private void assertPutSucceedsAfterRestore() {
        var scheduler = cluster.getScheduler();
        var nodes = cluster.getNodes(Site.EAST);
        scheduler.runFor(Duration.ofSeconds(2));
        var oldDisks = new HashMap<SimulatedNode, NodeDisks>();
        nodes.forEach(node -> oldDisks.put(node, node.getDisks().copyDurableState(scheduler.getRandom())));
        scenario.putDocument(Site.EAST, 0);
        scenario.waitUntilQuiescent();
        nodes.forEach(SimulatedNode::killProcess);
        nodes.forEach(node -> node.replaceDisks(oldDisks.get(node)));
        cluster.getNetwork().addRule((sender, receiver, _) -> sender.site() != receiver.site() && hasDetectedLoss());
        nodes.forEach(SimulatedNode::startProcess);
        scheduler.runFor(Duration.ofSeconds(30));
        assertThat(hasDetectedLoss()).isTrue();

        assertThat(scenario.sendRequest(Site.EAST, scenario.createPut(0)))
                .as("put after the restore")
                .isInstanceOf(Response.Written.class);
    }

    private boolean hasDetectedLoss() {
        return cluster.listReplicas(cluster.getGroup(Site.EAST, ScenarioCluster.createKey(0))).stream()
                .anyMatch(replica ->
                        replica.getQueries().getStatus().recoveryState().hasLostHistory());
    }
}
