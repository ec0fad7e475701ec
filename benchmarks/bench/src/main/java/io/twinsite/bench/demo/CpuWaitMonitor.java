package io.twinsite.bench.demo;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.twinsite.tools.ToolException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/** Samples how long the threads of some processes run, and how long they are runnable without a CPU. Thread-safe. */
public final class CpuWaitMonitor implements AutoCloseable {
    private static final long INTERVAL_SECONDS = 2;

    /** The first two fields of Linux's {@code /proc/PID/task/TID/schedstat}. */
    private record ThreadTimes(long runNanos, long waitNanos) {}

    private final Map<Path, ThreadTimes> timesByThread = new HashMap<>();
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("cpu-wait").daemon().factory());

    /** Each of {@code processes} returns a process ID, or throws {@link ToolException} while that process is not running. */
    public CpuWaitMonitor(List<LongSupplier> processes) {
        var _ = timer.scheduleWithFixedDelay(
                () -> processes.forEach(this::sampleProcess), INTERVAL_SECONDS, INTERVAL_SECONDS, SECONDS);
    }

    /** Returns the waiting time divided by the running time, including threads that have exited. */
    public synchronized double getWaitRatio() {
        long runNanos =
                timesByThread.values().stream().mapToLong(ThreadTimes::runNanos).sum();
        long waitNanos = timesByThread.values().stream()
                .mapToLong(ThreadTimes::waitNanos)
                .sum();
        return (double) waitNanos / Math.max(1, runNanos);
    }

    @Override
    public void close() {
        timer.shutdownNow();
    }

    private void sampleProcess(LongSupplier process) {
        try (Stream<Path> threads = Files.list(Path.of("/proc", String.valueOf(process.getAsLong()), "task"))) {
            threads.forEach(this::sampleThread);
        } catch (IOException | UncheckedIOException | ToolException _) {
            // The process is not running.
        }
    }

    private synchronized void sampleThread(Path directory) {
        try {
            String[] fields = Files.readString(directory.resolve("schedstat")).split(" ", -1);
            timesByThread.put(directory, new ThreadTimes(Long.parseLong(fields[0]), Long.parseLong(fields[1])));
        } catch (IOException _) {
            // The thread has exited, and its last sample stays.
        }
    }
}
