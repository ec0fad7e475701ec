package io.twinsite.shard.health;

/**
 * A node's median latencies over about one second.
 *
 * @param pauseNanos the delay of its timers
 * @param roundTripNanos the round trip to the fastest of the peers that it probed at its site
 */
public record Latencies(long syncNanos, long pauseNanos, long roundTripNanos) {
    static final Latencies ZERO = new Latencies(0, 0, 0);
}
