package io.twinsite.simulation;

import static io.twinsite.model.Site.EAST;
import static io.twinsite.simulation.ScenarioCluster.hasError;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Site;
import io.twinsite.partition.api.Condition;
import io.twinsite.partition.api.ErrorCode;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.api.Update;
import io.twinsite.partition.shard.StoreSettings;
import io.twinsite.raft.RaftSettings;
import io.twinsite.simulation.cluster.Scheduler;
import io.twinsite.simulation.cluster.SimulatedNode;
import io.twinsite.simulation.cluster.SimulatedVolume;
import io.twinsite.storage.wal.WalOptions;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A node may hold more unflushed writes than its reserve covers, as on a file system that limits the reserve's size. */
class UnflushedWritesTest {
    private static final long RESERVE_BYTES = SimulatedVolume.RESERVE.reserveBytes();

    @RegisterExtension
    final ScenarioCluster scenario = new ScenarioCluster(
            3,
            StoreSettings.DEFAULTS,
            RaftSettings.createDefault(ScenarioCluster.PARTITION_COUNT),
            new WalOptions(1, 64 << 10, 64),
            RESERVE_BYTES / 2);

    private final Scheduler scheduler = scenario.getCluster().getScheduler();
    private final List<SimulatedNode> eastNodes = scenario.getCluster().getNodes(EAST);

    @ParameterizedTest
    @EnumSource(Site.class)
    void acceptsDeletesAfterWritesFillDisksDuringSlowFlush(Site writingSite) {
        // The WAL reaches its full size. It can free most of that, but only after a flush.
        sendPuts(EAST, 0, 1000);
        scheduler.runFor(Duration.ofSeconds(60));
        eastNodes.forEach(node -> node.getVolume().limitCapacity(RESERVE_BYTES * 5 / 4));
        setFlushStalled(true);
        sendPuts(writingSite, 1000, 1600);
        assertThat(hasError(scenario.putDocument(EAST, 0), ErrorCode.DISK_FULL)).isTrue();

        setFlushStalled(false);
        scheduler.runFor(Duration.ofSeconds(10));

        assertThat(scheduler.getCoverage()).doesNotContainKey("disk.exhausted");
        var delete = new Request.Write(ScenarioCluster.createKey(0), new Update.Delete(), Condition.NONE);
        assertThat(scenario.executeRequest(EAST, delete)).isInstanceOf(Response.Written.class);
    }

    private void sendPuts(Site site, int firstIndex, int endIndex) {
        for (int index = firstIndex; index < endIndex; index++) {
            scenario.sendRequest(site, scenario.createPut(index));
        }
    }

    private void setFlushStalled(boolean isStalled) {
        eastNodes.forEach(node -> node.getProcess().getEngineEnvironment().setFlushStalled(isStalled));
    }
}
