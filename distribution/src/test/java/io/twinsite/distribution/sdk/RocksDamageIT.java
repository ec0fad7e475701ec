package io.twinsite.distribution.sdk;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.distribution.fixture.Conditions;
import io.twinsite.distribution.fixture.TestCluster;
import io.twinsite.protocol.config.NodeName;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Base64;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class RocksDamageIT {
    // The small log is compacted, so only another replica can supply a partition.
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster("--set=wal_size=16MiB");

    private static final List<String> NODES = List.of("east-1", "east-2", "east-3");
    private static final int DOCUMENT_COUNT = 600;
    private static final int RANDOM_BYTES_PER_BODY = 96 << 10;

    @Test
    void keepsUnshippedWritesWithFlippedBitsOnEveryNode() throws IOException {
        CLUSTER.getLink().cutLink();
        for (int number = 0; number < DOCUMENT_COUNT; number++) {
            CLUSTER.putDocument("east", "key-" + number, createBody(number));
        }
        Conditions.waitUntil(
                "the backlog is in table files",
                () -> NODES.stream()
                        .allMatch(node -> findLargestFile(node, ".sst").isPresent()));

        NODES.forEach(node -> CLUSTER.getNode(node).kill());
        for (int index = 0; index < NODES.size(); index++) {
            // A blob file is in partition order, so each node loses another partition.
            flipBit(NODES.get(index), ".blob", (index + 0.5) / NODES.size());
            flipBit(NODES.get(index), ".sst", 0);
            flipBit(NODES.get(index), ".log", 0.5);
        }
        CLUSTER.startNodes(NODES.toArray(String[]::new));
        CLUSTER.getLink().healLink();

        Conditions.waitUntil(
                "each node has rebuilt a replica",
                () -> listRepairCounts().stream().allMatch(count -> count > 0));
        CLUSTER.assertSitesIdentical();
        for (int number = 0; number < DOCUMENT_COUNT; number++) {
            CLUSTER.assertDocument("west", "key-" + number, createBody(number));
        }
        assertThat(listRepairCounts()).allMatch(count -> count <= 3);
        for (String node : NODES) {
            assertThat(getDataDirectory(node).resolve("quarantine")).doesNotExist();
        }
    }

    private static List<Long> listRepairCounts() {
        return CLUSTER.getStatus().sites().stream()
                .flatMap(site -> site.nodes().stream())
                .filter(node -> NODES.contains(node.name()))
                .map(node -> node.integrity() == null ? 0 : node.integrity().repairedReplicaCount())
                .toList();
    }

    private static String createBody(int number) {
        byte[] bytes = new byte[RANDOM_BYTES_PER_BODY];
        new SplittableRandom(number).nextBytes(bytes);
        return Base64.getEncoder().encodeToString(bytes);
    }

    private static void flipBit(String node, String suffix, double positionFraction) throws IOException {
        try (var file = new RandomAccessFile(findLargestFile(node, suffix).orElseThrow(), "rw")) {
            long position = (long) (file.length() * positionFraction);
            file.seek(position);
            int value = file.read();
            file.seek(position);
            file.write(value ^ 1);
        }
    }

    private static Optional<File> findLargestFile(String node, String suffix) {
        File directory =
                getDataDirectory(node).resolve("current/engine/rocksdb").toFile();
        return Arrays.stream(directory.listFiles((_, name) -> name.endsWith(suffix)))
                .max(Comparator.comparingLong(File::length));
    }

    private static Path getDataDirectory(String node) {
        return CLUSTER.getLocalCluster().getDataDirectory(NodeName.parse(node));
    }
}
