package io.twinsite.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinsite.storage.StorageException;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class SimulatedNodeTest {
    private final Scheduler scheduler = new Scheduler(1);
    private final SimulatedCluster cluster =
            new SimulatedCluster(scheduler, ClusterSettings.drawSettings(scheduler, 3));
    private final SimulatedNode node = cluster.getNodes().getFirst();

    @AfterEach
    void stopNode() {
        node.killProcess();
    }

    @Test
    void restartsAfterInjectedDiskError() {
        node.startProcess();
        node.prepareDiskFault();

        node.haltProcess(new StorageException("the flush failed", new IOException("Input/output error")));

        assertThat(node.getProcess()).isNull();
        scheduler.runFor(Duration.ofSeconds(2));
        assertThat(node.getProcess()).isNotNull();
    }

    @Test
    void endsRunAtBugThatFollowsDiskFault() {
        node.startProcess();
        node.prepareDiskFault();
        var failure = new StorageException("the flush failed", new IllegalStateException("a file is still mapped"));

        assertThatThrownBy(() -> node.haltProcess(failure)).isSameAs(failure);
    }

    @Test
    void deletesSegmentThatFailedStartLeftMapped() throws IOException {
        var disk = node.getDisks().engine().segmentDisk();
        disk.openSegmentFile("unused").close();
        disk.mapFile("unused");

        node.startProcess();
        disk.deleteFile("unused");

        assertThat(disk.listFiles()).doesNotContain("unused");
    }
}
