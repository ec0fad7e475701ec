package io.twinsite.partition.shard;

import io.twinsite.model.NodeClock;
import java.util.concurrent.TimeUnit;

/**
 * Divides the room in a shard's engine between its followers and its inbound streams. Followers go first, because their
 * entries have committed. Beside a slow disk one of them always waits, so the streams get a turn at intervals.
 */
public final class FollowerPriority {
    /** A follower that waits for room in the engine asks again with every tick. */
    private static final long PRIORITY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** The wait after which the streams get a turn. */
    private static final long STREAM_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

    private static final long STREAM_TURN_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private static final long NOT_WAITING = Long.MAX_VALUE;

    private final NodeClock clock;
    private long priorityEndNanos = Long.MIN_VALUE;
    private long lastRoomNanos = Long.MIN_VALUE;
    private long overdueEndNanos = Long.MIN_VALUE;
    private long streamTurnEndNanos = Long.MIN_VALUE;
    private long streamWaitStartNanos = NOT_WAITING;

    FollowerPriority(NodeClock clock) {
        this.clock = clock;
    }

    /** Records that a follower waits for room in the engine. */
    public void recordFollowerYield() {
        priorityEndNanos = clock.getMonotonicNanos() + PRIORITY_NANOS;
    }

    /** Records that a follower has waited for so long that it falls further behind unless its leader slows down. */
    public void recordOverdueFollower() {
        overdueEndNanos = clock.getMonotonicNanos() + PRIORITY_NANOS;
    }

    /** Records that a follower has found room for a large entry. */
    public void recordFollowerRoom() {
        lastRoomNanos = clock.getMonotonicNanos();
    }

    public long getLastRoomNanos() {
        return lastRoomNanos;
    }

    public boolean hasOverdueFollower() {
        return clock.getMonotonicNanos() < overdueEndNanos;
    }

    /** Records that a message of the other site waits for room in the engine. */
    public void recordStreamWait() {
        streamWaitStartNanos = Math.min(streamWaitStartNanos, clock.getMonotonicNanos());
    }

    /** Returns whether a large message of the other site may be applied now. */
    public boolean tryAdmitMessage(boolean hasEngineRoom) {
        long nowNanos = clock.getMonotonicNanos();
        if (hasEngineRoom && streamWaitStartNanos <= nowNanos - STREAM_TIMEOUT_NANOS) {
            streamTurnEndNanos = nowNanos + STREAM_TURN_NANOS;
        }
        if (!hasEngineRoom || (nowNanos < priorityEndNanos && nowNanos >= streamTurnEndNanos)) {
            recordStreamWait();
            return false;
        }
        streamWaitStartNanos = NOT_WAITING;
        return true;
    }
}
