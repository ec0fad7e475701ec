package io.twinsite.distribution.sdk;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.distribution.fixture.TestCluster;
import io.twinsite.protocol.config.NodeName;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplicaRebuildIT {
    @RegisterExtension
    @Order(SdkClients.CLUSTER_ORDER)
    static final TestCluster CLUSTER = new TestCluster();

    @RegisterExtension
    static final SdkClients SDK = new SdkClients(CLUSTER);

    private static final String WIPE_DISK = "rm -r \"$1\"";
    private static final String CORRUPT_LOG =
            "for f in \"$1\"/current/wal/*; do dd if=/dev/urandom of=\"$f\" bs=4096 seek=2 count=2 conv=notrunc; done";

    private static final String LOG_DAMAGE_WARNING = "write-ahead log segment is damaged";

    @ParameterizedTest
    @ValueSource(strings = {WIPE_DISK, CORRUPT_LOG})
    void damagedNodeRebuildsItselfUnderLoad(String script) throws IOException {
        try (var writers = new CheckedWriters(SDK.getCollection("east"))) {
            CLUSTER.killAndEditDisk("east-2", script);
            long earlierWarningCount = countLogDamageWarnings("east-2");
            CLUSTER.startNodes("east-2");

            CLUSTER.runTwinsite("cluster", "ok-to-stop", "east-1", "--wait=60s").assertSuccess();
            Path quarantine = CLUSTER.getLocalCluster()
                    .getDataDirectory(NodeName.parse("east-2"))
                    .resolve("quarantine");
            assertThat(Files.exists(quarantine)).isFalse();
            assertThat(countLogDamageWarnings("east-2") > earlierWarningCount).isEqualTo(script.equals(CORRUPT_LOG));
            writers.assertNothingLost(CLUSTER);
        }
    }

    @Test
    void siteKeepsWritesWithDamagedFilesOnEveryNode() throws IOException {
        try (var writers = new CheckedWriters(SDK.getCollection("east"))) {
            CLUSTER.killAndEditDisk("east-1", "echo MANIFEST-9 > \"$1\"/current/engine/rocksdb/CURRENT");
            CLUSTER.killAndEditDisk("east-2", "cd \"$1\"/current/engine/rocksdb && rm MANIFEST-* parity/MANIFEST-*");
            CLUSTER.killAndEditDisk("east-3", CORRUPT_LOG);

            CLUSTER.startNodes("east-1", "east-2", "east-3");
            CLUSTER.runTwinsite("cluster", "ok-to-stop", "east-1", "--wait=60s").assertSuccess();

            assertThat(countLogDamageWarnings("east-3")).isPositive();
            writers.assertNothingLost(CLUSTER);
        }
    }

    private static long countLogDamageWarnings(String node) throws IOException {
        return Files.readAllLines(CLUSTER.getNode(node).getLogFile()).stream()
                .filter(line -> line.contains(LOG_DAMAGE_WARNING))
                .count();
    }
}
