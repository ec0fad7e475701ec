package io.twinsite.replicator;

import io.twinsite.model.ByteReader;
import io.twinsite.model.MalformedDataException;
import io.twinsite.model.Site;
import io.twinsite.replicator.link.Link;
import io.twinsite.replicator.receiver.Receiver;
import io.twinsite.replicator.sender.Sender;
import io.twinsite.replicator.wire.FrameHeader;
import io.twinsite.replicator.wire.Message;
import io.twinsite.replicator.wire.PayloadDecoder;
import io.twinsite.replicator.wire.SectionCompressor;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Decodes arriving frames, and delivers their messages in order as the receiver admits them. A queued frame is not yet
 * confirmed, so the senders' flow control bounds the queue.
 *
 * <p>A frame waits until its documents are in memory, so that the shard does not wait for the disk. The next turn or tick
 * finds it ready.
 */
final class FrameDispatcher {
    /** No further frame starts its loads beyond this many, because a backlog's reads would delay those of clients. */
    private static final int MAX_PENDING_LOADS = 128;

    private record Frame(
            Link link, FrameHeader header, List<Message> messages, int sizeBytes, AtomicInteger loadCount) {}

    private final Site remoteSite;
    private final int partitionCount;
    private final SectionCompressor compressor;
    private final Sender sender;
    private final Receiver receiver;
    /** The frames whose loads have not started. They follow {@link #queuedFrames}. */
    private final ArrayDeque<Frame> unloadedFrames = new ArrayDeque<>();

    private final AtomicInteger pendingLoadCount = new AtomicInteger();
    private final ArrayDeque<Frame> queuedFrames = new ArrayDeque<>();
    /** The number of the first queued frame's messages that have been delivered. */
    private int deliveredCount;

    FrameDispatcher(
            Site remoteSite, int partitionCount, SectionCompressor compressor, Sender sender, Receiver receiver) {
        this.remoteSite = remoteSite;
        this.partitionCount = partitionCount;
        this.compressor = compressor;
        this.sender = sender;
        this.receiver = receiver;
    }

    void enqueueFrame(Link link, byte[] buffer, int offset, int length) {
        var reader = new ByteReader(buffer, offset, length);
        var header = FrameHeader.readFrom(reader);
        List<Message> messages = PayloadDecoder.decodePayload(
                buffer, reader.getPosition(), reader.getRemainingBytes(), remoteSite, compressor);
        for (Message message : messages) {
            if (message instanceof Message.StreamMessage streamMessage && streamMessage.partition() >= partitionCount) {
                throw new MalformedDataException(
                        "partition must be in [0, partitionCount): partition=%d, partitionCount=%d"
                                .formatted(streamMessage.partition(), partitionCount));
            }
            if (message instanceof Message.Ping ping) {
                link.recordRemoteRate(ping);
            }
        }
        // A queue in this direction must not close the window of the other.
        link.recordConfirmation(header.confirmedFrameNumber());
        unloadedFrames.add(new Frame(link, header, messages, length, new AtomicInteger()));
        startLoads();
    }

    void dispatchMessages(long nowNanos) {
        startLoads();
        while (hasDeliverableMessage()) {
            if (dispatchNextMessage(queuedFrames.getFirst(), nowNanos)) {
                queuedFrames.removeFirst();
                deliveredCount = 0;
            }
        }
    }

    boolean hasDeliverableMessage() {
        Frame frame = queuedFrames.peekFirst();
        if (frame != null && frame.loadCount().get() > 0) {
            return false;
        }
        // A store that throws during the last message leaves its frame in the queue.
        if (frame == null || deliveredCount == frame.messages().size()) {
            return frame != null;
        }
        return !(frame.messages().get(deliveredCount) instanceof Message.ToTarget message)
                || receiver.canHandleMessage(message);
    }

    private void startLoads() {
        while (!unloadedFrames.isEmpty() && pendingLoadCount.get() < MAX_PENDING_LOADS) {
            Frame frame = unloadedFrames.removeFirst();
            queuedFrames.add(frame);
            int loadCount = receiver.prefetchMetadata(frame.messages(), () -> addLoads(frame, -1));
            addLoads(frame, loadCount);
        }
    }

    private void addLoads(Frame frame, int count) {
        frame.loadCount().addAndGet(count);
        pendingLoadCount.addAndGet(count);
    }

    /** Delivers the next message of {@code frame}, and returns whether the frame is finished. */
    private boolean dispatchNextMessage(Frame frame, long nowNanos) {
        if ((deliveredCount == 0 && !tryAcceptFrame(frame))
                || deliveredCount == frame.messages().size()) {
            return true;
        }
        try {
            dispatchMessage(frame, frame.messages().get(deliveredCount++), nowNanos);
        } catch (MalformedDataException violation) {
            // The rest of the frame is lost, so its streams resume from their checkpoints.
            frame.link().announceReset();
            closeSessions(frame.link());
            return true;
        }
        return deliveredCount == frame.messages().size();
    }

    private boolean tryAcceptFrame(Frame frame) {
        Link.Arrival arrival = frame.link().acceptFrame(frame.header(), frame.sizeBytes());
        if (arrival == Link.Arrival.AFTER_RESET) {
            closeSessions(frame.link());
        }
        return arrival != Link.Arrival.STALE;
    }

    private void dispatchMessage(Frame frame, Message message, long nowNanos) {
        Link link = frame.link();
        switch (message) {
            case Message.ToTarget toTarget -> insertMessages(frame, receiver.handleMessage(link, toTarget, nowNanos));
            case Message.ToSource toSource -> sender.handleMessage(link, toSource, nowNanos);
            case Message.Ping ping -> link.handlePing(ping);
            case Message.Pong pong -> link.handlePong(pong);
        }
    }

    /** Makes the messages of a reassembled payload the next ones of {@code frame}, which waits for their documents. */
    private void insertMessages(Frame frame, List<Message> messages) {
        if (!messages.isEmpty()) {
            frame.messages().addAll(deliveredCount, messages);
            addLoads(frame, receiver.prefetchMetadata(messages, () -> addLoads(frame, -1)));
        }
    }

    private void closeSessions(Link link) {
        sender.closeSessions(link);
        receiver.dropSessions(link);
    }
}
