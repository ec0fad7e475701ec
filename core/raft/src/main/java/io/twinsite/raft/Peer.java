package io.twinsite.raft;

import io.twinsite.model.ShardId;
import io.twinsite.raft.flow.Budget;
import io.twinsite.raft.flow.CatchUpSweep;
import io.twinsite.raft.flow.PeerWindow;
import io.twinsite.raft.flow.ReplicaLatency;
import io.twinsite.raft.link.FrameHeader;
import io.twinsite.raft.link.ShardLink;
import io.twinsite.raft.link.ShardLoad;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * One other node, shared by all groups. It has a {@link ShardLink} for each of its shards that overlaps the local one:
 * exactly one if the shard counts are equal.
 *
 * <p>A peer is reachable while all its links are. Messages pass only while it is reachable; heartbeats always do.
 */
final class Peer {

    /** A change of the link that every group must consider. */
    enum Event {
        /** The peer became reachable, or its leadership eligibility changed. */
        REACHABLE,
        UNREACHABLE,
        /** A boot nonce changed. The peer is unreachable until the new process echoes a sequence number. */
        RESTARTED,
        /** A frame from the peer was lost or arrived out of order. */
        FRAME_LOST
    }

    /** Receives the events of every peer. */
    @FunctionalInterface
    interface Listener {
        void onPeerEvent(Peer peer, Event event);
    }

    final int nodeId;
    final PeerWindow currentWindow;

    /** The window for entries read back from the log store, which therefore never delay current ones. */
    final PeerWindow catchUpWindow;

    final PeerWindow snapshotWindow;

    /** The imports from this peer. It gets half of the shard's, so that a second source never waits for it. */
    final Budget snapshotImports;

    final CatchUpSweep catchUpSweep;
    final ReplicaLatency latency = new ReplicaLatency();

    /** The time before which no leadership starts its return to this peer. */
    long nextReturnMillis;

    private final RaftContext shard;
    private final Listener listener;
    private final Runnable messageExpediter = this::expediteMessages;

    /** By remote shard index. A link is never replaced, because its sequence numbers must not repeat. */
    private final List<ShardLink> allLinks = new ArrayList<>();

    private ShardLink[] links;
    private int shardCount;

    private long steadySinceMillis;
    private long nextLossEventMillis;
    private boolean isReachable;
    private boolean isLeadershipEligible;
    private boolean isNewProcess;
    private boolean hasLostFrame;

    /** Whether an urgent frame has arrived in this turn. */
    private boolean isAcknowledgementUrgent;

    private boolean isHeartbeatEnabled = true;

    Peer(int nodeId, RaftContext shard, Listener listener) {
        this.nodeId = nodeId;
        this.shard = shard;
        this.listener = listener;
        this.shardCount = shard.host.getShardCount(nodeId);
        this.links = openOverlappingLinks();
        this.currentWindow = new PeerWindow(shard.settings.peerWindowBytes());
        this.catchUpWindow = new PeerWindow(shard.settings.peerWindowBytes() / 2);
        this.snapshotWindow = new PeerWindow(shard.settings.peerWindowBytes() / 2);
        this.snapshotImports = new Budget(Math.ceilDiv(shard.settings.maxConcurrentSnapshots(), 2));
        this.catchUpSweep = new CatchUpSweep(shard.settings.getMaxCatchUpLeadBytes());
    }

    boolean isReachable() {
        return isReachable;
    }

    boolean canLead() {
        return isReachable && isLeadershipEligible;
    }

    /** Returns the load of the peer's shard that holds {@code groupId}. */
    ShardLoad getLoad(int groupId) {
        return allLinks.get(groupId % shardCount).getLoad();
    }

    boolean isExecutingOperations() {
        return isReachable
                && Arrays.stream(links).anyMatch(link -> link.getLoad().operationsPerSecond() > 0);
    }

    /** Combines the links' nonces, and so changes whenever a link starts to address another process. */
    long getBootNonce() {
        long combinedNonce = 0;
        for (ShardLink link : links) {
            combinedNonce ^= link.getBootNonce();
        }
        return combinedNonce;
    }

    /** Returns the nonce of the peer's shard that holds {@code groupId}. */
    long getBootNonce(int groupId) {
        return allLinks.get(groupId % shardCount).getBootNonce();
    }

    /** Returns whether the peer has been reachable for the settle time, and if it has just booted, needed no catch-up. */
    boolean hasSettled() {
        return isReachable && shard.getNowMillis() - steadySinceMillis >= shard.settings.getSettleTimeMillis();
    }

    /** A new process is too slow to lead while it catches up. An old one relieves the others by leading early. */
    void recordCatchUp() {
        if (isNewProcess) {
            steadySinceMillis = shard.getNowMillis();
        }
    }

    void setHeartbeatEnabled(boolean isEnabled) {
        isHeartbeatEnabled = isEnabled;
    }

    void send(Envelope envelope) {
        if (isReachable) {
            ShardLink link = allLinks.get(envelope.groupId() % shardCount);
            envelope.writeTo(link.getBodyWriter());
            if (!canDefer(envelope.message())) {
                link.expediteBody();
            }
        } else {
            recordDroppedMessage();
        }
    }

