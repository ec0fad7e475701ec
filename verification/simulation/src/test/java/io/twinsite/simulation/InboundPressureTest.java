package io.twinsite.simulation;

import static io.twinsite.model.Site.EAST;
import static io.twinsite.model.Site.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Site;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.shard.StoreSettings;
import io.twinsite.raft.RaftSettings;
import io.twinsite.simulation.cluster.Scheduler;
import io.twinsite.simulation.cluster.SimulatedCluster;
import io.twinsite.simulation.cluster.SimulatedNode;
import io.twinsite.simulation.workload.Operation;
import io.twinsite.storage.wal.WalOptions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A flush at east takes 2 s. Meanwhile west writes twice what east's engines hold, and east's own clients an eighth of it. */
class InboundPressureTest {
    private static final int FLUSH_BYTES = 1 << 20;
    private static final int STEP_COUNT = 200;
    private static final Duration STEP = Duration.ofMillis(10);
    private static final int WEST_WRITES_PER_STEP = 15;
    private static final int SHARED_KEY_COUNT = 4;

    @RegisterExtension
    final ScenarioCluster scenario = new ScenarioCluster(
            3,
            StoreSettings.DEFAULTS,
            RaftSettings.createDefault(ScenarioCluster.PARTITION_COUNT),
            new WalOptions(1, 1 << 20, 128),
            FLUSH_BYTES);

    private final SimulatedCluster cluster = scenario.getCluster();
    private final Scheduler scheduler = cluster.getScheduler();

    @Test
    void delaysNoLocalWriteWhileOtherSiteWritesSameKeys() {
        assertLocalWritesAreNotDelayed(cluster.getNodes(EAST), index -> index % SHARED_KEY_COUNT);
    }

    @Test
    void delaysNoLocalWriteWhileOtherSiteWritesOtherKeys() {
        assertLocalWritesAreNotDelayed(cluster.getNodes(EAST), index -> SHARED_KEY_COUNT + index);
    }

    @Test
    void delaysNoLocalWriteWhileOtherLeadersPassOtherSitesWritesToSlowNode() {
        var group = cluster.getGroup(EAST, ScenarioCluster.createKey(0));
        SimulatedNode node = cluster.findLeader(group).orElseThrow().node();

        assertLocalWritesAreNotDelayed(List.of(node), index -> SHARED_KEY_COUNT + index);
    }

    private void assertLocalWritesAreNotDelayed(List<SimulatedNode> slowNodes, IntUnaryOperator westKeyIndexes) {
        var eastWrites = new ArrayList<Operation>();
        int westWriteCount = 0;

        setFlushStalled(slowNodes, true);
        for (int step = 0; step < STEP_COUNT; step++) {
            submitWrite(EAST, step % SHARED_KEY_COUNT, eastWrites::add);
            for (int count = 0; count < WEST_WRITES_PER_STEP; count++) {
                submitWrite(WEST, westKeyIndexes.applyAsInt(westWriteCount++), _ -> {});
            }
            scheduler.runFor(STEP);
        }
        scenario.waitUntil(() -> eastWrites.size() == STEP_COUNT);
        setFlushStalled(slowNodes, false);
        scenario.waitUntilQuiescent();

        assertThat(listDistinctFailures(eastWrites)).isEmpty();
        assertThat(eastWrites.stream()
                        .mapToLong(write -> write.endNanos() - write.startNanos())
                        .max()
                        .orElseThrow())
                .isLessThan(Duration.ofMillis(100).toNanos());
    }

    private static List<Response> listDistinctFailures(List<Operation> writes) {
        return writes.stream()
                .map(Operation::response)
                .filter(response -> !(response instanceof Response.Written))
                .distinct()
                .toList();
    }

    private static void setFlushStalled(List<SimulatedNode> nodes, boolean isStalled) {
        nodes.forEach(node -> node.getProcess().getEngineEnvironment().setFlushStalled(isStalled));
    }

    private void submitWrite(Site site, int keyIndex, Consumer<Operation> listener) {
        Request put = scenario.createPut(keyIndex);
        long startNanos = scheduler.getNowNanos();
        var group = cluster.getGroup(site, put.key());
        cluster.findLeader(group)
                .orElseThrow()
                .process()
                .deliverInput(
                        group.partition(),
                        shard -> shard.submitRequest(
                                put,
                                response -> listener.accept(
                                        new Operation(site, put, startNanos, scheduler.getNowNanos(), response))));
    }
}
