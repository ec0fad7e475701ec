package io.twinsite.replicator.sender;

import io.twinsite.model.LatencyHistogram;
import io.twinsite.model.NodeClock;
import io.twinsite.model.Site;
import io.twinsite.model.StreamControls;
import io.twinsite.replicator.api.ChangeSource;
import io.twinsite.replicator.api.ReplicatorSettings;
import io.twinsite.replicator.api.ReplicatorStatus;
import io.twinsite.replicator.api.ReplicatorStatus.StreamState;
import io.twinsite.replicator.link.Link;
import io.twinsite.replicator.link.LinkTable;
import io.twinsite.replicator.wire.Message;
import io.twinsite.scheduler.MemoryBudget;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.IntUnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs the outbound streams of the partitions that one shard leads. */
public final class Sender {
    /** The interval at which idle streams notice a new remote leader, stream ID or bandwidth limit. */
    private static final long IDLE_SWEEP_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** The longest silence of a link that a queue on the path can explain. */
    private static final long MAX_QUEUE_NANOS = TimeUnit.SECONDS.toNanos(30);

    private final NodeClock clock;
    private final RandomGenerator random;
    private final LinkTable links;
    private final IntUnaryOperator remoteLeaders;
    private final SenderContext context;
    private final ContactMonitor contact;
    private final LatencyHistogram streamLatency = new LatencyHistogram();
    private final BandwidthLimiter limiter;
    private final @Nullable StreamSender[] streams;
    private final BitSet activePartitions = new BitSet();
    private final Map<Integer, SendQueue> queuesByAddress = new HashMap<>();
    private long nextIdleSweepNanos;
    private long lastTickNanos;

    public Sender(
            Site localSite,
            int partitionCount,
            ReplicatorSettings settings,
            NodeClock clock,
            MemoryBudget memory,
            RandomGenerator random,
            LinkTable links,
            IntUnaryOperator remoteLeaders) {
        this.clock = clock;
        this.lastTickNanos = clock.getMonotonicNanos();
        this.contact = new ContactMonitor(lastTickNanos);
        this.random = random;
        this.links = links;
        this.remoteLeaders = remoteLeaders;
        this.context = new SenderContext(
                localSite, memory, new DrainMonitor(settings.elisionThreshold(), clock.getMonotonicNanos()));
        this.limiter = context.limiter;
        this.streams = new StreamSender[partitionCount];
    }

    public void startStream(int partition, ChangeSource source) {
        stopStream(partition);
        streams[partition] =
                new StreamSender(partition, source, context, new StreamTimer(clock, streamLatency), contact);
        nextIdleSweepNanos = 0;
    }

    public void stopStream(int partition) {
        StreamSender stream = streams[partition];
        if (stream != null) {
            stream.closeSession();
            streams[partition] = null;
            activePartitions.clear(partition);
        }
    }

    /** Schedules the partition's new mutations and returns their number. */
    public long scheduleMutations(int partition) {
        StreamSender stream = streams[partition];
        if (stream == null) {
            return 0;
        }
        activePartitions.set(partition);
        stream.scheduleSession();
        long mutationCount = stream.recordNewMutations(lastTickNanos);
        context.drainMonitor.recordAppended(mutationCount);
        return mutationCount;
    }

    public void rewindStream(int partition) {
        StreamSender stream = streams[partition];
        if (stream != null) {
            stream.rewind();
            stream.scheduleSession();
        }
    }

    public void handleMessage(Link link, Message.ToSource message, long nowNanos) {
        StreamSender stream = streams[message.partition()];
        if (stream != null) {
            activePartitions.set(message.partition());
            stream.handleMessage(link, message, nowNanos);
        }
    }

    /** Takes an acknowledgement ahead of the messages that precede it on {@code link}. It must be passed in order too. */
    public void previewAcknowledgement(Link link, Message.Acknowledgement acknowledgement, long nowNanos) {
        StreamSender stream = streams[acknowledgement.partition()];
        // During a handshake, it may belong to an earlier session.
        if (stream != null && stream.isStreaming()) {
            handleMessage(link, acknowledgement, nowNanos);
        }
    }

    public void closeSessions(Link link) {
        listStreams().filter(stream -> stream.usesLink(link)).forEach(StreamSender::closeSession);
        nextIdleSweepNanos = 0;
    }

    public void recordPeerSiteFrame() {
        contact.recordFrame();
    }

