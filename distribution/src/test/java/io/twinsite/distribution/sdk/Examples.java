package io.twinsite.distribution.sdk;

import static io.twinsite.distribution.fixture.Commands.CHECKOUT;
import static io.twinsite.distribution.fixture.Commands.createCommand;
import static io.twinsite.distribution.fixture.Commands.runCommand;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.twinsite.distribution.fixture.CommandResult;
import io.twinsite.distribution.fixture.TestCluster;
import io.twinsite.protocol.config.ClusterFile;
import java.nio.file.Path;

/** Runs the programs in {@code examples/} against the east site. */
public final class Examples {
    private static final Path NODE_DIRECTORY = CHECKOUT.resolve("examples/node");

    private Examples() {}

    static CommandResult runJavaScanner(TestCluster cluster, String key, String dock) {
        String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
        String source = CHECKOUT.resolve("examples/java/src/main/java/PalletScanner.java")
                .toString();
        String classPath = System.getProperty("java.class.path");
        return runCommand(
                createCommand(java, "-cp", classPath, source, getClusterFilePath(cluster), "east", key, dock));
    }

    static CommandResult runNodeScanner(TestCluster cluster, String key, String dock) {
        return runNode(cluster, createCommand("node", "scanner.js", getClusterFilePath(cluster), "east", key, dock));
    }

    static CommandResult runNodeSdkTests(TestCluster cluster, String fileName) {
        return runNode(cluster, createCommand("node", "--test", fileName));
    }

    /** Returns the directory in which Node.js finds the SDK. The lock keeps concurrent test JVMs from reinstalling it. */
    public static Path installNodeSdk() {
        assumeNodeIsInstalled();
        runCommand(createCommand(
                                "flock",
                                "package.json",
                                "sh",
                                "-c",
                                "test -d node_modules/couchbase || npm ci --omit=dev")
                        .directory(NODE_DIRECTORY.toFile()))
                .assertSuccess();
        return NODE_DIRECTORY;
    }

    static void assumeNodeIsInstalled() {
        assumeTrue(runCommand(createCommand("sh", "-c", "command -v npm")).exitCode() == 0, "npm is not installed");
    }

    private static CommandResult runNode(TestCluster cluster, ProcessBuilder command) {
        command.environment().put("TWINSITE_CLUSTER_FILE", getClusterFilePath(cluster));
        return runCommand(command.directory(installNodeSdk().toFile()));
    }

    private static String getClusterFilePath(TestCluster cluster) {
        return cluster.getLocalCluster()
                .getDirectory()
                .resolve(ClusterFile.FILE_NAME)
                .toString();
    }
}
