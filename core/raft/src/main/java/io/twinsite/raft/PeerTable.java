package io.twinsite.raft;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** The shard's peers, created on first use. */
final class PeerTable {
    private final RaftContext shard;
    private final Peer.Listener listener;
    private final List<Peer> peers = new ArrayList<>();
    private final Map<Integer, Peer> peersByNodeId = new HashMap<>();
    private long nextPruneMillis;
    private long lastLateHeartbeatMillis = Long.MIN_VALUE;

    PeerTable(RaftContext shard, Peer.Listener listener) {
        this.shard = shard;
        this.listener = listener;
    }

    @Nullable
    Peer findPeer(int nodeId) {
        return peersByNodeId.get(nodeId);
    }

    /** Returns the peer, and starts or resumes heartbeats to it. */
    Peer openPeer(int nodeId) {
        Peer peer = findPeer(nodeId);
        if (peer == null) {
            peer = new Peer(nodeId, shard, listener);
            peersByNodeId.put(nodeId, peer);
            peers.add(peer);
        }
        peer.setHeartbeatEnabled(true);
        return peer;
    }

    /** The local node is always reachable. */
    boolean isReachable(int nodeId) {
        Peer peer = findPeer(nodeId);
        return nodeId == shard.nodeId || (peer != null && peer.isReachable());
    }

    /** Runs the failure detectors, and stops heartbeats to unreachable nodes that fail {@code sharesGroup}. */
    void tick(IntPredicate sharesGroup) {
        // An event may add a peer, so this loop cannot use an iterator.
        for (int i = 0; i < peers.size(); i++) {
            peers.get(i).tick();
        }
        if (shard.getNowMillis() >= nextPruneMillis) {
            nextPruneMillis = shard.getNowMillis() + shard.settings.getStallTimeoutMillis();
            for (Peer peer : peers) {
                peer.setHeartbeatEnabled(peer.isReachable() || sharesGroup.test(peer.nodeId));
            }
        }
    }

    boolean hasLoadedPeer() {
        return peers.stream().anyMatch(Peer::isExecutingOperations);
    }

    void answerUrgentFrames() {
        for (Peer peer : peers) {
            peer.answerUrgentFrames();
        }
    }

    /** Sends heartbeats if half their interval has passed without a tick or such heartbeats. */
    void sendHeartbeatsIfLate(long nowMillis, long lastTickMillis) {
        if (nowMillis - Math.max(lastTickMillis, lastLateHeartbeatMillis)
                >= shard.settings.getHeartbeatIntervalMillis() / 2) {
            lastLateHeartbeatMillis = nowMillis;
            peers.forEach(Peer::sendHeartbeats);
        }
    }

    void flush() {
        for (Peer peer : peers) {
            peer.flush();
        }
    }

    /** Returns whether the voters that are reachable, or local, and pass {@code isCounted} form a quorum. */
    boolean hasReachableQuorum(Membership membership, IntPredicate isCounted) {
        return membership.isQuorum(nodeId -> isReachable(nodeId) && isCounted.test(nodeId));
    }
}
