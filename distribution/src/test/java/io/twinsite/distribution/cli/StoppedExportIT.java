package io.twinsite.distribution.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.distribution.fixture.Commands;
import io.twinsite.distribution.fixture.Conditions;
import io.twinsite.protocol.config.Address;
import io.twinsite.tools.load.BulkLoader;
import io.twinsite.tools.load.RecordReader;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Signals an export while it waits for a node's first response. */
class StoppedExportIT {
    @TempDir
    private Path directory;

    @Test
    void loadRejectsOutputAfterSigterm() throws IOException, InterruptedException {
        assertLoadRejectsOutput(Process::destroy);
    }

    @Test
    void loadRejectsOutputAfterSigkill() throws IOException, InterruptedException {
        assertLoadRejectsOutput(Process::destroyForcibly);
    }

    private void assertLoadRejectsOutput(Consumer<Process> signalSender) throws IOException, InterruptedException {
        Path exportFile = directory.resolve("stopped.jsonl");
        try (var node = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
            node.setSoTimeout((int) Conditions.TIMEOUT.toMillis());
            ProcessBuilder command = Commands.createTwinsiteCommand(
                    "export", "--url=http://" + new Address(Address.LOOPBACK_HOST, node.getLocalPort()));
            command.environment().put("TWINSITE_PASSWORD", "unused");
            Process export = command.redirectOutput(exportFile.toFile()).start();
            try (var _ = node.accept()) {
                signalSender.accept(export);
                export.waitFor();
            } finally {
                export.destroyForcibly();
            }
        }

        var loader = new BulkLoader(
                _ -> {
                    throw new AssertionError("the export has a document");
                },
                false);
        try (var input = Files.newInputStream(exportFile)) {
            assertThat(loader.loadRecords(new RecordReader(input, null), _ -> {})
                            .error())
                    .as("error of the load")
                    .isNotNull();
        }
    }
}
