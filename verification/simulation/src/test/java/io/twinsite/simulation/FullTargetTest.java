package io.twinsite.simulation;

import static io.twinsite.model.Site.EAST;
import static io.twinsite.model.Site.WEST;
import static io.twinsite.simulation.ScenarioCluster.hasError;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Site;
import io.twinsite.partition.api.Condition;
import io.twinsite.partition.api.ErrorCode;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.api.Update;
import io.twinsite.partition.shard.StoreSettings;
import io.twinsite.simulation.cluster.SimulatedVolume;
import io.twinsite.testing.ExpectedFailure;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** West's writes have filled east's disks, and west's backlog holds further puts. */
class FullTargetTest {
    private static final int BATCH_DOCUMENT_COUNT = 100;

    @RegisterExtension
    final ScenarioCluster scenario =
            new ScenarioCluster(StoreSettings.DEFAULTS, BothSitesFullTest.createRaftSettings());

    private int documentCount;

    @BeforeEach
    void fillTarget() {
        scenario.getCluster()
                .getNodes(EAST)
                .forEach(node -> node.getVolume().limitCapacity(2 * SimulatedVolume.RESERVE.reserveBytes()));
        do {
            writeBatchAtSource();
        } while (!hasError(scenario.putDocument(EAST, 0), ErrorCode.DISK_FULL));
        writeBatchAtSource();
    }

    @Test
    void resumesAfterDeletesAtTarget() {
        deleteDocumentsAndAssertResumption(EAST);
    }

    /** The stream is ordered, so the deletes wait behind the puts that east refuses. */
    @Test
    @ExpectedFailure(messagePattern = "(?s).*put at the target.*DISK_FULL.*")
    void resumesAfterDeletesAtSource() {
        deleteDocumentsAndAssertResumption(WEST);
    }

    private void writeBatchAtSource() {
        IntStream.range(0, BATCH_DOCUMENT_COUNT).forEach(_ -> scenario.putDocument(WEST, ++documentCount));
        scenario.getCluster().getScheduler().runFor(Duration.ofSeconds(15));
    }

    private void deleteDocumentsAndAssertResumption(Site site) {
        for (int index = 1; index <= documentCount; index++) {
            var delete = new Request.Write(ScenarioCluster.createKey(index), new Update.Delete(), Condition.NONE);
            assertThat(scenario.executeRequest(site, delete)).isInstanceOf(Response.Written.class);
        }
        scenario.getCluster().getScheduler().runFor(Duration.ofMinutes(2));

        assertThat(scenario.putDocument(EAST, 0)).as("put at the target").matches(Response.Written.class::isInstance);
    }
}
