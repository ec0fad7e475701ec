package io.twinsite.raft;

/** Carries frames to a shard of another node. May drop, duplicate, delay or reorder whole frames. */
@FunctionalInterface
public interface RaftTransport {
    /** Sends the first {@code length} bytes. Must not block, retain {@code buffer} or call back into {@link MultiRaft}. */
    void send(int nodeId, int shardIndex, byte[] buffer, int length);
}
