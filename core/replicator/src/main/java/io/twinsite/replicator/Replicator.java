package io.twinsite.replicator;

import io.twinsite.model.ByteWriter;
import io.twinsite.model.LatencyHistogram;
import io.twinsite.model.MalformedDataException;
import io.twinsite.model.NodeClock;
import io.twinsite.model.Site;
import io.twinsite.replicator.api.ChangeSource;
import io.twinsite.replicator.api.LinkAddress;
import io.twinsite.replicator.api.LinkTransport;
import io.twinsite.replicator.api.ReplicatorSettings;
import io.twinsite.replicator.api.ReplicatorStatus;
import io.twinsite.replicator.api.TargetStore;
import io.twinsite.replicator.link.Link;
import io.twinsite.replicator.link.LinkTable;
import io.twinsite.replicator.receiver.MessageAdmission;
import io.twinsite.replicator.receiver.Receiver;
import io.twinsite.replicator.sender.Sender;
import io.twinsite.replicator.wire.SectionCompressor;
import io.twinsite.scheduler.MemoryBudget;
import io.twinsite.scheduler.ShardScheduler;
import io.twinsite.scheduler.WorkClass;
import io.twinsite.scheduler.WorkQueue;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.random.RandomGenerator;

/**
 * Replicates, in both directions, the partitions that one shard leads.
 *
 * <p>The shard's thread delivers inputs, calls {@link #tick} every 10 to 20 ms, and ends each turn with {@link #flush}.
 */
public final class Replicator implements AutoCloseable {
    /** Lets the streams outpace local writes however long the turns become under load. */
    private static final int SENDS_PER_LOCAL_WRITE = 2;

    private final long acknowledgementIntervalNanos;
    private final NodeClock clock;
    private final LinkTransport transport;
    private final SectionCompressor compressor = new SectionCompressor();
    private final ByteWriter frame = new ByteWriter();
    private final MessageAdmission admission;
    private final LinkTable links;
    private final Sender sender;
    private final Receiver receiver;
    private final FrameDispatcher dispatcher;
    private final WorkQueue inboundQueue;
    private long nextAcknowledgementNanos;
    private long localWriteCount;
    private long remoteMutationsPerSecond;
    private int firstLinkIndex;
    private boolean catchingUp;

    /**
     * Creates a replicator that runs no partition yet.
     *
     * @param memory is divided among the messages of both directions
     * @param remoteLeaders maps a partition to the {@link LinkAddress} of its leader at the other site; may be stale or unknown
     */
    public Replicator(
            Site localSite,
            int partitionCount,
            ReplicatorSettings settings,
            NodeClock clock,
            ShardScheduler scheduler,
            MemoryBudget memory,
            RandomGenerator random,
            LinkTransport transport,
            IntUnaryOperator remoteLeaders) {
        this.acknowledgementIntervalNanos = settings.acknowledgementInterval().toNanos();
        this.clock = clock;
        this.transport = transport;
        this.admission = new MessageAdmission(scheduler, memory.createChild("uncommitted", 6));
        this.links = new LinkTable(
                localSite, random.nextInt(), settings.frameInterval().toNanos(), clock);
        this.sender = new Sender(localSite, partitionCount, settings, clock, memory, random, links, remoteLeaders);
        this.receiver = new Receiver(
                localSite.getPeer(), partitionCount, compressor, admission, memory.createChild("fragments", 3), clock);
        this.inboundQueue = scheduler.getQueue(WorkClass.INBOUND_STREAM);
        this.dispatcher =
                new FrameDispatcher(localSite.getPeer(), partitionCount, compressor, sender, receiver, inboundQueue);
    }

    /** Starts both streams of a partition whose leadership this node has acquired. */
    public void startPartition(int partition, ChangeSource source, TargetStore target) {
        sender.startStream(partition, source);
        receiver.startStream(partition, target);
    }

    /** Stops both streams of a partition, if they run. */
    public void stopPartition(int partition) {
        sender.stopStream(partition);
        receiver.stopStream(partition);
    }

    /** Reports that the partition's {@link ChangeSource#getLastSequence} has advanced. */
    public void onMutationsCommitted(int partition) {
        localWriteCount += sender.scheduleMutations(partition);
    }

    /** Sends again everything that the partition's log still holds. */
    public void rewindPartition(int partition) {
        sender.rewindStream(partition);
    }

