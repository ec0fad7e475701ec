package io.twinsite.raft.link;

import io.twinsite.model.ByteWriter;
import io.twinsite.model.FragmentSplitter;

/**
 * The frames to and from one remote shard, and their failure detector. The remote shard is reachable while it
 * keeps echoing newer sequence numbers, which proves that both directions work.
 */
public final class ShardLink {
    private static final int MAX_RETAINED_BUFFER_BYTES = 2 << 20;

    public final FrameBodyReader fragments = new FrameBodyReader();
    private final int nodeId;
    private final int shardIndex;
    private final LinkSettings settings;
    private final LinkHost shard;
    private final FragmentSplitter splitter;
    private final InactivityTimeout inactivityTimeout;

    /** A placeholder for the next frame's header, and then its messages. If the header's size is right, they need no copy. */
    private ByteWriter bodyWriter = new ByteWriter();

    private int headerBytes;
    private long bootNonce;
    private long sentSequence;
    private long receivedSequence;
    private long echoedSequence;
    private long nextHeartbeatMillis;
    private boolean isReachable;
    private boolean isLeadershipEligible;
    private ShardLoad load = ShardLoad.IDLE;
    private boolean isFrameDue;
    private boolean isFrameUrgent;

    public ShardLink(int nodeId, int shardIndex, LinkSettings settings, LinkHost shard) {
        this.settings = settings;
        this.splitter = new FragmentSplitter(settings.maxFragmentBytes());
        this.nodeId = nodeId;
        this.shardIndex = shardIndex;
        this.shard = shard;
        this.inactivityTimeout = new InactivityTimeout(settings);
    }

    public boolean isReachable() {
        return isReachable;
    }

    public boolean isLeadershipEligible() {
        return isLeadershipEligible;
    }

    public ShardLoad getLoad() {
        return load;
    }

    public long getBootNonce() {
        return bootNonce;
    }

    /** Returns the writer to which the next frame's messages are appended. They wait for {@link #expediteBody}. */
    public ByteWriter getBodyWriter() {
        return bodyWriter;
    }

    /** Makes this turn send the messages so far. */
    public void expediteBody() {
        isFrameDue |= getBodyBytes() > 0;
    }

    /** Makes this turn send a frame with {@link FrameHeader#isUrgent}. */
    public void requestUrgentFrame() {
        isFrameDue = true;
        isFrameUrgent = true;
    }

    /** Tells the remote shard that it missed a message. */
    public void skipSequence() {
        sentSequence++;
    }

    /** Addresses another process; {@code nonce} is 0 if that is unknown. */
    public void resetLink(long nonce) {
        bootNonce = nonce;
        receivedSequence = 0;
        isReachable = false;
        nextHeartbeatMillis = 0;
        // Invariant: a reply reaches only the process that sent the request.
        clearBody();
        skipSequence();
    }

    /** Updates the link, and returns whether the frame directly follows the previous one. */
    public boolean receiveHeader(FrameHeader header) {
        boolean isInOrder = header.sequence() == receivedSequence + 1;
        if (header.sequence() > receivedSequence) {
            receivedSequence = header.sequence();
            isLeadershipEligible = header.isLeadershipEligible();
            load = header.load();
        }
        boolean isForThisBoot = header.receiverNonce() == shard.getBootNonce();
        if (isForThisBoot && header.echoedSequence() > echoedSequence && header.echoedSequence() <= sentSequence) {
            onEcho(header.echoedSequence());
        } else if (isForThisBoot && header.fragmentOffset() > 0) {
            // The fragments of one body share an echo, and newer echoes are queued behind them.
            inactivityTimeout.recordContact(shard.getNowMillis());
        }
        return isInOrder;
    }

    public void onDisconnected() {
        // Frames that are already queued must not make the link reachable again.
        echoedSequence = sentSequence;
        nextHeartbeatMillis = 0;
        isReachable = false;
    }

    public void checkTimeout() {
        isReachable = isReachable && !inactivityTimeout.checkExpired(shard.getNowMillis());
    }

    public void sendHeartbeat() {
        isFrameDue = true;
        flush(/* isHeartbeatEnabled= */ true);
    }

    public void flush(boolean isHeartbeatEnabled) {
        if (!isFrameDue && (!isHeartbeatEnabled || shard.getNowMillis() < nextHeartbeatMillis)) {
            return;
        }
        nextHeartbeatMillis = shard.getNowMillis() + settings.heartbeatIntervalMillis();
        int bodyBytes = getBodyBytes();
        splitter.startPayload(bodyBytes);
        do {
            sendFragment();
        } while (splitter.selectNextFragment());
        isFrameDue = false;
        isFrameUrgent = false;
        clearBody();
        createHeader().writeTo(bodyWriter);
        headerBytes = bodyWriter.getSize();
    }

    private int getBodyBytes() {
        return bodyWriter.getSize() - headerBytes;
    }

    private void clearBody() {
        if (getBodyBytes() > MAX_RETAINED_BUFFER_BYTES) {
            bodyWriter = new ByteWriter();
        }
        bodyWriter.clear();
        headerBytes = 0;
    }

    private void sendFragment() {
        sentSequence++;
        ByteWriter frame = shard.getFrameWriter();
        frame.clear();
        createHeader().writeTo(frame);
        if (splitter.getLength() == getBodyBytes() && frame.getSize() == headerBytes) {
            System.arraycopy(frame.getBuffer(), 0, bodyWriter.getBuffer(), 0, headerBytes);
            shard.sendFrame(nodeId, shardIndex, bodyWriter);
        } else {
            frame.writeRaw(bodyWriter.getBuffer(), headerBytes + splitter.getOffset(), splitter.getLength());
            shard.sendFrame(nodeId, shardIndex, frame);
        }
    }

    private FrameHeader createHeader() {
        return new FrameHeader(
                shard.getBootNonce(),
                bootNonce,
                sentSequence,
                receivedSequence,
                shard.acceptsLeadership(),
                shard.getLoad(),
                isFrameUrgent,
                splitter.getOffset(),
                splitter.isLastFragment());
    }

    private void onEcho(long sequence) {
        echoedSequence = sequence;
        inactivityTimeout.recordContact(shard.getNowMillis());
        if (!isReachable) {
            isReachable = true;
            nextHeartbeatMillis = 0;
        }
    }
}
