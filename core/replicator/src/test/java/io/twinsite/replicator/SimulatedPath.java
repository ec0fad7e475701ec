package io.twinsite.replicator;

import java.time.Duration;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.random.RandomGenerator;

/** One direction of the cross-site network: a delay, one bandwidth cap, and optional faults. */
final class SimulatedPath {
    private record Delivery(long dueNanos, long order, Runnable action) {}

    long delayNanos = Duration.ofMillis(40).toNanos();
    long bytesPerSecond = 1_250_000_000;
    boolean stalled;
    boolean isDisconnected;
    /** The probability with which a frame is lost, and separately delivered once more, late. */
    double faultProbability;

    long sentBytes;
    long sentFrameCount;
    long maxQueueNanos;

    private final PriorityQueue<Delivery> deliveries =
            new PriorityQueue<>(Comparator.comparingLong(Delivery::dueNanos).thenComparingLong(Delivery::order));
    private final RandomGenerator random;
    private long busyUntilNanos;

    SimulatedPath(RandomGenerator random) {
        this.random = random;
    }

    void sendFrame(int frameBytes, long nowNanos, Runnable action) {
        if (isDisconnected) {
            return;
        }
        sentBytes += frameBytes;
        sentFrameCount++;
        busyUntilNanos = Math.max(busyUntilNanos, nowNanos) + frameBytes * 1_000_000_000L / bytesPerSecond;
        maxQueueNanos = Math.max(maxQueueNanos, busyUntilNanos - nowNanos);
        if (random.nextDouble() >= faultProbability) {
            deliveries.add(new Delivery(busyUntilNanos + delayNanos, sentBytes, action));
        }
        if (random.nextDouble() < faultProbability) {
            deliveries.add(new Delivery(busyUntilNanos + random.nextLong(50 * delayNanos), sentBytes, action));
        }
    }

    void deliverFrames(long nowNanos) {
        while (!stalled && !deliveries.isEmpty() && deliveries.peek().dueNanos() <= nowNanos) {
            deliveries.poll().action().run();
        }
    }
}
