package io.twinsite.replicator.sender;

import io.twinsite.model.StreamControls;
import java.util.concurrent.TimeUnit;

/** A token bucket for one shard's share of the operator's bandwidth limit. A frame may overdraw it. */
final class BandwidthLimiter {
    private static final long SECOND_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final double BURST_SECONDS = 0.1;

    private long siteBytesPerSecond = StreamControls.UNLIMITED;
    private double shardBytesPerSecond;
    private double availableBytes;
    private long lastRefillNanos;
    private long throttledUntilNanos;

    /** Sets the site's limit, of which this shard may use the fraction {@code share}. */
    void setLimit(long siteBytesPerSecond, double share) {
        this.siteBytesPerSecond = siteBytesPerSecond;
        this.shardBytesPerSecond = (double) siteBytesPerSecond * share;
    }

    void refillTokens(long nowNanos) {
        double earnedBytes = shardBytesPerSecond * (double) (nowNanos - lastRefillNanos) / (double) SECOND_NANOS;
        availableBytes = Math.min(availableBytes + earnedBytes, shardBytesPerSecond * BURST_SECONDS);
        lastRefillNanos = nowNanos;
    }

    int getAvailableBytes() {
        return siteBytesPerSecond == StreamControls.UNLIMITED ? Integer.MAX_VALUE : (int) Math.ceil(availableBytes);
    }

    void consumeBytes(int byteCount) {
        if (siteBytesPerSecond != StreamControls.UNLIMITED) {
            availableBytes -= byteCount;
            if (availableBytes <= 0) {
                throttledUntilNanos = lastRefillNanos + SECOND_NANOS;
            }
        }
    }

    long getSiteBytesPerSecond() {
        return siteBytesPerSecond;
    }

    boolean isThrottled() {
        return getAvailableBytes() <= 0 || lastRefillNanos < throttledUntilNanos;
    }
}
