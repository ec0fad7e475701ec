package io.twinsite.tools.local;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.protocol.config.ConfigFiles;
import io.twinsite.tools.local.ManagedProcess.PidFile;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ManagedProcessTest {
    @TempDir
    Path directory;

    private ManagedProcess process;

    @BeforeEach
    void startProcess() {
        process = new ManagedProcess(directory, "original");
        process.start(new ProcessBuilder("sleep", "300"));
    }

    @AfterEach
    void killProcess() {
        process.kill();
    }

    @Test
    void stopsPausedProcess() {
        process.pause();
        assertThat(process.isPaused()).isTrue();

        new ManagedProcess(directory, "original").stop();

        assertThat(process.isRunning()).isFalse();
    }

    @Test
    void ignoresReusedPid() {
        Path file = directory.resolve("run/stale.json");
        ConfigFiles.write(file, new PidFile(process.getPid(), "earlier-boot/1", file));

        new ManagedProcess(directory, "stale").kill();

        assertThat(process.isRunning()).isTrue();
    }

    @Test
    void ignoresPidFileInCopiedDirectory() {
        var pidFile = ConfigFiles.read(directory.resolve("run/original.json"), PidFile.class);
        ConfigFiles.write(directory.resolve("copy/run/original.json"), pidFile);

        new ManagedProcess(directory.resolve("copy"), "original").kill();

        assertThat(process.isRunning()).isTrue();
    }
}
