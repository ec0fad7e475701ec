package io.twinsite.distribution.sdk;

import io.twinsite.distribution.fixture.TestCluster;
import io.twinsite.protocol.config.NodeName;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.SplittableRandom;

/** Creates bodies that RocksDB cannot compress away, and finds and damages its files. */
final class RocksFixtures {
    static final String LOG_PATTERN = ".*\\.log";
    private static final int RANDOM_BYTES_PER_BODY = 96 << 10;

    private RocksFixtures() {}

    static String createBody(int number) {
        byte[] bytes = new byte[RANDOM_BYTES_PER_BODY];
        new SplittableRandom(number).nextBytes(bytes);
        return Base64.getEncoder().encodeToString(bytes);
    }

    static void zeroBytes(File path, long position, int byteCount) throws IOException {
        try (var file = new RandomAccessFile(path, "rw")) {
            file.seek(position);
            file.write(new byte[(int) Math.min(byteCount, file.length() - position)]);
        }
    }

    static List<File> listFiles(TestCluster cluster, String node, String namePattern) {
        File directory = getDataDirectory(cluster, node)
                .resolve("current/engine/rocksdb")
                .toFile();
        return List.of(directory.listFiles((_, name) -> name.matches(namePattern)));
    }

    static Path getDataDirectory(TestCluster cluster, String node) {
        return cluster.getLocalCluster().getDataDirectory(NodeName.parse(node));
    }
}
