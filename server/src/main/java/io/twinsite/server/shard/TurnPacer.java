package io.twinsite.server.shard;

import java.util.concurrent.TimeUnit;

/**
 * Spaces a busy shard's turns, so that each turn's system calls and wake-ups serve many writes. A lightly loaded shard
 * is never delayed, and neither is a saturated one, whose turns are longer than the interval.
 */
final class TurnPacer {
    static final long TURN_INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(450);

    private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final int MIN_PACED_OPERATIONS_PER_WINDOW = 800;
    private static final int FRAME_BYTES_PER_OPERATION = 300;
    private static final int MAX_OPERATIONS_PER_FRAME = 16;

    private long windowStartNanos;
    private long windowOperationCount;
    private long turnStartNanos;
    private boolean isPacing;

    void countRequest() {
        windowOperationCount++;
    }

    void countFrame(int frameBytes) {
        windowOperationCount += Math.min(frameBytes / FRAME_BYTES_PER_OPERATION, MAX_OPERATIONS_PER_FRAME);
    }

    /** Ends a turn, and returns the nanoseconds to wait before the next. */
    long finishTurn(long nowNanos) {
        long elapsedNanos = nowNanos - windowStartNanos;
        if (elapsedNanos >= WINDOW_NANOS) {
            isPacing = windowOperationCount * WINDOW_NANOS / elapsedNanos >= MIN_PACED_OPERATIONS_PER_WINDOW;
            windowStartNanos = nowNanos;
            windowOperationCount = 0;
        }
        long delayNanos = isPacing ? Math.max(0, turnStartNanos + TURN_INTERVAL_NANOS - nowNanos) : 0;
        turnStartNanos = nowNanos + delayNanos;
        return delayNanos;
    }
}
