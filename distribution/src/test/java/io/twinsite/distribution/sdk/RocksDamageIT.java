package io.twinsite.distribution.sdk;

import static io.twinsite.distribution.sdk.RocksFixtures.LOG_PATTERN;
import static io.twinsite.distribution.sdk.RocksFixtures.createBody;
import static io.twinsite.distribution.sdk.RocksFixtures.getDataDirectory;
import static io.twinsite.distribution.sdk.RocksFixtures.listFiles;
import static io.twinsite.distribution.sdk.RocksFixtures.zeroBytes;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.distribution.fixture.Conditions;
import io.twinsite.distribution.fixture.TestCluster;
import io.twinsite.model.Key;
import io.twinsite.protocol.http.SiteStatus;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RocksDamageIT {
    // The small log is compacted, so only another replica can supply a partition.
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster("--set=wal_size=16MiB");

    private static final List<String> NODES = List.of("east-1", "east-2", "east-3");
    private static final int PARTITION_COUNT = 16;
    private static final int DOCUMENT_COUNT = 900;
    private static final int SECTOR_BYTES = 512;

    private static final String BLOB_PATTERN = ".*\\.blob";

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsUnshippedWritesWithZeroedSectorsOnEveryNode(boolean replicatesDuringRepair) throws IOException {
        String prefix = replicatesDuringRepair ? "linked-" : "key-";
        CLUSTER.getLink().cutLink();
        writeDocuments(prefix);

        NODES.forEach(RocksDamageIT::killOnceFilesHaveParity);
        for (int index = 0; index < NODES.size(); index++) {
            damageBacklogAndParity(NODES.get(index), findKey(prefix, index, 0));
            zeroSectorOfLargestFile(NODES.get(index), ".*\\.sst", 0);
            zeroSectorOfLargestFile(NODES.get(index), LOG_PATTERN, 0.5);
            zeroSectorOfLargestFile(NODES.get(index), "MANIFEST-.*", 0.5);
        }
        CLUSTER.startNodes(NODES.toArray(String[]::new));

        // With the link up, a follower's damaged backlog can be trimmed before its scrub arrives, and needs no repair.
        if (!replicatesDuringRepair) {
            Conditions.waitUntil(
                    "each node has rebuilt a replica",
                    () -> listRepairCounts().stream().allMatch(count -> count > 0));
        }
        CLUSTER.getLink().healLink();
        CLUSTER.assertSitesIdentical();
        for (int number = 0; number < DOCUMENT_COUNT; number++) {
            CLUSTER.assertDocument("west", prefix + number, createBody(number));
        }
        assertThat(listRepairCounts()).isSubsetOf(0L, 1L);
        for (String node : NODES) {
            assertThat(getDataDirectory(CLUSTER, node).resolve("quarantine")).doesNotExist();
        }
    }

    @Test
    void blocksOnlyPartitionWhoseRecordIsDamagedOnEveryNodeAndKeepsItsOtherRecords() throws IOException {
        CLUSTER.getLink().cutLink();
        writeDocuments("unshipped-");
        NODES.forEach(RocksDamageIT::killOnceFilesHaveParity);
        for (int index = 0; index < NODES.size(); index++) {
            damageBacklogAndParity(NODES.get(index), findKey("unshipped-", 0, 1));
            damageBacklogAndParity(NODES.get(index), findKey("unshipped-", 1, 1 + index));
        }
        CLUSTER.startNodes(NODES.toArray(String[]::new));

        Conditions.waitUntilAsserted(() -> {
            assertThat(getEastStatus().nodes())
                    .allMatch(node -> node.integrity() != null
                            && node.integrity().damagedReplicaCount() == 1
                            && node.integrity().repairedReplicaCount() == 1);
            assertThat(getEastStatus().servingPartitionCount()).isEqualTo(PARTITION_COUNT - 1);
        });
        Conditions.waitUntilAsserted(() -> assertThat(CLUSTER.runTwinsite("cluster", "recover", "--site=east", "--yes")
                        .stderr())
                .containsPattern("Partition 0 loses unshipped writes from sequence ([0-9]+) to \\1,"));
        CLUSTER.getLink().healLink();

        for (int number = 0; number < DOCUMENT_COUNT; number++) {
            CLUSTER.waitForDocument("west", "unshipped-" + number, createBody(number));
        }
        CLUSTER.assertSitesIdentical();
    }

    /** Writes enough for RocksDB to move the first documents' backlog into blob files. */
    private static void writeDocuments(String prefix) {
        for (int number = 0; number < DOCUMENT_COUNT; number++) {
            CLUSTER.putDocument("east", prefix + number, createBody(number));
        }
        Conditions.waitUntil(
                "the backlog is in table files",
                () -> NODES.stream()
                        .allMatch(node -> listFiles(CLUSTER, node, BLOB_PATTERN).size() > 1));
    }

    /** The node is paused during the check, because a flush can add a file at any time. */
    private static void killOnceFilesHaveParity(String node) {
        var process = CLUSTER.getNode(node);
        Conditions.waitUntil("the table and blob files have parity", () -> {
            if (!hasParityFiles(node)) {
                return false;
            }
            process.pause();
            boolean hasParity = hasParityFiles(node);
            if (!hasParity) {
                process.resume();
            }
            return hasParity;
        });
        process.kill();
    }

    private static boolean hasParityFiles(String node) {
        return listFiles(CLUSTER, node, ".*\\.(sst|blob)").stream()
                .allMatch(file -> getParityFile(file).length() > 0);
    }

    private static String findKey(String prefix, int partition, int keyIndex) {
        return IntStream.range(0, DOCUMENT_COUNT)
                .mapToObj(number -> prefix + number)
                .filter(key -> Key.of(key).getPartition(PARTITION_COUNT) == partition)
                .skip(keyIndex)
                .findFirst()
                .orElseThrow();
    }

    private static SiteStatus getEastStatus() {
        return CLUSTER.getStatus().sites().stream()
                .filter(site -> site.name().equals("east"))
                .findFirst()
                .orElseThrow();
    }

    private static List<Long> listRepairCounts() {
        return getEastStatus().nodes().stream()
                .map(node -> node.integrity() == null ? 0 : node.integrity().repairedReplicaCount())
                .toList();
    }

    private static void damageBacklogAndParity(String node, String key) throws IOException {
        // A mutation holds its key after the key's length.
        String encodedKey = (char) key.length() + key;
        for (File file : listFiles(CLUSTER, node, BLOB_PATTERN)) {
            int position = Files.readString(file.toPath(), ISO_8859_1).indexOf(encodedKey);
            if (position >= 0) {
                zeroBytes(file, position, SECTOR_BYTES);
                Files.deleteIfExists(getParityFile(file).toPath());
                return;
            }
        }
        throw new AssertionError("no blob file holds the key: node=%s, key=%s".formatted(node, key));
    }

    private static void zeroSectorOfLargestFile(String node, String namePattern, double positionFraction)
            throws IOException {
        File file = Collections.max(listFiles(CLUSTER, node, namePattern), Comparator.comparingLong(File::length));
        zeroBytes(file, (long) (file.length() * positionFraction), SECTOR_BYTES);
    }

    private static File getParityFile(File file) {
        return new File(file.getParent(), "parity/" + file.getName() + ".parity");
    }
}
