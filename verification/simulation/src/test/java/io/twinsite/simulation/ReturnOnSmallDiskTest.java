package io.twinsite.simulation;

import static io.twinsite.model.Site.EAST;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.partition.api.Response;
import io.twinsite.partition.shard.StoreSettings;
import io.twinsite.raft.RaftSettings;
import io.twinsite.simulation.cluster.NodeDisks;
import io.twinsite.simulation.cluster.SimulatedCluster;
import io.twinsite.simulation.cluster.SimulatedNode;
import io.twinsite.simulation.cluster.SimulatedVolume;
import io.twinsite.storage.disk.DiskClass;
import io.twinsite.storage.disk.DiskScheduler;
import io.twinsite.storage.wal.WalOptions;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A node needs snapshots of all partitions, and its free space only equals its data. */
class ReturnOnSmallDiskTest {
    private static final int PARTITION_COUNT = 16;
    private static final int DOCUMENT_COUNT = 2_000;
    private static final int DATA_BYTES = DOCUMENT_COUNT * (2 << 10);

    @RegisterExtension
    final ScenarioCluster scenario = new ScenarioCluster(
            StoreSettings.DEFAULTS, RaftSettings.createDefault(PARTITION_COUNT), new WalOptions(1, 64 << 10, 4));

    private final SimulatedCluster cluster = scenario.getCluster();
    private final SimulatedNode receiver = cluster.getNodes(EAST).getLast();

    @BeforeEach
    void storeDocuments() {
        putDocuments(DOCUMENT_COUNT);
        scenario.waitUntilQuiescent();
    }

    @Test
    void receivesEachSnapshotOnce() {
        NodeDisks oldDisks =
                receiver.getDisks().copyDurableState(cluster.getScheduler().getRandom());
        putDocuments(DOCUMENT_COUNT / 2);
        scenario.waitUntilQuiescent();
        receiver.cutPower();
        receiver.replaceDisks(oldDisks);
        receiver.getVolume().limitCapacity(SimulatedVolume.RESERVE.reserveBytes() + DATA_BYTES);

        receiver.startProcess();
        cluster.getScheduler().runFor(Duration.ofSeconds(1));
        scenario.waitUntilQuiescent();

        // A snapshot that did not fit would be sent again, and imported without staging.
        DiskScheduler diskScheduler =
                receiver.getProcess().getEngineEnvironment().getDiskScheduler();
        assertThat(diskScheduler.getUsage(DiskClass.SNAPSHOT).byteCount())
                .isBetween((long) DATA_BYTES, DATA_BYTES * 12L / 10);
    }

    private void putDocuments(int documentCount) {
        IntStream.range(0, documentCount)
                .forEach(index -> assertThat(scenario.putDocument(EAST, index)).isInstanceOf(Response.Written.class));
    }
}
