package io.twinsite.shard.peer;

/** Carries frames to a shard of another node. May drop, duplicate, delay or reorder whole frames. */
@FunctionalInterface
public interface ShardTransport {
    /** Sends the first {@code length} bytes. Must not block, retain or modify {@code buffer}, or call back into the shard. */
    void sendFrame(NodeId target, int shardIndex, FrameKind kind, byte[] buffer, int length);
}
