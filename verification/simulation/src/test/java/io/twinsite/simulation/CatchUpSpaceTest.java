package io.twinsite.simulation;

import static io.twinsite.model.Site.EAST;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.partition.api.Condition;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.api.Update;
import io.twinsite.partition.shard.StoreSettings;
import io.twinsite.shard.space.SpaceLevel;
import io.twinsite.simulation.cluster.Scheduler;
import io.twinsite.simulation.cluster.SimulatedCluster;
import io.twinsite.simulation.cluster.SimulatedVolume;
import io.twinsite.storage.wal.WalOptions;
import io.twinsite.testing.ExpectedFailure;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A node below half of its reserve has fallen behind, and the leaders' logs still hold all that it lacks. */
class CatchUpSpaceTest {
    private static final int OLD_DOCUMENT_COUNT = 200;
    private static final int DOCUMENT_COUNT = 600;

    @RegisterExtension
    final ScenarioCluster scenario = new ScenarioCluster(
            StoreSettings.DEFAULTS, BothSitesFullTest.createRaftSettings(), new WalOptions(1, 64 << 10, 256));

    private final SimulatedCluster cluster = scenario.getCluster();
    private final Scheduler scheduler = cluster.getScheduler();

    /** The follower must store the puts before their deletes. A snapshot would fit. */
    @Test
    @ExpectedFailure(messagePattern = "(?s).*level of the follower.*")
    void catchesUpOnPutsThatExceedItsSpaceAndWereDeleted() {
        IntStream.range(0, OLD_DOCUMENT_COUNT).forEach(index -> scenario.putDocument(EAST, index));
        scenario.waitUntilQuiescent();
        SimulatedVolume volume = cluster.getNodes(EAST).getFirst().getVolume();
        volume.limitCapacity(SimulatedVolume.RESERVE.reserveBytes() * 2 / 5);
        scheduler.runFor(Duration.ofSeconds(5));
        assertLevelRepeatedly(volume);

        IntStream.range(OLD_DOCUMENT_COUNT, DOCUMENT_COUNT).forEach(index -> scenario.putDocument(EAST, index));
        for (int index = DOCUMENT_COUNT - 1; index >= 0; index--) {
            var delete = new Request.Write(ScenarioCluster.createKey(index), new Update.Delete(), Condition.NONE);
            assertThat(scenario.executeRequest(EAST, delete)).isInstanceOf(Response.Written.class);
        }
        scheduler.runFor(Duration.ofSeconds(90));

        scenario.waitUntilQuiescent();
    }

    /** Runs as an event, because a flush that waits for space never returns to the test. */
    private void assertLevelRepeatedly(SimulatedVolume volume) {
        long freeBytes = volume.getUsableBytes() + volume.getPreallocatedBytes();
        assertThat(SimulatedVolume.RESERVE.selectLevel(freeBytes, 0, SpaceLevel.AVAILABLE))
                .as("level of the follower")
                .isNotEqualTo(SpaceLevel.EXHAUSTED);
        scheduler.scheduleAfter(Duration.ofMillis(10).toNanos(), () -> assertLevelRepeatedly(volume));
    }
}
