package io.twinsite.simulation;

import static io.twinsite.model.Site.EAST;
import static io.twinsite.model.Site.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.partition.api.ChangeCursor;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.shard.StoreSettings;
import io.twinsite.simulation.cluster.GroupId;
import io.twinsite.simulation.cluster.NodeDisks;
import io.twinsite.simulation.cluster.SimulatedCluster;
import io.twinsite.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

    /**
     * The fork precedes all listed term skips, so the replica only suspects it, and keeps its state until a snapshot. With
     * three later changes, both branches end with the same replicated write at the same change sequence.
     */
    @ParameterizedTest
    @ValueSource(ints = {0, 3})
    void replacesChangeFeedOfSuspectedFork(int laterChangeCount) {
        var scheduler = cluster.getScheduler();
        List<SimulatedNode> nodes = cluster.getNodes(EAST);
        var group = cluster.getGroup(EAST, ScenarioCluster.createKey(0));
        int otherIndex = IntStream.range(1, 100)
                .filter(index ->
                        cluster.getGroup(EAST, ScenarioCluster.createKey(index)).equals(group))
                .findFirst()
                .orElseThrow();
        scenario.putDocument(EAST, 0);
        scenario.waitUntilQuiescent();
        Runnable healLink =
                cluster.getNetwork().addRule((sender, receiver, _) -> sender.site() == EAST && receiver.site() == WEST);
        List<NodeDisks> oldDisks = nodes.stream().map(this::copyDisks).toList();
        IntStream.range(0, 3).forEach(_ -> scenario.putDocument(EAST, 0));
        scenario.putDocument(WEST, otherIndex);
        scheduler.runFor(Duration.ofSeconds(5));
        SimulatedNode node = nodes.getLast();
        NodeDisks newerDisks = copyDisks(node);
        nodes.forEach(other -> other.replaceDisks(oldDisks.get(nodes.indexOf(other))));
        nodes.forEach(SimulatedNode::startProcess);
        IntStream.range(0, laterChangeCount).forEach(_ -> scenario.putDocument(EAST, 0));
        healLink.run();
        scenario.waitUntilQuiescent();
        for (int restartCount = 0; restartCount < 100; restartCount++) {
            nodes.forEach(SimulatedNode::cutPower);
            nodes.forEach(SimulatedNode::startProcess);
            scheduler.runFor(Duration.ofSeconds(3));
        }
        scenario.waitUntilQuiescent();

        node.replaceDisks(newerDisks);
        node.startProcess();
        scheduler.runFor(Duration.ofSeconds(10));

        assertThat(node.getSalvage().listWrites()).as("salvaged writes").hasSize(3);
        assertIdenticalFeeds(group);
        node.cutPower();
        node.startProcess();
        scheduler.runFor(Duration.ofSeconds(5));
        assertIdenticalFeeds(group);
    }

    private void assertIdenticalFeeds(GroupId group) {
        var feeds = cluster.listReplicas(group).stream()
                .map(replica -> replica.getQueries()
                        .readChanges(ChangeCursor.ofSequence(0), 100)
                        .changes())
                .toList();
        assertThat(feeds).hasSize(3).containsOnly(feeds.getFirst());
    }

    private NodeDisks copyDisks(SimulatedNode node) {
        return node.getDisks().copyDurableState(cluster.getScheduler().getRandom());
    }
}
