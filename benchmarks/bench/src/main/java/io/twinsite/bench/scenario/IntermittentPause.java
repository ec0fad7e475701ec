package io.twinsite.bench.scenario;

import io.twinsite.tools.Polling;
import io.twinsite.tools.local.ManagedProcess;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** Stops a process for 400 ms of every 500 ms. */
final class IntermittentPause {
    private static final Duration PERIOD = Duration.ofMillis(500);
    private static final Duration PAUSE_DURATION = Duration.ofMillis(400);

    private IntermittentPause() {}

    /** Returns the action that ends the fault and leaves the process running. */
    static Runnable startPausing(ManagedProcess process) {
        ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().name("intermittent-pause").daemon().factory());
        var _ = timer.scheduleAtFixedRate(() -> pauseOnce(process), 0, PERIOD.toNanos(), TimeUnit.NANOSECONDS);
        return timer::close;
    }

    private static void pauseOnce(ManagedProcess process) {
        long startNanos = System.nanoTime();
        process.pause();
        Polling.sleep(PAUSE_DURATION.minusNanos(System.nanoTime() - startNanos));
        process.resume();
    }
}
