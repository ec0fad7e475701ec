package io.twinsite.simulation;

import static io.twinsite.model.Site.EAST;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Key;
import io.twinsite.model.Version;
import io.twinsite.partition.api.Condition;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.api.Update;
import io.twinsite.partition.shard.StoreSettings;
import io.twinsite.simulation.check.Invariants;
import io.twinsite.simulation.cluster.SimulatedCluster;
import io.twinsite.simulation.workload.Workload;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Tests the checker on a cluster whose clocks are all ahead at its first boot. */
class ClockCorrectionTest {
    private static final Duration CLOCK_OFFSET = Duration.ofHours(1);
    private static final Duration SETTLING_DURATION = Duration.ofSeconds(10);
    private static final Update PUT = new Update.Put(0, new byte[1]);

    @RegisterExtension
    final ScenarioCluster scenario =
            new ScenarioCluster(StoreSettings.DEFAULTS.withRetentions(Duration.ofSeconds(2), null));

    private final SimulatedCluster cluster = scenario.getCluster();
    private final Invariants invariants = new Invariants(cluster);

    ClockCorrectionTest() {
        cluster.setApplyListener(invariants::onEntriesApplied);
        stepClocks(CLOCK_OFFSET);
    }

    @Test
    void acceptsWriteToDocumentThatIsDatedAbovePurgeFloorInFuture() {
        List<Key> keys = IntStream.iterate(0, index -> index + 1)
                .mapToObj(ScenarioCluster::createKey)
                .filter(key -> cluster.getGroup(EAST, key).partition() == 0)
                .limit(2)
                .toList();
        writeDocument(keys.getFirst(), new Update.Delete());
        Version futureVersion = writeDocument(keys.getLast(), PUT);
        cluster.getScheduler().runFor(SETTLING_DURATION);
        stepClocks(CLOCK_OFFSET.negated());
        cluster.getScheduler().runFor(SETTLING_DURATION);

        var workload = new Workload(cluster, invariants);
        workload.startProbes(List.of(keys.getLast()));
        scenario.waitUntil(workload::isIdle);

        var found = (Response.Found) scenario.executeRequest(EAST, new Request.Get(keys.getLast(), true));
        assertThat(Duration.ofNanos(found.document().metadata().version().timestamp() - futureVersion.timestamp()))
                .isBetween(Duration.ofSeconds(30), Duration.ofSeconds(32));
    }

    private Version writeDocument(Key key, Update update) {
        return ((Response.Written) scenario.executeRequest(EAST, new Request.Write(key, update, Condition.NONE)))
                .version();
    }

    private void stepClocks(Duration step) {
        cluster.getNodes().forEach(node -> node.stepClock(step.toNanos()));
    }
}