    /**
     * Accepts a frame from {@code remoteAddress}. Keeps no reference to {@code buffer}.
     *
     * @throws MalformedDataException if the bytes are not a frame, which then counts as lost
     */
    public void receive(int remoteAddress, byte[] buffer, int offset, int length) {
        recordPeerSiteFrame();
        long nowNanos = clock.getMonotonicNanos();
        dispatcher.enqueueFrame(links.getLink(remoteAddress), buffer, offset, length, nowNanos);
        dispatcher.dispatchMessages(nowNanos);
    }

    /** Signals that a frame of any kind has arrived from the other site. */
    public void recordPeerSiteFrame() {
        sender.recordPeerSiteFrame();
    }

    /** Signals a new connection. A heartbeat at once shows both ends whether frames were lost, so that streams resume. */
    public void onPeerConnected(int nodeNumber) {
        recordPeerSiteFrame();
        for (Link link : links.getLinks()) {
            if (LinkAddress.getNodeNumber(link.getRemoteAddress()) == nodeNumber) {
                link.addHeartbeat(clock.getMonotonicNanos());
            }
        }
    }

    public void tick() {
        long nowNanos = clock.getMonotonicNanos();
        sender.tick(nowNanos);
        if (nowNanos >= nextAcknowledgementNanos) {
            nextAcknowledgementNanos = nowNanos + acknowledgementIntervalNanos;
            receiver.acknowledgeCheckpoints(nowNanos);
            links.getLinks().forEach(link -> link.tick(nowNanos));
            remoteMutationsPerSecond = links.getLinks().stream()
                    .mapToLong(link -> link.getRemoteMutationsPerSecond(nowNanos))
                    .sum();
        }
    }

    /** Ends a turn: applies queued frames to the target stores, then sends a bounded amount of data. */
    public void flush() {
        long nowNanos = clock.getMonotonicNanos();
        admission.startTurn(remoteMutationsPerSecond, nowNanos);
        if (receiver.hasSuspendedRange()) {
            inboundQueue.runWork(() -> receiver.continueRange(nowNanos));
        }
        dispatcher.dispatchMessages(nowNanos);
        // Under overload one turn commits more than a frame holds, and the stream must not fall behind.
        long progressLimit = sender.getProgressCount() + localWriteCount * SENDS_PER_LOCAL_WRITE;
        localWriteCount = 0;
        long previousProgress;
        do {
            previousProgress = sender.getProgressCount();
            sendFrames(nowNanos);
            // The fragments of a large body are no progress, or one turn would compress all of them.
        } while (catchingUp
                && previousProgress < sender.getProgressCount()
                && sender.getProgressCount() < progressLimit);
    }

    /** Returns whether the last {@link #flush} left work for which the host should run another turn at once. */
    public boolean hasPendingWork() {
        return catchingUp || receiver.hasSuspendedRange() || dispatcher.hasDeliverableMessage();
    }

    /** Returns the sampled times from a commit to its acknowledgement by the other site. Thread-safe. */
    public LatencyHistogram getStreamLatency() {
        return sender.getStreamLatency();
    }

    public ReplicatorStatus getStatus() {
        return new ReplicatorStatus(
                sender.getStatus(),
                receiver.getStatus(),
                links.getLinks().stream().map(Link::getStatus).toList());
    }

    /** Frees the native compression contexts. */
    @Override
    public void close() {
        compressor.close();
    }

    /** Sends at most one frame to each remote node. */
    private void sendFrames(long nowNanos) {
        boolean ignoreInterval = catchingUp;
        catchingUp = false;
        List<Link> allLinks = links.getLinks();
        int startIndex = firstLinkIndex;
        for (int step = 0; step < allLinks.size(); step++) {
            int index = (startIndex + step) % allLinks.size();
            Link link = allLinks.get(index);
            if ((ignoreInterval || link.isDataDue(nowNanos)) && sendFrame(link, nowNanos)) {
                // Links take turns at the bandwidth limit's tokens.
                firstLinkIndex = index + 1;
            }
        }
    }

    /** Sends a frame if the link has anything to send, and returns whether it held data. */
    private boolean sendFrame(Link link, long nowNanos) {
        boolean hasData = sender.fillFrame(link, nowNanos);
        if (link.hasFrameToSend(nowNanos)) {
            link.finishFrame(compressor, frame, nowNanos);
            if (hasData) {
                sender.chargeFrame(frame.getSize());
            }
            transport.send(link.getRemoteAddress(), frame.getBuffer(), frame.getSize());
        }
        catchingUp |= (hasData || sender.isReadingRange(link)) && sender.hasDataToSend(link, nowNanos);
        return hasData;
    }
}
