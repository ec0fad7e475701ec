package io.twinsite.simulation;

import static io.twinsite.model.Site.EAST;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Key;
import io.twinsite.partition.api.AttributeEdit;
import io.twinsite.partition.api.Condition;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.api.Update;
import io.twinsite.partition.shard.StoreSettings;
import io.twinsite.simulation.cluster.GroupId;
import io.twinsite.simulation.cluster.Replica;
import io.twinsite.simulation.cluster.SimulatedCluster;
import io.twinsite.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A forced recovery on an isolated former leader commits a write that its client saw no answer to. */
class UncommittedWriteRecoveryTest {
    private static final Key KEY = ScenarioCluster.createKey(0);

    @RegisterExtension
    final ScenarioCluster scenario = new ScenarioCluster(StoreSettings.DEFAULTS);

    private final SimulatedCluster cluster = scenario.getCluster();
    private final GroupId group = cluster.getGroup(EAST, KEY);
    private Replica formerLeader;
    private Runnable healSurvivor;

    @ParameterizedTest
    @ValueSource(ints = {0, 3})
    void recordsWriteThatWasReadAfterRecovery(int transferCount) {
        scenario.executeRequest(EAST, createPut("first"));
        scenario.waitUntilQuiescent();
        isolateLeader(createPut("uncommitted"));
        for (int count = 0; count < transferCount; count++) {
            scenario.executeRequest(EAST, createPut("replaced"));
            transferLeadership();
        }

        assertOnlyUncommittedWriteIsRecorded();
    }

    @Test
    void recordsWriteThatFollowsUncommittedBranchRenewal() {
        scenario.executeRequest(EAST, createPut("first"));
        scenario.waitUntilQuiescent();
        var edit = new Update.Edit(List.of(AttributeEdit.ofUpsert("_import", "1")), null);
        isolateLeader(new Request.Write(KEY, edit, Condition.EXISTS), createPut("uncommitted"));

        assertOnlyUncommittedWriteIsRecorded();
    }

    @Test
    void recordsNoCommittedWriteThatNextLeaderHasSent() {
        scenario.waitUntilQuiescent();
        Runnable healLink = scenario.cutLink();
        scenario.executeRequest(EAST, createPut("first"));
        scenario.executeRequest(EAST, createPut("second"));
        isolateLeader(createPut("uncommitted"));
        healLink.run();

        assertOnlyUncommittedWriteIsRecorded();
    }

    private void isolateLeader(Request... uncommittedRequests) {
        formerLeader = cluster.findLeader(group).orElseThrow();
        var survivorId = formerLeader.node().getId();
        healSurvivor = cluster.getNetwork()
                .addRule((sender, receiver, _) -> sender.equals(survivorId) || receiver.equals(survivorId));
        for (Request request : uncommittedRequests) {
            formerLeader.process().deliverInput(group.partition(), shard -> shard.submitRequest(request, _ -> {}));
        }
        cluster.getScheduler().runFor(Duration.ofSeconds(5));
    }

    private void transferLeadership() {
        SimulatedNode leader = cluster.findLeader(group).orElseThrow().node();
        leader.getProcess().deliverToAllShards(shard -> shard.setDrained(true));
        scenario.waitUntil(() ->
                cluster.findLeader(group).filter(next -> next.node() != leader).isPresent());
        leader.getProcess().deliverToAllShards(shard -> shard.setDrained(false));
        cluster.getScheduler().runFor(Duration.ofSeconds(1));
    }

    private void assertOnlyUncommittedWriteIsRecorded() {
        scenario.executeRequest(EAST, createPut("acknowledged"));
        cluster.getScheduler().runFor(Duration.ofSeconds(10));
        SimulatedNode survivor = formerLeader.node();
        cluster.getNodes(EAST).stream().filter(node -> node != survivor).forEach(SimulatedNode::cutPower);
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
