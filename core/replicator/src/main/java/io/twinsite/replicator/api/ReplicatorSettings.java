package io.twinsite.replicator.api;

import java.time.Duration;

/**
 * Tunes one shard's replicator.
 *
 * @param frameInterval the minimum time between frames with data to one shard, unless they are full
 * @param acknowledgementInterval the time between a partition's checkpoint acknowledgements
 * @param elisionThreshold the estimated drain time above which replaced bodies are elided (rule 9)
 */
public record ReplicatorSettings(Duration frameInterval, Duration acknowledgementInterval, Duration elisionThreshold) {
    public static final ReplicatorSettings DEFAULTS =
            new ReplicatorSettings(Duration.ofMillis(10), Duration.ofMillis(50), Duration.ofSeconds(30));
}
