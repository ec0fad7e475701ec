package io.twinsite.server.peer;

import io.twinsite.shard.peer.FrameKind;
import io.twinsite.shard.peer.NodeId;

/** Receives a channel's events on the channel's event loop. */
public interface PeerListener {
    /** Takes the first {@code length} bytes of {@code buffer}, which is reused. An exception closes {@code connection}. */
    void onFrame(PeerConnection connection, FrameKind kind, byte[] buffer, int length);

    /** Signals that frames can now be sent to {@code peer}. */
    default void onConnected(NodeId peer, int peerShardCount) {}

    /** Signals that the connection to {@code peer} closed; frames in flight may be lost. */
    void onDisconnected(NodeId peer);
}
