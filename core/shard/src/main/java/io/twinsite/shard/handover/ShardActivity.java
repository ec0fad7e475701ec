package io.twinsite.shard.handover;

/**
 * What clients would lose if a shard's process exited now.
 *
 * @param requestCount the requests since the start of the process, refused ones included
 * @param hasPendingReplies whether a response has yet to reach its client through this shard
 */
public record ShardActivity(long leaderCount, long requestCount, boolean hasPendingReplies) {}
