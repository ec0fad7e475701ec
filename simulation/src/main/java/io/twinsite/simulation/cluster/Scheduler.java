package io.twinsite.simulation.cluster;

import java.time.Duration;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;

/** The simulation's only source of time and randomness. Events run in order of time, then of scheduling. */
public final class Scheduler {
    private final SplittableRandom random;
    private final PriorityQueue<Event> events = new PriorityQueue<>();
    private final SortedMap<String, Long> coverage = new TreeMap<>();
    private long nowNanos;
    private long eventCount;
    private long traceHash;

    private record Event(long timeNanos, long sequence, Runnable action) implements Comparable<Event> {
        @Override
        public int compareTo(Event other) {
            return timeNanos != other.timeNanos
                    ? Long.compare(timeNanos, other.timeNanos)
                    : Long.compare(sequence, other.sequence);
        }
    }

    public Scheduler(long seed) {
        random = new SplittableRandom(seed);
    }

    public SplittableRandom getRandom() {
        return random;
    }

    public long getNowNanos() {
        return nowNanos;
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

    public void runFor(Duration duration) {
        long endNanos = nowNanos + duration.toNanos();
        while (!events.isEmpty() && events.element().timeNanos() <= endNanos) {
            var event = events.remove();
            nowNanos = event.timeNanos();
            event.action().run();
        }
        nowNanos = endNanos;
    }

    /** Mixes an output and its time into the hash by which two runs are compared. */
    public void traceOutput(long outputHash) {
        traceHash = (traceHash * 31 + nowNanos) * 31 + outputHash;
    }

    public long getTraceHash() {
        return traceHash;
    }

    /** Counts something that the run exercised. */
    public void addCoverage(String name, long count) {
        coverage.merge(name, count, Long::sum);
    }

    public SortedMap<String, Long> getCoverage() {
        return coverage;
    }
}
