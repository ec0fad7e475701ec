package io.twinsite.simulation;

import static io.twinsite.model.Site.EAST;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Key;
import io.twinsite.partition.api.Condition;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.api.Update;
import io.twinsite.partition.shard.StoreSettings;
import io.twinsite.simulation.cluster.GroupId;
import io.twinsite.simulation.cluster.Replica;
import io.twinsite.simulation.cluster.SimulatedCluster;
import io.twinsite.simulation.cluster.SimulatedNode;
import io.twinsite.testing.ExpectedFailure;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A forced recovery on an isolated former leader commits a write that its client saw no answer to. */
class UncommittedWriteRecoveryTest {
    private static final Key KEY = ScenarioCluster.createKey(0);

    @RegisterExtension
    final ScenarioCluster scenario = new ScenarioCluster(StoreSettings.DEFAULTS);

    private final SimulatedCluster cluster = scenario.getCluster();
    private final GroupId group = cluster.getGroup(EAST, KEY);

    @Test
    @ExpectedFailure(messagePattern = "conflict records after the merge")
    void recordsWriteThatWasReadAfterRecovery() {
        scenario.executeRequest(EAST, createPut("first"));
        scenario.waitUntilQuiescent();
        Replica formerLeader = cluster.findLeader(group).orElseThrow();
        SimulatedNode survivor = formerLeader.node();
        List<SimulatedNode> otherNodes =
                cluster.getNodes(EAST).stream().filter(node -> node != survivor).toList();
        Runnable healSurvivor = cluster.getNetwork()
                .addRule((sender, receiver, _) -> sender.equals(survivor.getId()) || receiver.equals(survivor.getId()));
        formerLeader
                .process()
                .deliverInput(group.partition(), shard -> shard.submitRequest(createPut("uncommitted"), _ -> {}));
        cluster.getScheduler().runFor(Duration.ofSeconds(5));
        scenario.executeRequest(EAST, createPut("acknowledged"));
        cluster.getScheduler().runFor(Duration.ofSeconds(2));

        otherNodes.forEach(SimulatedNode::cutPower);
        formerLeader
                .process()
                .deliverInput(
                        group.partition(),
                        shard -> shard.getRaft()
                                .forceRecovery(
                                        group.partition(),
                                        List.of(survivor.getId().number())));
        cluster.getScheduler().runFor(Duration.ofSeconds(20));
        assertThat(readBody()).isEqualTo("uncommitted");
        healSurvivor.run();
        cluster.getScheduler().runFor(Duration.ofSeconds(20));

        assertThat(readBody()).isEqualTo("acknowledged");
        assertThat(Stream.of(group, group.getPeer())
                        .flatMap(side -> cluster.findLeader(side).orElseThrow().listConflicts().stream())
                        .map(conflict -> new String(conflict.loserContent().body(), UTF_8)))
                .as("conflict records after the merge")
                .containsExactly("uncommitted");
    }

    private String readBody() {
        var found = (Response.Found) scenario.executeRequest(EAST, new Request.Get(KEY, true));
        return new String(found.document().content().body(), UTF_8);
    }

    private static Request createPut(String body) {
        return new Request.Write(KEY, new Update.Put(0, body.getBytes(UTF_8)), Condition.NONE);
    }
}
