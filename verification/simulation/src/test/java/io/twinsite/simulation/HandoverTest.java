package io.twinsite.simulation;

import static io.twinsite.model.Site.EAST;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Key;
import io.twinsite.partition.api.Condition;
import io.twinsite.partition.api.ErrorCode;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.api.Update;
import io.twinsite.partition.shard.StoreSettings;
import io.twinsite.simulation.cluster.Replica;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class HandoverTest {
    private static final Key KEY = ScenarioCluster.createKey(0);

    @RegisterExtension
    final ScenarioCluster scenario = new ScenarioCluster(StoreSettings.DEFAULTS);

    private Replica formerLeader;

    @BeforeEach
    void createDocument() {
        scenario.putDocument(EAST, 0);
        var cluster = scenario.getCluster();
        formerLeader = cluster.findLeader(cluster.getGroup(EAST, KEY)).orElseThrow();
    }

    @Test
    void retainsDrainedNodeInClusterMapUntilItsQueuedWriteIsAnswered() {
        lockDocument();
        var response = submitWrite();
        drainLeader();
        runFor(Duration.ofSeconds(25));
        var leaders = scenario.getCluster()
                .findLeader(formerLeader.group())
                .orElseThrow()
                .process()
                .getLeaders();
        int nodeNumber = formerLeader.node().getId().number();
        var retainingRevision = leaders.toClientRevision(leaders.getRevision());
        assertThat(leaders.isServingClients(nodeNumber)).isTrue();

        runFor(Duration.ofSeconds(10));

        assertThat(response.get()).isInstanceOf(Response.Written.class);
        assertThat(leaders.isServingClients(nodeNumber)).isFalse();
        assertThat(leaders.toClientRevision(leaders.getRevision())).isGreaterThan(retainingRevision);
    }

    @Test
    void retainsDrainedNodeInClusterMapUntilItsResponsesAreSent() {
        var hasUnsentResponses = new AtomicBoolean(true);
        formerLeader.getShard().setUnsentResponseCheck(hasUnsentResponses::get);
        drainLeader();
        runFor(Duration.ofSeconds(10));
        var leaders = scenario.getCluster()
                .findLeader(formerLeader.group())
                .orElseThrow()
                .process()
                .getLeaders();
        int nodeNumber = formerLeader.node().getId().number();
        assertThat(leaders.isServingClients(nodeNumber)).isTrue();

        hasUnsentResponses.set(false);
        runFor(Duration.ofSeconds(5));

        assertThat(leaders.isServingClients(nodeNumber)).isFalse();
    }

    @Test
    void retransmitsResultThatWasLost() {
        long token = lockDocument();
        var response = submitWrite();
        drainLeader();
        Runnable healAction = isolateFormerLeader();
        scenario.executeRequest(EAST, new Request.Write(KEY, new Update.Delete(), Condition.ofCas(token)));
        runFor(Duration.ofSeconds(3));
        assertThat(response).hasNullValue();

        healAction.run();

        assertThat(waitForErrorCode(response)).isEqualTo(ErrorCode.LOST_TO_HOLDER);
    }

    @Test
    void reportsUnknownOutcomesWhileCutOff() {
        long token = lockDocument();
        var queuedResponse = submitWrite();
        runFor(Duration.ofSeconds(1));
        isolateFormerLeader();

        var proposedResponse = submitRequest(new Request.Unlock(KEY, token));

        assertThat(waitForErrorCode(proposedResponse)).isEqualTo(ErrorCode.AMBIGUOUS);
        assertThat(waitForErrorCode(queuedResponse)).isEqualTo(ErrorCode.AMBIGUOUS);
    }

    private long lockDocument() {
        return ((Response.LockGranted) scenario.executeRequest(EAST, new Request.Lock(KEY, 30_000))).token();
    }

    private AtomicReference<Response> submitWrite() {
        return submitRequest(scenario.createPut(0));
    }

    private AtomicReference<Response> submitRequest(Request request) {
        var response = new AtomicReference<Response>();
        formerLeader
                .process()
                .deliverInput(formerLeader.group().partition(), shard -> shard.submitRequest(request, response::set));
        return response;
    }

    private void drainLeader() {
        formerLeader.process().deliverToAllShards(shard -> shard.setDrained(true));
        scenario.waitUntil(() -> !formerLeader.partition().isLeader());
    }

    private Runnable isolateFormerLeader() {
        var nodeId = formerLeader.node().getId();
        return scenario.getCluster()
                .getNetwork()
                .addRule((sender, receiver, _) -> sender.equals(nodeId) || receiver.equals(nodeId));
    }

    private ErrorCode waitForErrorCode(AtomicReference<Response> response) {
        scenario.waitUntil(() -> response.get() != null);
        return ((Response.Failure) response.get()).code();
    }

    private void runFor(Duration duration) {
        scenario.getCluster().getScheduler().runFor(duration);
    }
}
