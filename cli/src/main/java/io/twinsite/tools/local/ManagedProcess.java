package io.twinsite.tools.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.twinsite.protocol.config.ConfigFiles;
import io.twinsite.tools.Polling;
import io.twinsite.tools.ToolException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** A daemon process with a PID file and a log file. */
public final class ManagedProcess {
    private static final Duration GRACEFUL_EXIT_TIMEOUT = Duration.ofSeconds(60);
    private static final Duration SIGNAL_TIMEOUT = Duration.ofSeconds(60);
    private static final int LOG_TAIL_BYTES = 6000;

    /** The start ID rejects a reused PID, and the path rejects a PID file in a copy of the directory. */
    record PidFile(long pid, String startId, Path path) {}

    private final String name;
    private final Path pidFile;
    private final Path logFile;

    ManagedProcess(Path clusterDirectory, String name) {
        this.name = name;
        this.pidFile = clusterDirectory.resolve("run", name + ".json");
        this.logFile = clusterDirectory.resolve("logs", name + ".log");
    }

    /** Sends SIGTERM to all {@code processes}, kills those that do not exit in time, and waits for their exit. */
    static void stopAll(List<ManagedProcess> processes) {
        for (ManagedProcess process : processes) {
            process.findHandle().ifPresent(ProcessHandle::destroy);
            if (process.isPaused()) {
                process.resume();
            }
        }
        if (!waitForExit(processes, GRACEFUL_EXIT_TIMEOUT)) {
            killAll(processes);
        }
    }

    /** Sends SIGKILL to all {@code processes} and waits for their exit. */
    static void killAll(List<ManagedProcess> processes) {
        processes.forEach(process -> process.findHandle().ifPresent(ProcessHandle::destroyForcibly));
        if (!waitForExit(processes, SIGNAL_TIMEOUT)) {
            throw new ToolException("processes still run after SIGKILL: names=" + listRunningNames(processes));
        }
    }

    static List<String> listRunningNames(List<ManagedProcess> processes) {
        return processes.stream()
                .filter(ManagedProcess::isRunning)
                .map(ManagedProcess::getName)
                .toList();
    }

    private static boolean waitForExit(List<ManagedProcess> processes, Duration timeout) {
        return Polling.waitUntil(timeout, () -> processes.stream().noneMatch(ManagedProcess::isRunning));
    }

    public String getName() {
        return name;
    }

    public Path getLogFile() {
        return logFile;
    }

    public boolean isRunning() {
        return findState().isPresent();
    }

    public boolean isPaused() {
        return findState().filter(ProcessState::paused).isPresent();
    }

    public long getPid() {
        return findState()
                .orElseThrow(() -> new ToolException(name + " is not running"))
                .pid();
    }

    public void stop() {
        stopAll(List.of(this));
    }

    public void kill() {
        killAll(List.of(this));
    }

    public void pause() {
        sendSignal("STOP");
        Polling.waitUntil(SIGNAL_TIMEOUT, () -> isPaused() || !isRunning());
    }

    public void resume() {
        sendSignal("CONT");
    }

    public String readLogTail() {
        try (var input = Files.newInputStream(logFile)) {
            input.skipNBytes(Math.max(0, Files.size(logFile) - LOG_TAIL_BYTES));
            return new String(input.readNBytes(LOG_TAIL_BYTES), UTF_8).stripTrailing();
        } catch (IOException e) {
            return "cannot read the log: " + e;
        }
    }

    void start(ProcessBuilder builder) {
        try {
            Files.createDirectories(logFile.resolveSibling(""));
            Process process = builder.redirectErrorStream(true)
                    .redirectOutput(Redirect.appendTo(logFile.toFile()))
                    .start();
            process.getOutputStream().close();
            ProcessState.read(process.pid())
                    .ifPresent(state -> ConfigFiles.write(pidFile, new PidFile(state.pid(), state.startId(), pidFile)));
        } catch (IOException e) {
            throw new ToolException("cannot start %s: %s".formatted(name, e.getMessage()), e);
        }
    }

    private Optional<ProcessState> findState() {
        if (!Files.exists(pidFile)) {
            return Optional.empty();
        }
        PidFile recorded = ConfigFiles.read(pidFile, PidFile.class);
        return ProcessState.read(recorded.pid())
                .filter(state -> recorded.equals(new PidFile(state.pid(), state.startId(), pidFile)));
    }

    private Optional<ProcessHandle> findHandle() {
        return findState().flatMap(state -> ProcessHandle.of(state.pid()));
    }

    private void sendSignal(String signal) {
        String command = "kill -%s %d".formatted(signal, getPid());
        try {
            int exitCode = new ProcessBuilder("sh", "-c", command)
                    .start()
                    .onExit()
                    .join()
                    .exitValue();
            if (exitCode != 0) {
                throw new ToolException(
                        "cannot signal %s: command=%s, exit_code=%d".formatted(name, command, exitCode));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
