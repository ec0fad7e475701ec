package io.twinsite.storage.memory;

import java.time.Duration;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;

/** Simulated time and randomness. Events run in order of time, then of scheduling. */
public class EventLoop {
    private final SplittableRandom random;
    private final PriorityQueue<Event> events = new PriorityQueue<>();
    private long nowNanos;
    private long eventCount;
    private int nestingDepth;

    private record Event(long timeNanos, long sequence, Runnable action) implements Comparable<Event> {
        @Override
        public int compareTo(Event other) {
            return timeNanos != other.timeNanos
                    ? Long.compare(timeNanos, other.timeNanos)
                    : Long.compare(sequence, other.sequence);
        }
    }

    public EventLoop(long seed) {
        random = new SplittableRandom(seed);
    }

    public SplittableRandom getRandom() {
        return random;
    }

    public long getNowNanos() {
        return nowNanos;
    }

    /** Returns the number of events that are running or suspended. */
    int getNestingDepth() {
        return nestingDepth;
    }

    public <T> T pickElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    public boolean drawBoolean(double probability) {
        return random.nextDouble() < probability;
    }

    public void scheduleAfter(long delayNanos, Runnable action) {
        events.add(new Event(nowNanos + delayNanos, eventCount++, action));
    }

    /** Runs {@code action} after a uniformly random delay below {@code maxDelay}. */
    public void scheduleWithin(Duration maxDelay, Runnable action) {
        scheduleAfter(random.nextLong(maxDelay.toNanos()), action);
    }

    /** Advances the time by at least {@code duration}. An event may call it too, which suspends that event. */
    public void runFor(Duration duration) {
        long endNanos = nowNanos + duration.toNanos();
        while (!events.isEmpty() && events.element().timeNanos() <= endNanos) {
            var event = events.remove();
            nowNanos = event.timeNanos();
            nestingDepth++;
            try {
                event.action().run();
            } finally {
                nestingDepth--;
            }
        }
        nowNanos = Math.max(nowNanos, endNanos);
    }
}
