package io.twinsite.bench.load;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.twinsite.bench.history.Operation;
import io.twinsite.tools.kv.ServerTimes;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;

/**
 * Reads a document at the other site until its vector covers an acknowledged write. The result is the time at which
 * that read had its result, so it is never lower than the true delay.
 *
 * @param sinceNanos the time from which the delay is counted
 * @param countedNanos maps the elapsed nanoseconds to those that a limit applies to, which set the interval between reads
 * @param isTimedOut tests the elapsed nanoseconds; a probe that times out reports them as its result
 */
record ReplicationProbe(
        Worker worker,
        Operation write,
        long sinceNanos,
        LongUnaryOperator countedNanos,
        LongPredicate isTimedOut,
        Consumer<Result> listener) {
    private static final long MIN_INTERVAL_NANOS = MILLISECONDS.toNanos(1);

    /** Beyond the service level's p99, fewer reads matter more than resolution. */
    private static final long FINE_RANGE_NANOS = MILLISECONDS.toNanos(100);

    private static final int FINE_DIVISOR = 32;
    private static final int COARSE_DIVISOR = 8;

    /** {@code minElapsedNanos} ends at the start of the last read that found the write unresolved, or is 0. */
    record Result(boolean isResolved, long minElapsedNanos, long elapsedNanos, int readCount) {}

    void start(long firstDelayNanos) {
        scheduleRead(firstDelayNanos, 1, 0);
    }

    /** A read that failed after {@code failedNanos} of retries has observed nothing, so that time is a part of the interval. */
    long computeIntervalNanos(long elapsedNanos, long failedNanos) {
        long delayNanos = countedNanos.applyAsLong(elapsedNanos);
        return Math.max(
                MIN_INTERVAL_NANOS,
                delayNanos / (delayNanos < FINE_RANGE_NANOS ? FINE_DIVISOR : COARSE_DIVISOR) - failedNanos);
    }

    private void scheduleRead(long delayNanos, int readCount, long minElapsedNanos) {
        worker.scheduleTask(delayNanos, () -> {
            long submitNanos = System.nanoTime();
            worker.probeDocument(
                    write.site().getPeer(),
                    write.keyIndex(),
                    new TimedCallback(
                            (read, times) -> handleRead(read, times, submitNanos, readCount, minElapsedNanos)));
        });
    }

    private void handleRead(
            Operation read, ServerTimes times, long submitNanos, int readCount, long oldMinElapsedNanos) {
        long elapsedNanos = times.completionNanos() - sinceNanos;
        boolean isResolved = read.vector().coversVersion(write.getVersion());
        long minElapsedNanos =
                read.isSuccessful() && !isResolved ? times.arrivalNanos() - sinceNanos : oldMinElapsedNanos;
        if (isResolved || isTimedOut.test(elapsedNanos)) {
            listener.accept(new Result(isResolved, minElapsedNanos, elapsedNanos, readCount));
        } else {
            long failedNanos = read.isSuccessful() ? 0 : read.endNanos() - submitNanos;
            scheduleRead(computeIntervalNanos(elapsedNanos, failedNanos), readCount + 1, minElapsedNanos);
        }
    }
}
