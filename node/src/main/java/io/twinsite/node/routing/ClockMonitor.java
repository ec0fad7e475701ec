package io.twinsite.node.routing;

import io.twinsite.model.NodeClock;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * Measures how far this node's wall clock is from the median of its site (rule 8).
 *
 * <p>Peers' clocks are extrapolated on the local monotonic clock, so a local step shows without another message.
 */
public final class ClockMonitor {
    private static final long SAMPLE_EXPIRY_MILLIS = 10_000;

    private record Sample(long wallMinusMonotonicMillis, long receivedMillis) {}

    private final NodeClock clock;
    private final Map<Integer, Sample> samplesByNode = new TreeMap<>();

    public ClockMonitor(NodeClock clock) {
        this.clock = clock;
    }

    public void recordPeerClock(int nodeNumber, long peerWallMillis) {
        long nowMillis = getMonotonicMillis();
        samplesByNode.put(nodeNumber, new Sample(peerWallMillis - nowMillis, nowMillis));
    }

    /** Returns the local clock minus the site's median clock; of two medians, the nearer one counts. */
    public long getSkewMillis() {
        long nowMillis = getMonotonicMillis();
        long localWallMinusMonotonicMillis = clock.getWallMillis() - nowMillis;
        samplesByNode.values().removeIf(sample -> nowMillis - sample.receivedMillis() > SAMPLE_EXPIRY_MILLIS);
        long[] skews = new long[samplesByNode.size() + 1];
        int index = 1;
        for (Sample sample : samplesByNode.values()) {
            skews[index++] = localWallMinusMonotonicMillis - sample.wallMinusMonotonicMillis();
        }
        Arrays.sort(skews);
        return Math.clamp(0L, skews[(skews.length - 1) / 2], skews[skews.length / 2]);
    }

    private long getMonotonicMillis() {
        return TimeUnit.NANOSECONDS.toMillis(clock.getMonotonicNanos());
    }
}
