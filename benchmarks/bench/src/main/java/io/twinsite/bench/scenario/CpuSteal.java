package io.twinsite.bench.scenario;

import io.twinsite.tools.local.ManagedProcess;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Stops a process for 12 ms of every 20 ms, as a host that steals CPU time does. No pause is long enough for a health rule. */
final class CpuSteal {
    /** The exit code of {@code read} exceeds 128 after a timeout, and is 1 once this process has closed the pipe. */
    private static final String SCRIPT = """
            trap 'kill -CONT "$1"' EXIT
            while kill -STOP "$1"; read -rt 0.012; kill -CONT "$1" || exit; read -rt 0.008; (($? > 128)); do :; done
            """;

    private CpuSteal() {}

    /** Returns the action that ends the fault and leaves the process running. */
    static Runnable startStealing(ManagedProcess process) {
        try {
            Process shell = new ProcessBuilder("bash", "-c", SCRIPT, "bash", Long.toString(process.getPid())).start();
            return () -> {
                shell.destroy();
                shell.onExit().join();
            };
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
