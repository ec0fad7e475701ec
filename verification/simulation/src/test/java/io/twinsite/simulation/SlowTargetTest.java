package io.twinsite.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Content;
import io.twinsite.model.Mutation;
import io.twinsite.model.MutationView;
import io.twinsite.model.Site;
import io.twinsite.model.VersionVector;
import io.twinsite.partition.api.Condition;
import io.twinsite.partition.api.ErrorCode;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.api.Update;
import io.twinsite.partition.shard.StoreSettings;
import io.twinsite.simulation.cluster.GroupId;
import io.twinsite.simulation.cluster.Replica;
import io.twinsite.simulation.cluster.SimulatedCluster;
import io.twinsite.simulation.cluster.SimulatedNode;
import io.twinsite.simulation.workload.Profile;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Shards that are 100 times slower than a server's catch up on a backlog of replaced bodies. */
class SlowTargetTest {
    private static final int SMALL_WRITE_COUNT = 2000;
    private static final int LARGE_WRITE_COUNT = 600;
    private static final int WAITING_REQUEST_LIMIT = 128;

    @RegisterExtension
    final ScenarioCluster scenario = new ScenarioCluster(StoreSettings.DEFAULTS.withBacklogBudget(64 << 10));

    private final SimulatedCluster cluster = scenario.getCluster();

    /** In one turn, the range would outlast the election timeout. */
    @Test
    void keepsLeadershipWhileResolvingLongRange() {
        Runnable healLink = writeBacklog(SMALL_WRITE_COUNT);
        long expectedTerm = getTargetTerm();

        healLink.run();
        cluster.getScheduler().runFor(Duration.ofSeconds(20));

        assertThat(getTargetTerm()).as("term after the range").isEqualTo(expectedTerm);
        assertThat(getTargetLeader().partition().getInboundStream().getCommittedCheckpoint())
                .isEqualTo(SMALL_WRITE_COUNT + LARGE_WRITE_COUNT);
    }

    /** A write in the middle would make the range's successor lose, after its predecessors counted as applied. */
    @Test
    void delaysLocalWriteUntilRangeEnds() {
        startRange(writeBacklog(SMALL_WRITE_COUNT));

        assertThat(scenario.sendRequest(Site.WEST, scenario.createPut(0))).isInstanceOf(Response.Written.class);

        scenario.waitUntilQuiescent();
        assertThat(countLosers()).isLessThan(LARGE_WRITE_COUNT);
    }