    public void tick(long nowNanos) {
        contact.tick(nowNanos);
        lastTickNanos = nowNanos;
        if (nowNanos >= nextIdleSweepNanos) {
            nextIdleSweepNanos = nowNanos + IDLE_SWEEP_INTERVAL_NANOS;
            sweepAllStreams();
        }
        limiter.refillTokens(nowNanos);
        context.reclaimBytes();
        // A random start keeps low partitions from always taking the capacity that acknowledgements free.
        int start = random.nextInt(streams.length);
        maintainStreams(start, streams.length, nowNanos);
        maintainStreams(0, start, nowNanos);
        if (context.drainMonitor.isSampleDue(nowNanos)) {
            long backlogBytes = listStreams()
                    .filter(stream -> countsTowardBacklog(stream, nowNanos))
                    .mapToLong(StreamSender::estimateBacklogBytes)
                    .sum();
            context.drainMonitor.finishSample(backlogBytes, nowNanos);
        }
    }

    /** Returns whether a stream has data for {@code link} that flow control would admit. */
    public boolean hasDataToSend(Link link, long nowNanos) {
        return getDataLimitBytes(link, nowNanos) > 0 && !getQueue(link).isEmpty();
    }

    /** Adds data to the next frame of {@code link}, and returns whether there was any. */
    public boolean fillFrame(Link link, long nowNanos) {
        int controlBytes = link.getPayloadBytes();
        getQueue(link).fillFrame(controlBytes + getDataLimitBytes(link, nowNanos));
        return link.getPayloadBytes() > controlBytes;
    }

    /** Counts a sent frame that holds data against the bandwidth limit. */
    public void chargeFrame(int frameBytes) {
        limiter.consumeBytes(frameBytes);
    }

    /** Returns whether the last {@link #fillFrame} for {@code link} stopped within the reading of a range. */
    public boolean isReadingRange(Link link) {
        return getQueue(link).isReadingRange();
    }

    /** Returns the work that the streams have done, in log entries. */
    public long getProgressCount() {
        return context.progressCount;
    }

    public LatencyHistogram getStreamLatency() {
        return streamLatency;
    }

    public ReplicatorStatus.Outbound getStatus() {
        long nowNanos = clock.getMonotonicNanos();
        return new ReplicatorStatus.Outbound(
                listStreams()
                        .filter(stream ->
                                stream.countUnreleased() > 0 || stream.getState(nowNanos) != StreamState.STREAMING)
                        .map(stream -> stream.getStatus(nowNanos))
                        .toList(),
                context.drainMonitor.getAppendedPerSecond(),
                context.drainMonitor.getDrainedPerSecond(),
                context.drainMonitor.isEliding(),
                limiter.getSiteBytesPerSecond(),
                limiter.isThrottled(),
                context.sentCount,
                context.elidedCount);
    }

    // A stream on a cut link cannot start elision for the others, but a long queue on a slow path looks stalled too.
    private boolean countsTowardBacklog(StreamSender stream, long nowNanos) {
        StreamState state = stream.getState(nowNanos);
        return state == StreamState.STREAMING
                || (state == StreamState.LINK_STALLED
                        && (context.drainMonitor.isEliding() || stream.getInactivityNanos(nowNanos) < MAX_QUEUE_NANOS));
    }

    private int getDataLimitBytes(Link link, long nowNanos) {
        return Math.min(link.getDataLimitBytes(nowNanos), limiter.getAvailableBytes());
    }

    /** Activates every stream for one tick, and gives the shard its partitions' share of the bandwidth limit. */
    private void sweepAllStreams() {
        long siteBytesPerSecond = StreamControls.UNLIMITED;
        for (int partition = 0; partition < streams.length; partition++) {
            StreamSender stream = streams[partition];
            if (stream != null) {
                // A status query cannot wait for a load.
                stream.updateOldestEntry();
                if (stream.getInactivityNanos(lastTickNanos) > MAX_QUEUE_NANOS) {
                    stream.closeSessionIfBlocking();
                }
                activePartitions.set(partition);
                siteBytesPerSecond = Math.max(
                        siteBytesPerSecond, stream.getSource().getControls().siteBytesPerSecond());
            }
        }
        limiter.setLimit(siteBytesPerSecond, (double) activePartitions.cardinality() / streams.length);
    }

    private void maintainStreams(int fromPartition, int toPartition, long nowNanos) {
        for (int partition = activePartitions.nextSetBit(fromPartition);
                partition >= 0 && partition < toPartition;
                partition = activePartitions.nextSetBit(partition + 1)) {
            StreamSender stream = Objects.requireNonNull(streams[partition]);
            stream.reportReachability();
            int remoteLeader = remoteLeaders.applyAsInt(partition);
            if (stream.prepareSession(remoteLeader, nowNanos)) {
                stream.openSession(getQueue(links.getLink(remoteLeader)), random.nextLong());
            }
            stream.scheduleSession();
            activePartitions.set(partition, !stream.isIdle());
        }
    }

    private SendQueue getQueue(Link link) {
        return queuesByAddress.computeIfAbsent(link.getRemoteAddress(), _ -> new SendQueue(link));
    }

    private Stream<StreamSender> listStreams() {
        return Arrays.stream(streams).filter(Objects::nonNull);
    }
}
