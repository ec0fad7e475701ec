package io.twinsite.raft;

import io.twinsite.model.NodeClock;
import java.util.Comparator;
import java.util.PriorityQueue;

/** Simulated time. Events with equal times run in the order in which they were scheduled. */
final class EventLoop implements NodeClock {
    private static final long WALL_ORIGIN_NANOS = 1_800_000_000L * 1_000_000_000;

    private record Event(long timeMillis, long sequence, Runnable action) {}

    private final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::timeMillis).thenComparingLong(Event::sequence));
    long wallOffsetSeconds;
    private long nowMillis;
    private long eventCount;

    long getNowMillis() {
        return nowMillis;
    }

    long getEventCount() {
        return eventCount;
    }

    void scheduleAction(long delayMillis, Runnable action) {
        events.add(new Event(nowMillis + delayMillis, eventCount++, action));
    }

    void advanceTime(long durationMillis) {
        long endMillis = nowMillis + durationMillis;
        while (!events.isEmpty() && events.peek().timeMillis() <= endMillis) {
            Event event = events.remove();
            nowMillis = event.timeMillis();
            event.action().run();
        }
        nowMillis = endMillis;
    }

    @Override
    public long getWallNanos() {
        return WALL_ORIGIN_NANOS + wallOffsetSeconds * 1_000_000_000 + getMonotonicNanos();
    }

    @Override
    public long getMonotonicNanos() {
        return nowMillis * 1_000_000;
    }
}
