package io.twinsite.distribution.sdk;

import static io.twinsite.distribution.fixture.Commands.CHECKOUT;
import static io.twinsite.distribution.fixture.Commands.createCommand;
import static io.twinsite.distribution.fixture.Commands.runCommand;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.twinsite.distribution.fixture.CommandResult;
import io.twinsite.distribution.fixture.TestCluster;
import io.twinsite.protocol.config.Address;
import io.twinsite.protocol.config.ClusterFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Runs the programs in {@code examples/} and README.md against the east site. */
public final class Examples {
    private static final Path NODE_DIRECTORY = CHECKOUT.resolve("examples/node");

    private Examples() {}

    static CommandResult runJavaScanner(TestCluster cluster, String key, String dock) {
        Path source = CHECKOUT.resolve("examples/java/src/main/java/PalletScanner.java");
        return runCommand(createJavaCommand(source, getClusterFilePath(cluster), "east", key, dock));
    }

    /** Runs the Java code block of README.md, with the cluster's KV address in place of the default one. */
    static CommandResult runReadmeExample(TestCluster cluster, Path workingDirectory) throws IOException {
        Address kvAddress = cluster.getClusterFile().getNodes().getFirst().kvAddress();
        String statements = Files.readString(CHECKOUT.resolve("README.md"))
                .replaceFirst("(?s).*?```java\n(.*?)```.*", "$1")
                .replace("127.0.0.1:12000", kvAddress.toString());
        Path source = Files.writeString(workingDirectory.resolve("Example.java"), """
                import com.couchbase.client.java.Cluster;
                import com.couchbase.client.java.kv.ReplaceOptions;
                void main() { %s }
                """.formatted(statements));
        ProcessBuilder command = createJavaCommand(source);
        command.environment().put("TWINSITE_PASSWORD", cluster.getClusterFile().password());
        return runCommand(command);
    }

    private static ProcessBuilder createJavaCommand(Path source, String... arguments) {
        String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
        ProcessBuilder command = createCommand(java, "-cp", System.getProperty("java.class.path"), source.toString());
        command.command().addAll(List.of(arguments));
        return command;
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
