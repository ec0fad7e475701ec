package io.twinsite.raft.flow;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.twinsite.model.LatencyHistogram;
import io.twinsite.scheduler.PressureLevel;
import io.twinsite.scheduler.PressureSource;
import io.twinsite.scheduler.ShardScheduler;
import io.twinsite.scheduler.WorkClass;
import java.util.Arrays;
import java.util.function.Supplier;

/**
 * Samples how long a shard's work waits for its thread: the lateness of a tick plus a request's time in the admission
 * queue. Utilization would not show saturation, because batches shrink until they fill the spare time.
 */
public final class LoadMeter {
    static final int SAMPLE_COUNT = 6;
    private static final long SAMPLE_NANOS = MILLISECONDS.toNanos(100);
    private static final long TICK_INTERVAL_NANOS = MILLISECONDS.toNanos(10);

    /** Refusals keep the admission queue short. Without them, requests would wait at least this long. */
    private static final long REFUSAL_DELAY_NANOS = MILLISECONDS.toNanos(100);

    /** A pause of any length is one sample. {@code busyFraction} is the share of the time that turns took. */
    record Sample(int delayMillis, int operationsPerSecond, double busyFraction) {}

    private record Totals(
            long nanos, long turnNanos, long queuedNanos, long queuedCount, long requestCount, long inboundCount) {}

    private final ShardScheduler scheduler;
    private final Supplier<LatencyHistogram> admissionDelays;
    private final Sample[] samples = new Sample[SAMPLE_COUNT];
    private Totals previous;
    private int latestIndex;
    private int tickCount;

    public LoadMeter(ShardScheduler scheduler, Supplier<LatencyHistogram> admissionDelays, long nowNanos) {
        this.scheduler = scheduler;
        this.admissionDelays = admissionDelays;
        this.previous = new Totals(nowNanos, 0, 0, 0, 0, 0);
        Arrays.fill(samples, new Sample(0, 0, 0));
    }

    /** Returns whether this tick has completed a sample. */
    public boolean recordTick(long nowNanos) {
        tickCount++;
        long elapsedNanos = nowNanos - previous.nanos();
        if (elapsedNanos < SAMPLE_NANOS) {
            return false;
        }
        LatencyHistogram delays = admissionDelays.get();
        var totals = new Totals(
                nowNanos,
                scheduler.getTotalTurnNanos(),
                delays.getSumNanos(),
                delays.getTotalCount(),
                scheduler.getQueue(WorkClass.CLIENT).getTotalItemCount(),
                scheduler.getQueue(WorkClass.INBOUND_STREAM).getTotalItemCount());
        long requestCount = totals.requestCount() - previous.requestCount();
        long operationCount = requestCount + totals.inboundCount() - previous.inboundCount();
        // A request that expires in the queue has waited, but is not executed.
        long waitingCount = Math.max(requestCount, totals.queuedCount() - previous.queuedCount());
        long delayNanos = Math.max(0, elapsedNanos / tickCount - TICK_INTERVAL_NANOS)
                + (totals.queuedNanos() - previous.queuedNanos()) / Math.max(1, waitingCount);
        if (scheduler.getPressure().getLevel(PressureSource.THREAD) != PressureLevel.NORMAL) {
            delayNanos = Math.max(delayNanos, REFUSAL_DELAY_NANOS);
        }
        latestIndex = (latestIndex + 1) % SAMPLE_COUNT;
        samples[latestIndex] = new Sample(
                Math.clamp(NANOSECONDS.toMillis(delayNanos), 0, Integer.MAX_VALUE),
                Math.clamp(operationCount * SECONDS.toNanos(1) / elapsedNanos, 0, Integer.MAX_VALUE),
                (double) (totals.turnNanos() - previous.turnNanos()) / elapsedNanos);
        previous = totals;
        tickCount = 0;
        return true;
    }

    Sample getLatestSample() {
        return samples[latestIndex];
    }

    /** Returns the share of the last {@link #SAMPLE_COUNT} samples that turns took. */
    double computeMeanBusyFraction() {
        return Arrays.stream(samples)
                .mapToDouble(Sample::busyFraction)
                .average()
                .orElseThrow();
    }

    /** Returns the highest value of each figure in the last {@link #SAMPLE_COUNT} samples. */
    Sample computePeak() {
        int delayMillis = 0;
        int operationsPerSecond = 0;
        double busyFraction = 0;
        for (Sample sample : samples) {
            delayMillis = Math.max(delayMillis, sample.delayMillis());
            operationsPerSecond = Math.max(operationsPerSecond, sample.operationsPerSecond());
            busyFraction = Math.max(busyFraction, sample.busyFraction());
        }
        return new Sample(delayMillis, operationsPerSecond, busyFraction);
    }
}
