package io.twinsite.storage.keyvalue;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RocksScrubberTest {
    @Test
    void reachesEveryFileWithOneStepPerRestart(@TempDir Path root) throws IOException {
        Path directory = Files.createDirectory(root.resolve("rocksdb"));
        var damagedFiles = new ArrayList<Path>();
        for (int number = 1; number <= 3; number++) {
            damagedFiles.add(Files.write(directory.resolve("00000%d.blob".formatted(number)), new byte[200]));
        }
        var reports = new ArrayList<String>();

        for (int runCount = 0; runCount < 4; runCount++) {
            var _ = new RocksScrubber(directory, () -> damagedFiles, reports::add).verifyNextFile();
        }

        assertThat(reports)
                .map(report -> report.substring(report.lastIndexOf('/') + 1))
                .containsExactly("000001.blob", "000002.blob", "000003.blob", "000001.blob");
    }
}
