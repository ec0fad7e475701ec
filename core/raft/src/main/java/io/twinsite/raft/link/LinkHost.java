package io.twinsite.raft.link;

import io.twinsite.model.ByteWriter;

/** The local end of a shard's links. */
public interface LinkHost {
    long getBootNonce();

    /** Returns the time for which this shard has been running, not counting pauses. */
    long getNowMillis();

    /** Returns the eligibility that each frame's header announces. */
    boolean acceptsLeadership();

    ShardLoad getLoad();

    /** Returns the writer for an outgoing header or fragment. */
    ByteWriter getFrameWriter();

    /** Keeps no reference to {@code frame}. */
    void sendFrame(int remoteNodeId, int remoteShardIndex, ByteWriter frame);
}
