package io.twinsite.replicator.link;

import io.twinsite.model.ByteWriter;
import io.twinsite.model.NodeClock;
import io.twinsite.model.Site;
import io.twinsite.replicator.api.LinkAddress;
import io.twinsite.replicator.api.ReplicatorStatus.LinkStatus;
import io.twinsite.replicator.wire.FrameHeader;
import io.twinsite.replicator.wire.Message;
import io.twinsite.replicator.wire.PayloadEncoder;
import io.twinsite.replicator.wire.SectionCompressor;
import java.util.concurrent.TimeUnit;

/**
 * Numbers the frames between this shard and one remote shard.
 *
 * <p>Streams see a channel that delivers messages once and in order, or else is reset at both ends. Nothing is sent
 * again on a timeout: a loss shows as a gap in the frame numbers, at the latest with the next heartbeat, and the streams
 * then resume from their checkpoints. A stall without loss therefore costs no retransmission.
 */
public final class Link {
    /** The uncompressed payload size at which a frame is full. */
    public static final int FRAME_BYTES = 128 << 10;

    private static final long HEARTBEAT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long STALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);
    /** Received bytes are confirmed by the next frame; from this many, that frame is sent even if it is empty. */
    private static final int CONFIRMATION_THRESHOLD_BYTES = 8 << 10;

    /** A link that has sent no data for this many frame intervals is idle, and sends acknowledgements by themselves. */
    private static final int IDLE_INTERVAL_COUNT = 3;

    /** A heartbeat that takes this much longer than the fastest one has passed a queue on the path. */
    private static final long MIN_PATH_QUEUE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** A link that has been congested since its creation has seen no faster heartbeat. */
    private static final long MAX_PATH_ROUND_TRIP_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

    /** A path counts as congested until this many heartbeats in a row have passed no queue. */
    private static final int UNCONGESTED_HEARTBEAT_COUNT = 4;

    /** What the owner must do with an arriving frame. */
    public enum Arrival {
        /** Deliver its messages. */
        IN_ORDER,
        /** Close every stream on the link, then deliver its messages. */
        AFTER_RESET,
        /** Drop it. */
        STALE
    }

    private final int remoteAddress;
    private final int bootId;
    private final long frameIntervalNanos;
    private final NodeClock clock;
    private final PayloadEncoder payload;
    private final CongestionWindow window = new CongestionWindow();
    private final SkewEstimator skewEstimator = new SkewEstimator();
    private FrameHeader lastReceived = new FrameHeader(0, 0, 0, 0);
    private long epoch;
    private long sentFrameNumber;
    private long confirmedFrameNumber;
    private long nextDataNanos = Long.MIN_VALUE;
    private long idleNanos = Long.MIN_VALUE;
    private long lastConfirmedNanos;
    private long nextHeartbeatNanos;
    private long roundTripNanos;
    private long minRoundTripNanos = MAX_PATH_ROUND_TRIP_NANOS;
    private long fastHeartbeatCount = UNCONGESTED_HEARTBEAT_COUNT;
    private long sentBytes;
    private long receivedBytes;
    private long confirmedReceivedBytes;
    private int outboundStreamCount;
    private boolean payloadHasData;
    private boolean isPayloadUrgent;
    private long appendedCount;
    private int appendedPerSecond;
    private int remoteMutationsPerSecond;
    private long lastPingNanos;
    private long lastRateSampleNanos;

    public Link(Site localSite, int remoteAddress, int bootId, long frameIntervalNanos, NodeClock clock) {
        this.frameIntervalNanos = frameIntervalNanos;
        this.remoteAddress = remoteAddress;
        this.bootId = bootId;
        this.clock = clock;
        this.payload = new PayloadEncoder(localSite);
        this.lastRateSampleNanos = clock.getMonotonicNanos();
    }

    public int getRemoteAddress() {
        return remoteAddress;
    }

    /** Registers an outbound stream. A link sends heartbeats while it has one. */
    public void attachStream() {
        if (outboundStreamCount++ == 0 && confirmedFrameNumber + 1 >= sentFrameNumber) {
            lastConfirmedNanos = clock.getMonotonicNanos();
        }
    }

    public void detachStream() {
        outboundStreamCount--;
    }

    /** Adds a control message, which flow control never delays, to the next frame. Only an acknowledgement can wait. */
    public void addMessage(Message message) {
        payload.addMessage(message);
        isPayloadUrgent |= !(message instanceof Message.Acknowledgement);
    }

    /** Adds a message that counts against the congestion window to the next frame. */
    public void addData(Message message) {
        payload.addMessage(message);
        payloadHasData = true;
    }

    public int getPayloadBytes() {
        return payload.getSizeBytes();
    }

    /** Returns the payload size up to which the next frame may take data; not positive if the window is full. */
    public int getDataLimitBytes(long nowNanos) {
        return Math.min(FRAME_BYTES, window.getAvailableBytes(nowNanos));
    }

    /** Returns whether the next frame may take data now. After a pause it may at once. */
    public boolean isDataDue(long nowNanos) {
        return isPayloadUrgent || nowNanos >= nextDataNanos;
    }

    /** Returns whether to send the frame. Acknowledgements and confirmations wait for a busy link's next data. */
    public boolean hasFrameToSend(long nowNanos) {
        return payloadHasData
                || isPayloadUrgent
                || (nowNanos >= idleNanos
                        && (payload.getSizeBytes() > 0
                                || receivedBytes - confirmedReceivedBytes >= CONFIRMATION_THRESHOLD_BYTES));
    }

    /** Replaces the content of {@code frame} with the next frame. */
    public void finishFrame(SectionCompressor compressor, ByteWriter frame, long nowNanos) {
        var header = new FrameHeader(bootId, epoch, ++sentFrameNumber, lastReceived.frameNumber());
        payload.finishFrame(header, compressor, frame);
        if (payloadHasData) {
            window.recordSent(sentFrameNumber, frame.getSize(), nowNanos);
            nextDataNanos = nowNanos + frameIntervalNanos;
            idleNanos = nowNanos + IDLE_INTERVAL_COUNT * frameIntervalNanos;
        }
        payloadHasData = false;
        isPayloadUrgent = false;
        confirmedReceivedBytes = receivedBytes;
        sentBytes += frame.getSize();
    }

    public Arrival acceptFrame(FrameHeader header, int frameBytes) {
        receivedBytes += frameBytes;
        boolean sameBoot = header.bootId() == lastReceived.bootId() || lastReceived.frameNumber() == 0;
        if (sameBoot && header.frameNumber() <= lastReceived.frameNumber()) {
            return Arrival.STALE;
        }
        boolean lossDetected = !sameBoot || header.frameNumber() != lastReceived.frameNumber() + 1;
        boolean resetByPeer = header.epoch() != lastReceived.epoch();
        lastReceived = header;
        if (lossDetected) {
            announceReset();
        }
        return lossDetected || resetByPeer ? Arrival.AFTER_RESET : Arrival.IN_ORDER;
    }

    /** Returns whether a frame that has just arrived continues the accepted ones, apart from those between them. */
    public boolean followsAcceptedFrames(FrameHeader header) {
        return header.bootId() == lastReceived.bootId()
                && header.epoch() == lastReceived.epoch()
                && header.frameNumber() > lastReceived.frameNumber();
    }

    /** Frees the window up to {@code frameNumber}, unless that number refers to this node's previous boot. */
    public void recordConfirmation(long frameNumber) {
        if (frameNumber > confirmedFrameNumber && frameNumber <= sentFrameNumber) {
            confirmedFrameNumber = frameNumber;
            lastConfirmedNanos = clock.getMonotonicNanos();
            window.recordConfirmed(frameNumber, lastConfirmedNanos);
        }
    }

    public long getConfirmedFrameNumber() {
        return confirmedFrameNumber;
    }

    /** Makes the peer close its streams on this link. The caller closes the local ones. */
    public void announceReset() {
        epoch++;
        addHeartbeat(clock.getMonotonicNanos());
    }

    /** Ages the congestion window, and adds a heartbeat if one is due. */
    public void tick(long nowNanos) {
        window.shrinkUnusedWindow(nowNanos);
        if (outboundStreamCount > 0 && nowNanos >= nextHeartbeatNanos) {
            long elapsedNanos = Math.max(nowNanos - lastRateSampleNanos, HEARTBEAT_INTERVAL_NANOS);
            appendedPerSecond = Math.toIntExact(TimeUnit.SECONDS.toNanos(appendedCount) / elapsedNanos);
            appendedCount = 0;
            lastRateSampleNanos = nowNanos;
            addHeartbeat(nowNanos);
        }
    }

    /** Counts new mutations of this link's outbound streams. Heartbeats tell the target their rate. */
    public void recordAppended(long mutationCount) {
        appendedCount += mutationCount;
    }

    /** Returns the rate at which the remote shard's streams to this shard grow, or 0 if it has gone silent. */
    public int getRemoteMutationsPerSecond(long nowNanos) {
        return nowNanos - lastPingNanos > STALL_TIMEOUT_NANOS ? 0 : remoteMutationsPerSecond;
    }

    /** Call it on arrival, so that the round trip omits the time for which frames wait for their target. */
    public void handlePing(Message.Ping ping) {
        remoteMutationsPerSecond = ping.mutationsPerSecond();
        lastPingNanos = clock.getMonotonicNanos();
        addMessage(new Message.Pong(ping, clock.getWallMillis()));
    }

    public void handlePong(Message.Pong pong) {
        if (pong.ping().bootId() != bootId) {
            return;
        }
        roundTripNanos = clock.getMonotonicNanos() - pong.ping().sentNanos();
        minRoundTripNanos = Math.min(minRoundTripNanos, roundTripNanos);
        fastHeartbeatCount = roundTripNanos > minRoundTripNanos + MIN_PATH_QUEUE_NANOS ? 0 : fastHeartbeatCount + 1;
        window.recordPathRoundTrip(roundTripNanos);
        skewEstimator.recordSample(
                pong.wallMillis(), clock.getWallMillis(), TimeUnit.NANOSECONDS.toMillis(roundTripNanos));
    }

    /** Returns whether frames have lately queued between the sites, rather than for their target. */
    public boolean isPathCongested() {
        return fastHeartbeatCount < UNCONGESTED_HEARTBEAT_COUNT;
    }

    /** Returns whether either direction has stopped delivering frames. */
    public boolean isStalled(long nowNanos) {
        return outboundStreamCount > 0 && getInactivityNanos(nowNanos) > STALL_TIMEOUT_NANOS;
    }

    /** Returns the time since the peer last confirmed a frame. */
    public long getInactivityNanos(long nowNanos) {
        return nowNanos - lastConfirmedNanos;
    }

    public LinkStatus getStatus() {
        return new LinkStatus(
                LinkAddress.getNodeNumber(remoteAddress),
                outboundStreamCount > 0,
                isStalled(clock.getMonotonicNanos()),
                TimeUnit.NANOSECONDS.toMicros(roundTripNanos),
                skewEstimator.getSkewMillis(),
                sentBytes,
                receivedBytes,
                epoch);
    }

    public void addHeartbeat(long nowNanos) {
        addMessage(new Message.Ping(bootId, nowNanos, appendedPerSecond));
        nextHeartbeatNanos = nowNanos + HEARTBEAT_INTERVAL_NANOS;
    }
}
