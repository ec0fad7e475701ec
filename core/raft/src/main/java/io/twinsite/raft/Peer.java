package io.twinsite.raft;

import io.twinsite.model.ByteWriter;

/**
 * The link to one other node, shared by all groups: its outgoing frame and its failure detector.
 *
 * <p>A peer is reachable while it keeps echoing newer sequence numbers, which proves that both directions work.
 * Messages pass only while it is reachable; heartbeats always do.
 */
final class Peer {
    private static final int MAX_RETAINED_BUFFER_BYTES = 2 << 20;

    /** A change of the link that every group must consider. */
    enum Event {
        /** The peer became reachable, or its leadership eligibility changed. */
        REACHABLE,
        UNREACHABLE,
        /** The boot nonce changed. The peer is unreachable until the new process echoes a sequence number. */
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
    final FragmentAssembler fragments = new FragmentAssembler();
    final PeerWindow currentWindow;

    /** The window for entries read back from the log store, which therefore never delay current ones. */
    final PeerWindow catchUpWindow;

    final CatchUpSweep catchUpSweep;

    private final RaftContext shard;
    private final Listener listener;
    private final InactivityTimeout silenceTimeout;

    private ByteWriter envelopeWriter = new ByteWriter();

    private long bootNonce;
    private long sentSequence;
    private long receivedSequence;
    private long echoedSequence;

    private long steadySinceMillis;
    private long nextHeartbeatMillis;
    private long nextLossEventMillis;
    private boolean isReachable;
    private boolean isLeadershipEligible;
    private boolean isNewProcess;
    private boolean hasLostFrame;
    private boolean isHeartbeatEnabled = true;

    Peer(int nodeId, RaftContext shard, Listener listener) {
        this.nodeId = nodeId;
        this.shard = shard;
        this.listener = listener;
        this.silenceTimeout = new InactivityTimeout(shard.settings);
        this.currentWindow = new PeerWindow(shard.settings.peerWindowBytes());
        this.catchUpWindow = new PeerWindow(shard.settings.peerWindowBytes() / 2);
        this.catchUpSweep = new CatchUpSweep(shard.settings.getMaxCatchUpLeadBytes());
    }

    boolean isReachable() {
        return isReachable;
    }

    boolean canLead() {
        return isReachable && isLeadershipEligible;
    }

    long getBootNonce() {
        return bootNonce;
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
            envelope.writeTo(envelopeWriter);
        } else {
            recordDroppedMessage();
        }
    }

    /** Skips a sequence number, which tells the peer that it missed a message. */
    void recordDroppedMessage() {
        sentSequence++;
        isHeartbeatEnabled = true;
    }

    /** Updates the link, and returns whether the frame's envelopes may be delivered. */
    boolean receiveHeader(FrameHeader header) {
        isHeartbeatEnabled = true;
        if (header.senderNonce() != bootNonce) {
            onNonceChanged(header.senderNonce());
        }
        boolean wasReachable = isReachable;
        boolean wasEligible = isLeadershipEligible;
        hasLostFrame |= header.sequence() != receivedSequence + 1;
        if (header.sequence() > receivedSequence) {
            receivedSequence = header.sequence();
            isLeadershipEligible = header.isLeadershipEligible();
        }
        boolean isForThisBoot = header.receiverNonce() == shard.bootNonce;
        if (isForThisBoot && header.echoedSequence() > echoedSequence && header.echoedSequence() <= sentSequence) {
            onEcho(header.echoedSequence());
        } else if (isForThisBoot && header.fragmentOffset() > 0) {
            // The fragments of one body share an echo, and newer echoes are queued behind them.
            silenceTimeout.recordContact(shard.getNowMillis());
        }
        if (isReachable && (!wasReachable || wasEligible != isLeadershipEligible)) {
            listener.onPeerEvent(this, Event.REACHABLE);
        }
        return isForThisBoot && isReachable;
    }

    void onDisconnected() {
        // Frames that are already queued must not make the peer reachable again.
        echoedSequence = sentSequence;
        nextHeartbeatMillis = 0;
        markUnreachable();
    }

    void tick() {
        long nowMillis = shard.getNowMillis();
        if (isReachable && silenceTimeout.checkExpired(nowMillis)) {
            markUnreachable();
        }
        isNewProcess &= !hasSettled();
        catchUpSweep.startTick(nowMillis);
        if (hasLostFrame && nowMillis >= nextLossEventMillis) {
            hasLostFrame = false;
            nextLossEventMillis = nowMillis + shard.settings.getRetryIntervalMillis();
            listener.onPeerEvent(this, Event.FRAME_LOST);
        }
    }

    void flush() {
        currentWindow.resumeWaiters();
        catchUpWindow.resumeWaiters();
        int envelopeBytes = envelopeWriter.getSize();
        if (envelopeBytes == 0 && (!isHeartbeatEnabled || shard.getNowMillis() < nextHeartbeatMillis)) {
            return;
        }
        nextHeartbeatMillis = shard.getNowMillis() + shard.settings.getHeartbeatIntervalMillis();
        int maxFragmentBytes = shard.settings.getMaxFragmentBytes();
        int offset = 0;
        do {
            sendFragment(offset, Math.min(maxFragmentBytes, envelopeBytes - offset));
            offset += maxFragmentBytes;
        } while (offset < envelopeBytes);
        envelopeWriter.clear();
        if (envelopeBytes > MAX_RETAINED_BUFFER_BYTES) {
            envelopeWriter = new ByteWriter();
        }
    }

    private void sendFragment(int offset, int length) {
        sentSequence++;
        boolean isLastFragment = offset + length == envelopeWriter.getSize();
        ByteWriter frame = shard.frameWriter;
        frame.clear();
        new FrameHeader(
                        shard.bootNonce,
                        bootNonce,
                        sentSequence,
                        receivedSequence,
                        shard.acceptsLeadership(),
                        offset,
                        isLastFragment)
                .writeTo(frame);
        frame.writeRaw(envelopeWriter.getBuffer(), offset, length);
        shard.transport.send(nodeId, frame.getBuffer(), frame.getSize());
    }

    private void onNonceChanged(long nonce) {
        bootNonce = nonce;
        receivedSequence = 0;
        isNewProcess = true;
        isReachable = false;
        nextHeartbeatMillis = 0;
        // Invariant: a reply reaches only the process that sent the request.
        envelopeWriter.clear();
        recordDroppedMessage();
        listener.onPeerEvent(this, Event.RESTARTED);
    }

    private void onEcho(long sequence) {
        echoedSequence = sequence;
        silenceTimeout.recordContact(shard.getNowMillis());
        if (!isReachable) {
            isReachable = true;
            steadySinceMillis = shard.getNowMillis();
            nextHeartbeatMillis = 0;
        }
    }

    private void markUnreachable() {
        if (isReachable) {
            isReachable = false;
            listener.onPeerEvent(this, Event.UNREACHABLE);
        }
    }
}
