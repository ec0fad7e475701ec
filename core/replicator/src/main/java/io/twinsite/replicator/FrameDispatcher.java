package io.twinsite.replicator;

import io.twinsite.model.ByteReader;
import io.twinsite.model.MalformedDataException;
import io.twinsite.model.Site;
import io.twinsite.replicator.link.Link;
import io.twinsite.replicator.receiver.Receiver;
import io.twinsite.replicator.sender.Sender;
import io.twinsite.replicator.wire.DecodedPayload;
import io.twinsite.replicator.wire.FrameHeader;
import io.twinsite.replicator.wire.Message;
import io.twinsite.replicator.wire.SectionCompressor;
import io.twinsite.scheduler.WorkQueue;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Decodes arriving frames, and delivers each link's messages in order as the receiver admits them. The links take
 * turns, so one that must wait delays no other. A queued frame is not yet confirmed, so the senders' flow control bounds
 * the queues.
 *
 * <p>A frame waits until its documents are in memory, so that the shard does not wait for the disk. The next turn or tick
 * finds it ready.
 */
final class FrameDispatcher {
    /** Beyond this many, only a link's first frame starts loads: a backlog's reads would delay those of clients. */
    private static final int MAX_PENDING_LOADS = 128;

    /** Covers the frames that wait for the end of a turn. */
    private static final int MAX_SPARE_PAYLOADS = 4;

    /** {@code payload} holds the batches among {@code messages}, and is null if there are none. */
    private record Frame(
            Link link,
            FrameHeader header,
            List<Message> messages,
            @Nullable DecodedPayload payload,
            int sizeBytes,
            AtomicInteger loadCount) {}

    /** The frames of one link that are not completely delivered. */
    private static final class LinkQueue {
        final ArrayDeque<Frame> frames = new ArrayDeque<>();

        /** The frames whose loads have not started. They follow {@link #frames}. */
        final ArrayDeque<Frame> unloadedFrames = new ArrayDeque<>();

        /** The number of the first frame's messages that have been delivered. */
        int deliveredCount;

        boolean isEmpty() {
            return frames.isEmpty() && unloadedFrames.isEmpty();
        }
    }

    private final Site remoteSite;
    private final int partitionCount;
    private final SectionCompressor compressor;
    private final Sender sender;
    private final Receiver receiver;
    private final WorkQueue workQueue;
    private final AtomicInteger pendingLoadCount = new AtomicInteger();
    private final ArrayDeque<DecodedPayload> sparePayloads = new ArrayDeque<>();
    private final Map<Link, LinkQueue> queuesByLink = new HashMap<>();

    /** The queues that are not empty, in the order of their next turns. */
    private final ArrayDeque<LinkQueue> activeQueues = new ArrayDeque<>();

    FrameDispatcher(
            Site remoteSite,
            int partitionCount,
            SectionCompressor compressor,
            Sender sender,
            Receiver receiver,
            WorkQueue workQueue) {
        this.remoteSite = remoteSite;
        this.partitionCount = partitionCount;
        this.compressor = compressor;
        this.sender = sender;
        this.receiver = receiver;
        this.workQueue = workQueue;
    }

    void enqueueFrame(Link link, byte[] buffer, int offset, int length, long nowNanos) {
        var reader = new ByteReader(buffer, offset, length);
        var header = FrameHeader.readFrom(reader);
        LinkQueue queue = queuesByLink.computeIfAbsent(link, _ -> new LinkQueue());
        // A link that must wait would otherwise collect the large arrays that the others have released.
        boolean mayReuse = queue.frames.size() + queue.unloadedFrames.size() < MAX_SPARE_PAYLOADS;
        DecodedPayload payload =
                mayReuse && !sparePayloads.isEmpty() ? sparePayloads.removeLast() : new DecodedPayload();
        List<Message> messages = payload.decodeCopy(reader, remoteSite, compressor);
        for (Message message : messages) {
            if (message instanceof Message.StreamMessage streamMessage && streamMessage.partition() >= partitionCount) {
                throw new MalformedDataException(
                        "partition must be in [0, partitionCount): partition=%d, partitionCount=%d"
                                .formatted(streamMessage.partition(), partitionCount));
            }
        }
        handleArrival(link, header, messages, nowNanos);
        if (queue.isEmpty()) {
            activeQueues.add(queue);
        }
        boolean hasBatch = payload.hasBatch();
        if (!hasBatch) {
            releasePayload(payload);
        }
        queue.unloadedFrames.add(
                new Frame(link, header, messages, hasBatch ? payload : null, length, new AtomicInteger()));
        startLoads(queue);
    }

    void dispatchMessages(long nowNanos) {
        int waitingCount = 0;
        while (waitingCount < activeQueues.size()) {
            LinkQueue queue = activeQueues.removeFirst();
            workQueue.beginWork();
            try {
                waitingCount = dispatchFirstFrame(queue, nowNanos) ? 0 : waitingCount + 1;
            } finally {
                workQueue.endWork();
                if (!queue.isEmpty()) {
                    activeQueues.add(queue);
                }
            }
        }
    }

