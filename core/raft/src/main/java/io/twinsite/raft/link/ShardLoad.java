package io.twinsite.raft.link;

/**
 * The load that a shard announces in every frame. It decides only where leaderships go, and never affects safety.
 *
 * @param delayMillis the longest time that its work has recently waited for its thread
 * @param operationsPerSecond the requests and the other site's mutations that it has recently executed
 * @param acceptsLoad whether it takes leaderships from an overloaded shard
 * @param acceptsReturns whether it takes back the leaderships for which it is preferred
 */
public record ShardLoad(int delayMillis, int operationsPerSecond, boolean acceptsLoad, boolean acceptsReturns) {
    public static final ShardLoad IDLE = new ShardLoad(0, 0, true, true);
}
