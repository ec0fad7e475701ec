package io.twinsite.distribution.sdk;

import static io.twinsite.distribution.sdk.RocksFixtures.LOG_PATTERN;
import static io.twinsite.distribution.sdk.RocksFixtures.createBody;
import static io.twinsite.distribution.sdk.RocksFixtures.getDataDirectory;
import static io.twinsite.distribution.sdk.RocksFixtures.listFiles;
import static io.twinsite.distribution.sdk.RocksFixtures.zeroBytes;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.distribution.fixture.Conditions;
import io.twinsite.distribution.fixture.TestCluster;
import java.io.File;
import java.io.IOException;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Has a cluster of its own: after earlier writes, RocksDB can replace its log just after the records. */
class RocksLogDamageIT {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster("--set=wal_size=16MiB");

    private static final List<String> NODES = List.of("east-1", "east-2", "east-3");
    private static final int CONFLICT_COUNT = 16;
    private static final int ZEROED_LOG_BYTES = 120 << 10;

    @Test
    void keepsConflictRecordsIfLogDamageExceedsParityOnEveryNode() throws IOException {
        CLUSTER.getLink().cutLink();
        for (int number = 0; number < CONFLICT_COUNT; number++) {
            CLUSTER.putDocument("west", "conflict-" + number, createBody(number));
            CLUSTER.putDocument("east", "conflict-" + number, "winner");
        }
        CLUSTER.getLink().healLink();
        CLUSTER.assertSitesIdentical();
        Conditions.waitUntilAsserted(() -> assertThat(exportConflicts()).hasSize(CONFLICT_COUNT));
        List<String> conflicts = exportConflicts();
        Conditions.waitUntil(
                "the records are in RocksDB's log",
                () -> NODES.stream()
                        .allMatch(node -> listFiles(CLUSTER, node, LOG_PATTERN).stream()
                                .anyMatch(file -> file.length() > 4 * ZEROED_LOG_BYTES)));
        NODES.forEach(node -> CLUSTER.getNode(node).kill());
        for (String node : NODES) {
            File file = Collections.max(listFiles(CLUSTER, node, LOG_PATTERN), Comparator.comparingLong(File::length));
            zeroBytes(file, ZEROED_LOG_BYTES, ZEROED_LOG_BYTES);
        }

        CLUSTER.startNodes(NODES.toArray(String[]::new));

        for (String node : NODES) {
            assertThat(getDataDirectory(CLUSTER, node).resolve("quarantine")).doesNotExist();
        }
        Conditions.waitUntilAsserted(
                () -> assertThat(exportConflicts()).containsExactlyInAnyOrderElementsOf(conflicts));
    }

    private static List<String> exportConflicts() {
        return CLUSTER.runTwinsite("conflicts", "export", "--key-prefix=conflict-")
                .stdout()
                .lines()
                .filter(line -> line.startsWith("{\"conflict\""))
                .toList();
    }
}
