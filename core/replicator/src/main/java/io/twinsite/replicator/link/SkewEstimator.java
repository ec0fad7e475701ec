package io.twinsite.replicator.link;

/**
 * Estimates a remote wall clock's offset from heartbeats.
 *
 * <p>Each heartbeat bounds the offset to an interval as wide as its round trip. The estimate is the middle of the
 * narrowest interval, until a later one excludes it, so one-way queuing is not mistaken for skew.
 */
final class SkewEstimator {
    private long skewMillis;
    private long bestRoundTripMillis = Integer.MAX_VALUE;

    void recordSample(long remoteWallMillis, long localWallMillis, long roundTripMillis) {
        long lowerBound = remoteWallMillis - localWallMillis;
        boolean excluded = skewMillis < lowerBound || skewMillis > lowerBound + roundTripMillis;
        if (excluded || roundTripMillis <= bestRoundTripMillis) {
            skewMillis = lowerBound + roundTripMillis / 2;
            bestRoundTripMillis = roundTripMillis;
        } else {
            // Ages the best sample, so that the estimate follows drift.
            bestRoundTripMillis++;
        }
    }

    long getSkewMillis() {
        return skewMillis;
    }
}