    boolean hasDeliverableMessage() {
        return !activeQueues.isEmpty() && activeQueues.stream().anyMatch(this::canDeliverNextMessage);
    }

    // A queue in this direction must not delay the other: neither its window, its trims nor its measured lag.
    private void handleArrival(Link link, FrameHeader header, List<Message> messages, long nowNanos) {
        link.recordConfirmation(header.confirmedFrameNumber());
        boolean mayWait = !activeQueues.isEmpty() && link.followsAcceptedFrames(header);
        for (Message message : messages) {
            switch (message) {
                case Message.Ping ping -> link.handlePing(ping);
                case Message.Pong pong -> link.handlePong(pong);
                case Message.Acknowledgement acknowledgement
                when mayWait -> sender.previewAcknowledgement(link, acknowledgement, nowNanos);
                default -> {}
            }
        }
    }

    /** Returns whether the frame is finished. */
    private boolean dispatchFirstFrame(LinkQueue queue, long nowNanos) {
        startLoads(queue);
        while (canDeliverNextMessage(queue)) {
            if (dispatchNextMessage(queue, nowNanos)) {
                DecodedPayload payload = queue.frames.removeFirst().payload();
                // A suspended range outlasts its frame, and still needs its views.
                if (payload != null && !receiver.hasSuspendedRange()) {
                    releasePayload(payload);
                }
                queue.deliveredCount = 0;
                return true;
            }
        }
        return false;
    }

    private void releasePayload(DecodedPayload payload) {
        if (payload.tryRelease() && sparePayloads.size() < MAX_SPARE_PAYLOADS) {
            sparePayloads.add(payload);
        }
    }

    private boolean canDeliverNextMessage(LinkQueue queue) {
        Frame frame = queue.frames.peekFirst();
        if (frame != null && frame.loadCount().get() > 0) {
            return false;
        }
        // A store that throws during the last message leaves its frame in the queue.
        if (frame == null || queue.deliveredCount == frame.messages().size()) {
            return frame != null;
        }
        return !(frame.messages().get(queue.deliveredCount) instanceof Message.ToTarget message)
                || receiver.canHandleMessage(message);
    }

    private void startLoads(LinkQueue queue) {
        while (!queue.unloadedFrames.isEmpty()
                && (queue.frames.isEmpty() || pendingLoadCount.get() < MAX_PENDING_LOADS)) {
            Frame frame = queue.unloadedFrames.removeFirst();
            queue.frames.add(frame);
            int loadCount = receiver.prefetchMetadata(frame.messages(), () -> addLoads(frame, -1));
            addLoads(frame, loadCount);
        }
    }

    private void addLoads(Frame frame, int count) {
        frame.loadCount().addAndGet(count);
        pendingLoadCount.addAndGet(count);
    }

    /** Delivers the next message of the first frame, and returns whether the frame is finished. */
    private boolean dispatchNextMessage(LinkQueue queue, long nowNanos) {
        Frame frame = queue.frames.getFirst();
        if ((queue.deliveredCount == 0 && !tryAcceptFrame(frame))
                || queue.deliveredCount == frame.messages().size()) {
            return true;
        }
        try {
            dispatchMessage(queue, frame.messages().get(queue.deliveredCount++), nowNanos);
        } catch (MalformedDataException violation) {
            // The rest of the frame is lost, so its streams resume from their checkpoints.
            frame.link().announceReset();
            closeSessions(frame.link());
            return true;
        }
        return queue.deliveredCount == frame.messages().size();
    }

    private boolean tryAcceptFrame(Frame frame) {
        Link.Arrival arrival = frame.link().acceptFrame(frame.header(), frame.sizeBytes());
        if (arrival == Link.Arrival.AFTER_RESET) {
            closeSessions(frame.link());
        }
        return arrival != Link.Arrival.STALE;
    }

    private void dispatchMessage(LinkQueue queue, Message message, long nowNanos) {
        Link link = queue.frames.getFirst().link();
        switch (message) {
            case Message.ToTarget toTarget -> insertMessages(queue, receiver.handleMessage(link, toTarget, nowNanos));
            case Message.ToSource toSource -> sender.handleMessage(link, toSource, nowNanos);
            case Message.Ping _, Message.Pong _ -> {}
        }
    }

    /** Makes the messages of a reassembled payload the next ones of the first frame, which waits for their documents. */
    private void insertMessages(LinkQueue queue, List<Message> messages) {
        if (!messages.isEmpty()) {
            Frame frame = queue.frames.getFirst();
            frame.messages().addAll(queue.deliveredCount, messages);
            addLoads(frame, receiver.prefetchMetadata(messages, () -> addLoads(frame, -1)));
        }
    }

    private void closeSessions(Link link) {
        sender.closeSessions(link);
        receiver.dropSessions(link);
    }
}
