package io.twinsite.bench.load;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.twinsite.bench.history.Operation;
import io.twinsite.bench.report.ServiceLevel;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;

/** Measures the replication lag of a sample of the writes that one worker sends to one site. */
final class LagSampler {
    private static final double MAX_SAMPLES_PER_SECOND = 150;
    private static final int MIN_WRITES_PER_SAMPLE = 50;
    private static final int MAX_ACTIVE_PROBES = 256;

    /** After the load has stopped, a probe ends as soon as it has clearly missed the service level. */
    private static final long STOPPED_TIMEOUT_NANOS = MILLISECONDS.toNanos(2 * ServiceLevel.MAX_LAG_MILLIS);

    private static final long MAX_FIRST_DELAY_NANOS = MILLISECONDS.toNanos(40);
    private static final long FIRST_DELAY_STEP_NANOS = MILLISECONDS.toNanos(1);

    private final Worker worker;
    private final LoadMetrics metrics;
    private final boolean isSourceDistant;
    private final long writesPerSample;
    private long writeCount;
    private long firstDelayNanos;
    private int activeProbeCount;
    private boolean isStopped;

    LagSampler(Worker worker, LoadMetrics metrics, double ratePerSite, boolean isSourceDistant) {
        this.worker = worker;
        this.metrics = metrics;
        this.isSourceDistant = isSourceDistant;
        this.writesPerSample = Math.max(MIN_WRITES_PER_SAMPLE, Math.round(ratePerSite / MAX_SAMPLES_PER_SECOND));
    }

    void offerWrite(long scheduledNanos, Operation write) {
        if (writeCount++ % writesPerSample != 0 || activeProbeCount == MAX_ACTIVE_PROBES) {
            return;
        }
        activeProbeCount++;
        // A distant site sent its acknowledgement half a round trip before it arrived.
        long acknowledgedNanos = write.endNanos() - (isSourceDistant ? (write.endNanos() - write.startNanos()) / 2 : 0);
        Consumer<ReplicationProbe.Result> listener = result -> {
            activeProbeCount--;
            metrics.recordLag(scheduledNanos, result.elapsedNanos());
            adaptFirstDelay(result.readCount());
        };
        new ReplicationProbe(
                        worker,
                        write,
                        acknowledgedNanos,
                        LongUnaryOperator.identity(),
                        elapsed -> isStopped && elapsed > STOPPED_TIMEOUT_NANOS,
                        listener)
                .start(firstDelayNanos);
    }

    void stop() {
        isStopped = true;
    }

    boolean isIdle() {
        return activeProbeCount == 0;
    }

    /** Keeps the first read just before the write arrives: earlier reads add load, and later ones inflate the lag. */
    private void adaptFirstDelay(int readCount) {
        firstDelayNanos = readCount == 1
                ? firstDelayNanos * 3 / 4
                : Math.min(MAX_FIRST_DELAY_NANOS, firstDelayNanos + FIRST_DELAY_STEP_NANOS);
    }
}
