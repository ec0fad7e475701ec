package io.twinsite.tools.local;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/**
 * A live process as proc_pid_stat(5) describes it. {@link ProcessHandle} reports a zombie as alive, cannot report a
 * paused process, and has start times that move with the wall clock.
 *
 * @param startId the boot ID and the start time in clock ticks, which distinguish processes that had the same PID
 */
record ProcessState(long pid, String startId, boolean paused) {
    // Indexes among the fields that follow the parenthesized command name.
    private static final int STATE_INDEX = 0;
    private static final int THREAD_COUNT_INDEX = 17;
    private static final int START_TIME_INDEX = 19;

    /** Returns empty once the process has exited and released its sockets and file locks. */
    static Optional<ProcessState> read(long pid) {
        try {
            String stat = Files.readString(Path.of("/proc", Long.toString(pid), "stat"));
            String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
            String state = fields[STATE_INDEX];
            // The main thread becomes a zombie before the last thread closes the process's files.
            if (state.equals("X") || (state.equals("Z") && Integer.parseInt(fields[THREAD_COUNT_INDEX]) <= 1)) {
                return Optional.empty();
            }
            String bootId = Files.readAllLines(Path.of("/proc/sys/kernel/random/boot_id"))
                    .getFirst();
            return Optional.of(new ProcessState(pid, bootId + "/" + fields[START_TIME_INDEX], state.equals("T")));
        } catch (IOException _) {
            return Optional.empty();
        }
    }
}
