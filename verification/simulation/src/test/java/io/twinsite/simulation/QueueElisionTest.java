package io.twinsite.simulation;

import static io.twinsite.model.Site.EAST;
import static io.twinsite.model.Site.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Key;
import io.twinsite.partition.api.Condition;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.api.Update;
import io.twinsite.partition.shard.DrainBudget;
import io.twinsite.partition.shard.StoreSettings;
import io.twinsite.simulation.cluster.Replica;
import io.twinsite.simulation.cluster.SimulatedCluster;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** West's large writes wait behind a lock at east, whose other queues take half of the drain budget. */
class QueueElisionTest {
    private static final Key KEY = ScenarioCluster.createKey(0);
    private static final int BODY_BYTES = 32 << 10;

    @RegisterExtension
    final ScenarioCluster scenario = new ScenarioCluster(StoreSettings.DEFAULTS);

    private final SimulatedCluster cluster = scenario.getCluster();
    private final List<byte[]> bodies =
            IntStream.range(0, 20).mapToObj(QueueElisionTest::createBody).toList();
    private long token;

    @BeforeEach
    void queueReplicatedWrites() {
        scenario.putDocument(EAST, 0);
        scenario.waitUntilQuiescent();
        token = ((Response.LockGranted) scenario.executeRequest(EAST, new Request.Lock(KEY, 30_000))).token();
        getDrainBudget().addDrainNanos(DrainBudget.MAX_DRAIN_TIME.toNanos() / 2);
        bodies.forEach(body -> scenario.executeRequest(WEST, createPut(body, Condition.NONE)));
        scenario.waitUntil(() -> getLeader().getQueries().getStatus().deferredCount() == bodies.size());
    }

    @Test
    void drainsOnlyTheLastBody() {
        getDrainBudget().addDrainNanos(-DrainBudget.estimateDrainNanos(bodies.size(), 2 * BODY_BYTES));
        assertThat(getDrainBudget().isHalfUsed())
                .as("the queue counts for more than two bodies")
                .isFalse();

        scenario.executeRequest(EAST, new Request.Unlock(KEY, token));
        scenario.waitUntilQuiescent();

        var found = (Response.Found) scenario.getDocument(EAST, 0);
        assertThat(found.document().content().body()).isEqualTo(bodies.getLast());
        assertThat(getLeader().listConflicts()).isEmpty();
        assertThat(getLeader().getQueries().getStatus().missingBodyCount()).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void recordsEveryLoserWithItsBody(boolean failsOver) {
        if (failsOver) {
            var node = getLeader().node();
            node.cutPower();
            node.startProcess();
        }

        scenario.executeRequest(EAST, createPut(new byte[1], Condition.ofCas(token)));
        scenario.waitUntilQuiescent();

        assertThat(getLeader().listConflicts())
                .extracting(conflict -> conflict.loserContent().body())
                .containsExactlyInAnyOrderElementsOf(bodies);
    }

    private Replica getLeader() {
        return cluster.findLeader(cluster.getGroup(EAST, KEY)).orElseThrow();
    }

    private DrainBudget getDrainBudget() {
        return getLeader().getShard().getStoreContext().getResourceLimits().getDrainBudget();
    }

    private static Request createPut(byte[] body, Condition condition) {
        return new Request.Write(KEY, new Update.Put(0, body), condition);
    }

    private static byte[] createBody(int seed) {
        byte[] body = new byte[BODY_BYTES];
        new SplittableRandom(seed).nextBytes(body);
        return body;
    }
}
