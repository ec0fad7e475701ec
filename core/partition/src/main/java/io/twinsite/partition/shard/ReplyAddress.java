package io.twinsite.partition.shard;

/** Identifies a client that waits at node {@code nodeNumber} of this site for the result of a queued write. */
public record ReplyAddress(int nodeNumber, long waiterId) {}
