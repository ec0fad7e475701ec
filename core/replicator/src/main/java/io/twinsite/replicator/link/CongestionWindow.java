package io.twinsite.replicator.link;

import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * Limits a link's unconfirmed bytes so that queues on the path, the target's included, stay short.
 *
 * <p>All links share one capped path and do not know its bandwidth, so each adapts to the delay that it observes:
 * once per round trip it shrinks if the queuing delay stays above the target, and otherwise grows if it was full.
 */
final class CongestionWindow {
    private static final int MIN_BYTES = 32 << 10;
    private static final int INITIAL_BYTES = 256 << 10;
    private static final int MAX_BYTES = 8 << 20;
    private static final long TARGET_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(400);
    /** After a longer delay nothing is known about the path, and the window grows again from its minimum. */
    private static final long RESTART_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** An overloaded node delays frames in bursts; only a delay that lasts this many rounds is a queue. */
    private static final int ROUNDS_BEFORE_SHRINK = 3;
    /** A delay that this many minimal windows in a row do not reduce belongs to the path, not to a queue. */
    private static final int ROUNDS_BEFORE_REBASE = 4;

    private static final long MAX_BASE_NANOS = TimeUnit.SECONDS.toNanos(2);

    private static final long VALIDATION_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);

    private record SentFrame(long frameNumber, int sizeBytes, long sentNanos) {}

    private final ArrayDeque<SentFrame> unconfirmedFrames = new ArrayDeque<>();
    private int windowBytes = INITIAL_BYTES;
    private int unconfirmedBytes;
    private boolean filledInRound;
    private long roundStartNanos;
    private long baseRoundTripNanos = MAX_BASE_NANOS;
    private long roundMinimumNanos = Long.MAX_VALUE;
    private int delayedRoundCount;
    private int minimalRoundCount;
    private int peakUnconfirmedBytes;
    private long validationStartNanos;

    /** Returns 0 while a frame is overdue: a stalled path may come back much slower than the window assumes. */
    int getAvailableBytes(long nowNanos) {
        SentFrame oldest = unconfirmedFrames.peekFirst();
        boolean overdue = oldest != null && nowNanos - oldest.sentNanos() > baseRoundTripNanos + TARGET_DELAY_NANOS;
        return overdue ? 0 : windowBytes - unconfirmedBytes;
    }

    void recordSent(long frameNumber, int sizeBytes, long nowNanos) {
        unconfirmedFrames.add(new SentFrame(frameNumber, sizeBytes, nowNanos));
        unconfirmedBytes += sizeBytes;
        peakUnconfirmedBytes = Math.max(peakUnconfirmedBytes, unconfirmedBytes);
        // Growing from half full leaves room for bursts.
        filledInRound |= unconfirmedBytes >= windowBytes / 2;
    }

    void recordConfirmed(long frameNumber, long nowNanos) {
        SentFrame newest = null;
        while (!unconfirmedFrames.isEmpty() && unconfirmedFrames.getFirst().frameNumber() <= frameNumber) {
            newest = unconfirmedFrames.removeFirst();
            unconfirmedBytes -= newest.sizeBytes();
        }
        if (newest == null) {
            return;
        }
        recordPathRoundTrip(nowNanos - newest.sentNanos());
        roundMinimumNanos = Math.min(roundMinimumNanos, nowNanos - newest.sentNanos());
        if (newest.sentNanos() >= roundStartNanos) {
            resizeWindow(roundMinimumNanos);
            roundMinimumNanos = Long.MAX_VALUE;
            roundStartNanos = nowNanos;
            filledInRound = false;
        }
    }

    /** Gives up the part of the window that has gone unused, because the path may since have become slower. */
    void shrinkUnusedWindow(long nowNanos) {
        if (nowNanos - validationStartNanos >= VALIDATION_PERIOD_NANOS) {
            windowBytes = Math.min(windowBytes, Math.max(INITIAL_BYTES, 2 * peakUnconfirmedBytes));
            peakUnconfirmedBytes = unconfirmedBytes;
            validationStartNanos = nowNanos;
        }
    }

    void recordPathRoundTrip(long roundTripNanos) {
        baseRoundTripNanos = Math.min(baseRoundTripNanos, roundTripNanos);
    }

    private void resizeWindow(long roundTripNanos) {
        long delayNanos = roundTripNanos - baseRoundTripNanos;
        if (delayNanos > TARGET_DELAY_NANOS) {
            if (delayNanos > RESTART_DELAY_NANOS) {
                windowBytes = MIN_BYTES;
            } else if (++delayedRoundCount >= ROUNDS_BEFORE_SHRINK) {
                windowBytes = Math.max(MIN_BYTES, windowBytes / 2);
            }
            if (windowBytes == MIN_BYTES && ++minimalRoundCount >= ROUNDS_BEFORE_REBASE) {
                baseRoundTripNanos = Math.min(roundTripNanos, MAX_BASE_NANOS);
            }
            return;
        }
        delayedRoundCount = 0;
        minimalRoundCount = 0;
        if (filledInRound) {
            windowBytes = Math.min(MAX_BYTES, windowBytes + computeGrowthBytes(delayNanos));
        }
    }

    // The shorter the queue, the more the window can grow before the queue reaches its target.
    private int computeGrowthBytes(long delayNanos) {
        if (delayNanos < TARGET_DELAY_NANOS / 16 && windowBytes < INITIAL_BYTES) {
            return 3 * windowBytes;
        }
        return delayNanos < TARGET_DELAY_NANOS / 4 ? windowBytes : windowBytes / 2;
    }
}
