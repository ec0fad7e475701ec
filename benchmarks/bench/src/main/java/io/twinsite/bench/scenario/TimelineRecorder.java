package io.twinsite.bench.scenario;

import io.twinsite.bench.ClusterObserver;
import io.twinsite.bench.load.Load;
import io.twinsite.bench.report.StatusSample;
import io.twinsite.bench.report.Timeline;
import io.twinsite.bench.report.WindowReport;
import io.twinsite.tools.ToolException;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Samples the cluster's status once a second. The requests overlap, because an unreachable node delays each answer. */
final class TimelineRecorder implements AutoCloseable {
    private final Load load;
    private final ClusterObserver observer;
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("timeline").daemon().factory());
    private final ExecutorService requests = Executors.newVirtualThreadPerTaskExecutor();
    private final Queue<StatusSample> samples = new ConcurrentLinkedQueue<>();

    /** The timeline starts with the measured period of {@code load}. Only the first client takes samples. */
    TimelineRecorder(ScenarioRun run, Load load) {
        this.load = load;
        this.observer = run.getSession().getObserver();
        if (run.getOptions().clientIndex == 0) {
            var _ = timer.scheduleAtFixedRate(
                    () -> requests.execute(this::sampleStatus),
                    Timeline.RESOLUTION
                            .dividedBy(2)
                            .minus(load.getMeasuredTime())
                            .toNanos(),
                    Timeline.RESOLUTION.toNanos(),
                    TimeUnit.NANOSECONDS);
        }
    }

    /** Stops sampling. */
    Timeline createTimeline(List<WindowReport> seconds, Timeline.@Nullable FaultPeriod fault) {
        close();
        return new Timeline(
                Instant.now().minus(load.getMeasuredTime()).toEpochMilli(),
                seconds,
                samples.stream()
                        .sorted(Comparator.comparingLong(StatusSample::offsetMillis))
                        .toList(),
                fault);
    }

    @Override
    public void close() {
        timer.close();
        requests.close();
    }

    private void sampleStatus() {
        long offsetMillis = load.getMeasuredTime().toMillis();
        try {
            samples.add(StatusSample.fromStatus(offsetMillis, observer.fetchStatus()));
        } catch (ToolException _) {
            // The timeline shows this second without a status.
        }
    }
}
