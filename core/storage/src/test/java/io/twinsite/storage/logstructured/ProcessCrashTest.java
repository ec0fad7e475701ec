package io.twinsite.storage.logstructured;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ProcessCrashTest {
    private static final int KILL_COUNT = 6;
    private static final int FLUSHES_PER_PROCESS = 40;

    @TempDir
    Path directory;

    // Without a flush interval segments are sorted and deleted at once; with one their files are recycled.
    @ParameterizedTest
    @ValueSource(strings = {"PT0S", "PT1S"})
    void recoversAfterKillDuringFlushesAndGarbageCollection(String flushInterval)
            throws IOException, InterruptedException {
        Path errorFile = directory.resolve("stderr");
        String durableIndex = "0";

        for (int killIndex = 0; killIndex < KILL_COUNT; killIndex++) {
            Process process = createWorkload(durableIndex, flushInterval)
                    .redirectError(errorFile.toFile())
                    .start();
            try {
                List<String> durableIndexes =
                        process.inputReader().lines().limit(FLUSHES_PER_PROCESS).toList();
                assertThat(durableIndexes).as(Files.readString(errorFile)).hasSize(FLUSHES_PER_PROCESS);
                durableIndex = durableIndexes.getLast();
                // Varies the step of the next flush at which the process dies.
                Thread.sleep(killIndex);
            } finally {
                process.destroyForcibly().waitFor();
            }
        }
    }

    private ProcessBuilder createWorkload(String durableIndex, String flushInterval) {
        return new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Djava.io.tmpdir=" + directory,
                "--class-path=" + System.getProperty("java.class.path"),
                CrashWorkload.class.getName(),
                directory.toString(),
                durableIndex,
                flushInterval);
    }
}
