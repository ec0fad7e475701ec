package io.twinsite.distribution.cli;

import static io.twinsite.distribution.fixture.Commands.createCommand;
import static io.twinsite.distribution.fixture.Commands.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.distribution.fixture.Commands;
import io.twinsite.distribution.fixture.Conditions;
import io.twinsite.protocol.config.ClusterFile;
import io.twinsite.tools.local.PortRange;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Deploys the release tarball with {@code init} and {@code server}, on a runtime that has no compiler. */
class ReleaseIT {
    private static final String VERSION = System.getProperty("twinsite.version");
    private static final String RUNTIME_MODULES = "java.se,jdk.httpserver,jdk.management,jdk.unsupported";
    private static final List<String> NODE_NAMES = List.of("east-1", "east-2", "east-3", "west-1", "west-2", "west-3");

    @AutoClose
    private final PortRange ports = PortRange.reserve();

    private final List<Process> nodes = new ArrayList<>();

    @TempDir
    Path directory;

    @AfterEach
    void killNodes() {
        nodes.forEach(node -> node.destroyForcibly().onExit().join());
    }

    @Test
    void replicatesOverTlsOutsideCheckout() throws IOException {
        installRelease();
        writeInventory();

        runRelease("init", "inventory.json");
        for (String name : NODE_NAMES) {
            nodes.add(createReleaseCommand("server", "--config", "deployment/" + name + "/node.json")
                    .redirectOutput(Redirect.DISCARD)
                    .redirectError(Redirect.INHERIT)
                    .start());
        }
        Conditions.waitUntilAsserted(() -> runRelease("document", "put", "pallet-7", "dock=1", "--site=east"));
        runRelease("verify");

        assertThat(runRelease("document", "get", "pallet-7", "--site=west")).isEqualTo("dock=1");
        assertThat(runRelease("--version")).isEqualTo("twinsite " + VERSION + "\n");
        runCommand(createReleaseCommand("node", "kill", "east-1")).assertExitCode(1);

        Path clusterFile = directory.resolve("deployment/cluster.json");
        ClusterFile oldCluster = ClusterFile.read(clusterFile);
        String oldText = Files.readString(clusterFile);
        runRelease("password", "change");

        Conditions.waitUntilAsserted(
                () -> PasswordAssertions.assertPasswordReplaced(oldCluster, ClusterFile.read(clusterFile)));
        assertThat(clusterFile)
                .hasContent(oldText.replace(
                        oldCluster.password(), runRelease("password").strip()));
        assertThat(nodes).allSatisfy(node -> assertThat(node.descendants()).isEmpty());
    }

    private void installRelease() throws IOException {
        Path tarball = Commands.CHECKOUT.resolve("distribution/target/twinsite-" + VERSION + ".tar.gz");
        Path installation = Files.createDirectory(directory.resolve("install directory"));
        runCommand(createCommand(
                        "tar", "-xf", tarball.toString(), "--strip-components=1", "-C", installation.toString()))
                .assertSuccess();
        runCommand(createCommand(
                        System.getProperty("java.home") + "/bin/jlink",
                        "--add-modules=" + RUNTIME_MODULES,
                        "--output=" + directory.resolve("jre")))
                .assertSuccess();
    }

    private void writeInventory() throws IOException {
        List<String> entries = IntStream.range(0, NODE_NAMES.size())
                .mapToObj(index -> """
                        {"name": "%s", "host": "127.0.0.1", "rack": "rack-%d", "kv_port": %d}
                        """.formatted(NODE_NAMES.get(index), index, ports.getBasePort() + 3 * index))
                .toList();
        Files.writeString(directory.resolve("inventory.json"), """
                {"partition_count": 8, "shard_count": 1, "data_directory": "data", "tls": true, "nodes": %s,
                 "tuning": {"election_timeout": "3s", "cache_size": "64MiB", "wal_segment_size": "8MiB"}}
                """.formatted(entries));
    }

    private String runRelease(String... arguments) {
        return runCommand(createReleaseCommand(arguments)).assertSuccess().stdout();
    }

    private ProcessBuilder createReleaseCommand(String... arguments) {
        var command = createCommand(
                directory.resolve("install directory/bin/twinsite").toString());
        command.command().addAll(List.of(arguments));
        command.environment().put("JAVA_HOME", directory.resolve("jre").toString());
        command.environment().put("TWINSITE_DIRECTORY", "deployment");
        command.environment()
                .put("TWINSITE_JAVA_OPTIONS", "-Xmx512m -XX:TieredStopAtLevel=1 -Djava.io.tmpdir=" + directory);
        return command.directory(directory.toFile());
    }
}
