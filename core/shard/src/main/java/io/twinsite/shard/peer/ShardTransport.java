package io.twinsite.shard.peer;

import io.twinsite.model.ClusterVersion;

/** Carries frames to a shard of another node. May drop, duplicate, delay or reorder whole frames. */
@FunctionalInterface
public interface ShardTransport {
    /** Sends the first {@code length} bytes. Must not block, retain or modify {@code buffer}, or call back into the shard. */
    void sendFrame(NodeId target, int shardIndex, FrameKind kind, byte[] buffer, int length);

    /** Returns the newest cluster version that a connected shard reads, or {@link ClusterVersion#LATEST} for any other. */
    default int getPeerVersion(NodeId target, int shardIndex) {
        return ClusterVersion.LATEST;
    }

    /** Returns whether {@link #getPeerVersion} comes from an open connection. */
    default boolean isPeerConnected(NodeId target, int shardIndex) {
        return true;
    }
}
