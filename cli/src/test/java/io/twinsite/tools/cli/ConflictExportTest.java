package io.twinsite.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.protocol.config.ClusterFile;
import io.twinsite.protocol.config.ConfigFiles;
import io.twinsite.protocol.http.ConflictExportLine;
import io.twinsite.tools.FakeNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class ConflictExportTest {
    @Test
    void syncsFileAndDirectory(@TempDir Path directory) throws IOException {
        var summary = new ConflictExportLine.Summary(true, true, 0, 0, 0, List.of(), List.of());
        Path file = directory.resolve("conflicts.jsonl");
        Path recordingFile = directory.resolve("syncs.jfr");
        try (var node = new FakeNode(new ConflictExportLine(null, summary));
                var recording = new Recording()) {
            ConfigFiles.write(directory.resolve(ClusterFile.FILE_NAME), node.createClusterFile());
            recording.enable("jdk.FileForce").withThreshold(Duration.ZERO);
            recording.start();

            assertThat(new CommandLine(new TwinsiteCommand())
                            .execute("--directory=" + directory, "conflicts", "export", "--output=" + file))
                    .isZero();
            recording.dump(recordingFile);
        }

        assertThat(RecordingFile.readAllEvents(recordingFile))
                .map(event -> event.getString("path"))
                .contains(file.toString(), directory.toString());
    }
}
