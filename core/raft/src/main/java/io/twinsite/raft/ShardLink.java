package io.twinsite.raft;

import io.twinsite.model.ByteWriter;

/**
 * The frames to and from one shard of a {@link Peer}, and their failure detector. The remote shard is reachable while it
 * keeps echoing newer sequence numbers, which proves that both directions work.
 */
final class ShardLink {
    private static final int MAX_RETAINED_BUFFER_BYTES = 2 << 20;

    final FragmentAssembler fragments = new FragmentAssembler();
    private final int nodeId;
    private final int shardIndex;
    private final RaftContext shard;
    private final InactivityTimeout silenceTimeout;
    private ByteWriter envelopeWriter = new ByteWriter();
    private long bootNonce;
    private long sentSequence;
    private long receivedSequence;
    private long echoedSequence;
    private long nextHeartbeatMillis;
    private boolean isReachable;
    private boolean isLeadershipEligible;

    ShardLink(int nodeId, int shardIndex, RaftContext shard) {
        this.nodeId = nodeId;
        this.shardIndex = shardIndex;
        this.shard = shard;
        this.silenceTimeout = new InactivityTimeout(shard.settings);
    }

    boolean isReachable() {
        return isReachable;
    }

    boolean isLeadershipEligible() {
        return isLeadershipEligible;
    }

    long getBootNonce() {
        return bootNonce;
    }

    void addEnvelope(Envelope envelope) {
        envelope.writeTo(envelopeWriter);
    }

    /** Tells the remote shard that it missed a message. */
    void skipSequence() {
        sentSequence++;
    }

    /** Addresses another process; {@code nonce} is 0 if that is unknown. */
    void resetLink(long nonce) {
        bootNonce = nonce;
        receivedSequence = 0;
        isReachable = false;
        nextHeartbeatMillis = 0;
        // Invariant: a reply reaches only the process that sent the request.
        envelopeWriter.clear();
        skipSequence();
    }

    /** Updates the link, and returns whether the frame directly follows the previous one. */
    boolean receiveHeader(FrameHeader header) {
        boolean isInOrder = header.sequence() == receivedSequence + 1;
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
        return isInOrder;
    }

    void onDisconnected() {
        // Frames that are already queued must not make the link reachable again.
        echoedSequence = sentSequence;
        nextHeartbeatMillis = 0;
        isReachable = false;
    }

    void checkTimeout() {
        isReachable = isReachable && !silenceTimeout.checkExpired(shard.getNowMillis());
    }

    void flush(boolean isHeartbeatEnabled) {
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
        shard.transport.send(nodeId, shardIndex, frame.getBuffer(), frame.getSize());
    }

    private void onEcho(long sequence) {
        echoedSequence = sequence;
        silenceTimeout.recordContact(shard.getNowMillis());
        if (!isReachable) {
            isReachable = true;
            nextHeartbeatMillis = 0;
        }
    }
}