    /** Makes the peer sync and acknowledge at once what it has received for {@code groupId}. */
    void requestAcknowledgement(int groupId) {
        allLinks.get(groupId % shardCount).requestUrgentFrame();
    }

    void expediteMessages() {
        for (ShardLink link : links) {
            link.expediteBody();
        }
    }

    /** Call it after the groups have queued their acknowledgements, and before the log batch is submitted. */
    void answerUrgentFrames() {
        if (isAcknowledgementUrgent) {
            isAcknowledgementUrgent = false;
            shard.rounds.recordPeerRound();
            shard.durability.runWhenDurable(messageExpediter);
        }
    }

    /** Tells the peer that it missed a message. */
    void recordDroppedMessage() {
        for (ShardLink link : links) {
            link.skipSequence();
        }
        isHeartbeatEnabled = true;
    }

    ShardLink openLink(int shardIndex) {
        while (allLinks.size() <= shardIndex) {
            allLinks.add(new ShardLink(nodeId, allLinks.size(), shard.settings.toLinkSettings(), shard));
        }
        return allLinks.get(shardIndex);
    }

    /** Updates the link to {@code senderShard}, and returns whether the frame's envelopes may be delivered. */
    boolean receiveHeader(ShardId senderShard, FrameHeader header) {
        isHeartbeatEnabled = true;
        updateShardCount(senderShard.count());
        ShardLink link = openLink(senderShard.index());
        if (header.senderNonce() != link.getBootNonce()) {
            link.resetLink(header.senderNonce());
            onRestarted();
        }
        isAcknowledgementUrgent |= header.isUrgent();
        hasLostFrame |= !link.receiveHeader(header);
        updateReachability();
        return header.receiverNonce() == shard.bootNonce && isReachable;
    }

    void onDisconnected() {
        for (ShardLink link : links) {
            link.onDisconnected();
        }
        updateReachability();
    }

    void tick() {
        long nowMillis = shard.getNowMillis();
        // A node that has never heard from this shard sends it no Raft frame.
        updateShardCount(shard.host.getShardCount(nodeId));
        for (ShardLink link : links) {
            link.checkTimeout();
        }
        updateReachability();
        isNewProcess &= !hasSettled();
        catchUpSweep.startTick(nowMillis);
        catchUpWindow.growCapacity();
        snapshotWindow.growCapacity();
        if (hasLostFrame && nowMillis >= nextLossEventMillis) {
            hasLostFrame = false;
            nextLossEventMillis = nowMillis + shard.settings.getRetryIntervalMillis();
            listener.onPeerEvent(this, Event.FRAME_LOST);
        }
    }

    void sendHeartbeats() {
        for (int index = 0; isHeartbeatEnabled && index < links.length; index++) {
            links[index].sendHeartbeat();
        }
    }

    void flush() {
        currentWindow.resumeWaiters();
        catchUpWindow.resumeWaiters();
        snapshotWindow.resumeWaiters();
        if (shard.rounds.isSpareWorkDue()) {
            expediteMessages();
        }
        for (ShardLink link : links) {
            link.flush(isHeartbeatEnabled);
        }
    }

    /** Returns whether {@code message} may wait for the link's next frame, or else for the shard's spare work. */
    private boolean canDefer(Message message) {
        return switch (message) {
            case Message.AppendAccepted _ -> true;
            case Message.Commit _ -> shard.rounds.isBusy();
            // A read shares the acknowledgement of the writes that it came with.
            case Message.ReadConfirmed _ -> isAcknowledgementUrgent;
            default -> false;
        };
    }

    private void updateShardCount(int newShardCount) {
        if (newShardCount != shardCount) {
            allLinks.forEach(link -> link.resetLink(0));
            shardCount = newShardCount;
            links = openOverlappingLinks();
            onRestarted();
        }
    }

    private ShardLink[] openOverlappingLinks() {
        return Arrays.stream(shard.shardId.listOverlappingIndexes(shardCount))
                .mapToObj(this::openLink)
                .toArray(ShardLink[]::new);
    }

    private void onRestarted() {

        isNewProcess = true;
        isReachable = false;
        listener.onPeerEvent(this, Event.RESTARTED);
    }

    private void updateReachability() {
        boolean wasReachable = isReachable;
        boolean wasEligible = isLeadershipEligible;
        isReachable = true;
        isLeadershipEligible = true;
        for (ShardLink link : links) {
            isReachable &= link.isReachable();
            isLeadershipEligible &= link.isLeadershipEligible();
        }
        if (isReachable && !wasReachable) {
            steadySinceMillis = shard.getNowMillis();
        }
        if (isReachable && (!wasReachable || wasEligible != isLeadershipEligible)) {
            listener.onPeerEvent(this, Event.REACHABLE);
        } else if (wasReachable && !isReachable) {
            catchUpWindow.shrinkIfMostlyUsed();
            snapshotWindow.shrinkIfMostlyUsed();
            listener.onPeerEvent(this, Event.UNREACHABLE);
        }
    }
}
