package io.twinsite.distribution.cli;

import static io.twinsite.distribution.fixture.Commands.runTwinsite;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.distribution.fixture.Commands;
import io.twinsite.protocol.config.Address;
import io.twinsite.tools.local.LocalCluster;
import io.twinsite.tools.local.PortRange;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Errors that need no running cluster. */
class UsageIT {
    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            stauts                          | 2 | twinsite status
            link                            | 2 | Missing required subcommand
            link cut --from north           | 2 | site=north
            link set --delay 40             | 2 | value=40
            node kill east                  | 2 | name=east
            up --partitions 12              | 2 | partition_count=12
            up --nodes-per-site 2           | 2 | --nodes-per-site=2
            status --url localhost          | 2 | url=localhost
            server                          | 2 | --config
            up --set colour=red             | 1 | key=colour
            server --config missing.json    | 1 | missing.json: no such file
            load missing.jsonl              | 1 | missing.jsonl
            status                          | 1 | no cluster found
            down                            | 1 | no cluster was started
            """)
    void reportsErrorWithoutStackTrace(String commandLine, int expectedExitCode, String expectedMessage) {
        var command = Commands.createTwinsiteCommand(commandLine.split(" ")).directory(directory.toFile());

        var result = Commands.runCommand(command).assertExitCode(expectedExitCode);

        assertThat(result.stderr()).contains(expectedMessage).doesNotContain("\tat ");
        assertThat(result.stdout()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            document put $'m\\xfcller' body  | 2 | not valid UTF-8
            document get $'\\xef\\xbf\\xbd'  | 1 | no cluster found
            backup list . --json >/dev/full | 1 | cannot write to standard output
            """)
    void reportsInvalidBytesAndFailedOutput(String shellArguments, int expectedExitCode, String expectedMessage) {
        var command = Commands.createTwinsiteCommand().directory(directory.toFile());
        command.command(
                "bash", "-c", "\"$0\" " + shellArguments, command.command().getFirst());

        assertThat(Commands.runCommand(command).assertExitCode(expectedExitCode).stderr())
                .contains(expectedMessage);
    }

    @ParameterizedTest
    @ValueSource(strings = {"ca.pem", "credentials.json", "credentials.json ca-key.pem"})
    void repeatedInitGeneratesNoMissingSecret(String names) throws IOException {
        Path inventory = Commands.CHECKOUT.resolve("deploy/inventory.json");
        runTwinsite("init", inventory.toString(), "--directory=" + directory).assertSuccess();
        List<Path> files = Stream.of(names.split(" ")).map(directory::resolve).toList();
        for (Path file : files) {
            Files.delete(file);
        }

        var result = runTwinsite("init", inventory.toString(), "--directory=" + directory);

        assertThat(result.assertExitCode(1).stderr()).contains(files.getFirst().toString());
        assertThat(files).noneMatch(Files::exists);
    }

    @Test
    void namesPortInUse() throws IOException {
        try (var ports = PortRange.reserve();
                var socket =
                        new ServerSocket(ports.getBasePort() + 1, 0, InetAddress.ofLiteral(Address.LOOPBACK_HOST))) {
            var result = runTwinsite("--directory=" + directory, "up", "--base-port=" + ports.getBasePort());

            assertThat(result.assertExitCode(1).stderr()).contains("port is in use", ":" + socket.getLocalPort());
            assertThat(LocalCluster.open(directory).listRunningProcessNames()).isEmpty();
        }
    }

    @Test
    void showsLogAndLeavesNoProcessWhenNodeCannotStart() {
        try (var ports = PortRange.reserve()) {
            var result = runTwinsite(
                    "up",
                    "--directory=" + directory,
                    "--base-port=" + ports.getBasePort(),
                    "--jvm-option=-XX:+NoSuchOption");

            assertThat(result.assertExitCode(1).stderr()).contains("exited during start-up", "NoSuchOption");
            assertThat(LocalCluster.open(directory).listRunningProcessNames()).isEmpty();
        }
    }
}
