package io.twinsite.replicator.sender;

import io.twinsite.model.PeerReachability;
import java.util.concurrent.TimeUnit;

/** Tracks whether frames arrive from the other site, on a clock that excludes pauses of this process. */
final class ContactMonitor {
    /** Outlasts the interval between announcements, and an election at the other site. */
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

    /** A longer gap between ticks is a local pause, during which arriving frames are not read. */
    private static final long MAX_TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private long lastTickNanos;
    private long runningNanos;
    private long lastFrameNanos = -TIMEOUT_NANOS;
    private long contactStartNanos;

    ContactMonitor(long nowNanos) {
        this.lastTickNanos = nowNanos;
    }

    void tick(long nowNanos) {
        runningNanos += Math.min(nowNanos - lastTickNanos, MAX_TICK_NANOS);
        lastTickNanos = nowNanos;
    }

    long getRunningNanos() {
        return runningNanos;
    }

    void recordFrame() {
        if (hasTimedOut(lastFrameNanos)) {
            contactStartNanos = runningNanos;
        }
        lastFrameNanos = runningNanos;
    }

    /** {@code leaderContactNanos} is the running time at which a stream started, or last heard from its target. */
    PeerReachability getReachability(long leaderContactNanos) {
        if (hasTimedOut(lastFrameNanos)) {
            return PeerReachability.NONE;
        }
        return hasTimedOut(Math.max(leaderContactNanos, contactStartNanos))
                ? PeerReachability.SITE
                : PeerReachability.LEADER;
    }

    private boolean hasTimedOut(long sinceNanos) {
        return runningNanos - sinceNanos >= TIMEOUT_NANOS;
    }
}
