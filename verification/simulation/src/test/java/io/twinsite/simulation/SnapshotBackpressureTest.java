package io.twinsite.simulation;

import static io.twinsite.model.Site.EAST;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.partition.api.Condition;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Update;
import io.twinsite.partition.shard.StoreSettings;
import io.twinsite.simulation.cluster.NodeDisks;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class SnapshotBackpressureTest {
    private static final int DOCUMENT_COUNT = 40;
    private static final int BODY_BYTES = 256 << 10;

    @RegisterExtension
    final ScenarioCluster scenario = new ScenarioCluster(StoreSettings.DEFAULTS);

    /** Each chunk fills the engine's buffer, so the receiver cannot take the next one until it has flushed. */
    @Test
    void waitsForNoRetransmissionAfterChunkThatFillsReceiver() {
        var cluster = scenario.getCluster();
        var scheduler = cluster.getScheduler();
        var group = cluster.getGroup(EAST, ScenarioCluster.createKey(0));
        IntStream.iterate(0, index -> index + 1)
                .mapToObj(ScenarioCluster::createKey)
                .filter(key -> cluster.getGroup(EAST, key).equals(group))
                .limit(DOCUMENT_COUNT)
                .forEach(key -> {
                    byte[] body = new byte[BODY_BYTES];
                    scheduler.getRandom().nextBytes(body);
                    scenario.executeRequest(EAST, new Request.Write(key, new Update.Put(0, body), Condition.NONE));
                });
        scenario.waitUntilQuiescent();
        LogCompaction.compactLog(scenario, group);
        var node = cluster.getNodes(EAST).getLast();
        long startNanos = scheduler.getNowNanos();

        node.replaceDisks(NodeDisks.createEmpty(cluster.getSettings()));
        node.startProcess();
        scenario.waitUntilQuiescent();

        assertThat(Duration.ofNanos(scheduler.getNowNanos() - startNanos)).isLessThan(Duration.ofSeconds(10));
    }
}