    /** A client repeats a refused write, which would then replace the holder's without a conflict record. */
    @Test
    void logsWritesThatWaitForRangeAsLostToHolder() {
        Runnable healLink = writeBacklog(/* smallWriteCount= */ 0);
        var key = ScenarioCluster.createKey(0);
        scenario.putDocument(Site.WEST, 0);
        var lock = (Response.LockGranted) scenario.executeRequest(Site.WEST, new Request.Lock(key, 30_000));
        startRange(healLink);

        var update = new Update.Put(0, new byte[1]);
        var responses = new ArrayList<Response>();
        var partition = getTargetLeader().partition();
        IntStream.range(0, 200)
                .forEach(_ -> partition.submit(new Request.Write(key, update, Condition.NONE), responses::add));
        var holderResponses = new ArrayList<Response>();
        partition.submit(new Request.Write(key, update, Condition.ofCas(lock.token())), holderResponses::add);

        scenario.waitUntil(() -> !holderResponses.isEmpty());
        assertThat(holderResponses.getFirst()).isInstanceOf(Response.Written.class);
        scenario.waitUntil(() -> responses.size() == 200);
        assertThat(responses.subList(0, 200 - WAITING_REQUEST_LIMIT))
                .allMatch(response -> ScenarioCluster.hasError(response, ErrorCode.OVERLOADED));
        assertThat(responses.subList(200 - WAITING_REQUEST_LIMIT, 200))
                .allMatch(response -> ScenarioCluster.hasError(response, ErrorCode.LOST_TO_HOLDER));
        scenario.waitUntilQuiescent();
        assertThat(countLosers()).isEqualTo(LARGE_WRITE_COUNT + WAITING_REQUEST_LIMIT);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void suspendsExpiryOnlyWhileHoldersWriteWaitsForRange(boolean isUpdateValid) {
        var key = ScenarioCluster.createKey(0);
        var version = ((Response.Written) scenario.putDocument(Site.WEST, 0)).version();
        var lock = (Response.LockGranted) scenario.executeRequest(Site.WEST, new Request.Lock(key, 1000));
        var leader = getTargetLeader();
        var elided = new Mutation(1, Mutation.Kind.ELIDED, key, version, VersionVector.EMPTY, Content.EMPTY, 0);
        leader.partition().getRangeGuard().suspendCommit(List.of(MutationView.of(elided)));

        var put = new Update.Put(0, new byte[1]);
        var responses = new ArrayList<Response>();
        var holderResponses = new ArrayList<Response>();
        leader.partition().submit(new Request.Write(key, put, Condition.NONE), responses::add);
        leader.partition()
                .submit(
                        new Request.Write(
                                key,
                                isUpdateValid ? put : new Update.Increment(1, false, 0),
                                Condition.ofCas(lock.token())),
                        holderResponses::add);
        cluster.getScheduler().runFor(Duration.ofSeconds(2));
        leader.process()
                .deliverInput(
                        cluster.getGroup(Site.WEST, key).partition(),
                        _ -> leader.partition().getRangeGuard().resumeCommit());
        cluster.getScheduler().runFor(Duration.ofMillis(200));

        assertThat(holderResponses)
                .singleElement()
                .isInstanceOf(isUpdateValid ? Response.Written.class : Response.Failure.class);
        assertThat(responses)
                .singleElement()
                .matches(response -> isUpdateValid
                        ? ScenarioCluster.hasError(response, ErrorCode.LOST_TO_HOLDER)
                        : response instanceof Response.Written);
    }

    @Test
    void commitsNothingOfRangeWhoseLeaderFails() {
        startRange(writeBacklog(SMALL_WRITE_COUNT));
        Runnable healLink = scenario.cutLink();
        cluster.getScheduler().runFor(Duration.ofMillis(300));

        SimulatedNode leader = getTargetLeader().node();
        leader.killProcess();
        assertThat(scenario.putDocument(Site.WEST, 0)).isInstanceOf(Response.Written.class);
        leader.startProcess();
        healLink.run();

        scenario.waitUntilQuiescent();
        assertThat(countLosers()).isEqualTo(SMALL_WRITE_COUNT + LARGE_WRITE_COUNT);
    }

    @Test
    void completesRangeAfterLinkFails() {
        startRange(writeBacklog(SMALL_WRITE_COUNT));

        var _ = scenario.cutLink();

        scenario.waitUntil(
                () -> getTargetLeader().partition().getInboundStream().getCommittedCheckpoint() > SMALL_WRITE_COUNT);
    }

    /** Returns the action that heals the link. */
    private Runnable writeBacklog(int smallWriteCount) {
        Runnable healLink = scenario.cutLink();
        var put = new Request.Write(ScenarioCluster.createKey(0), new Update.Put(0, new byte[0]), Condition.NONE);
        IntStream.range(0, smallWriteCount).forEach(_ -> scenario.executeRequest(Site.EAST, put));
        IntStream.range(0, LARGE_WRITE_COUNT).forEach(_ -> scenario.putDocument(Site.EAST, 0));
        cluster.setCpuSlowdownFactor(Profile.OVERLOAD.getCpuSlowdownFactor());
        cluster.getNodes(Site.WEST).forEach(SimulatedNode::killProcess);
        cluster.getNodes(Site.WEST).forEach(SimulatedNode::startProcess);
        cluster.getScheduler().runFor(Duration.ofSeconds(20));
        return healLink;
    }

    private void startRange(Runnable healLink) {
        healLink.run();
        var stream = getTargetLeader().partition().getInboundStream();
        scenario.waitUntil(() -> stream.getAcceptedSequence() > 0);
        assertThat(stream.getAcceptedSequence()).isLessThan(SMALL_WRITE_COUNT / 4);
    }

    private long countLosers() {
        return getTargetLeader().partition().getQueries().getStatus().conflictsLost();
    }

    private Replica getTargetLeader() {
        GroupId group = cluster.getGroup(Site.WEST, ScenarioCluster.createKey(0));
        return cluster.findLeader(group).orElseThrow();
    }

    private long getTargetTerm() {
        return cluster.listReplicas(cluster.getGroup(Site.WEST, ScenarioCluster.createKey(0)))
                .getFirst()
                .getRaftStatus()
                .term();
    }
}
