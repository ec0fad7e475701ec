package io.twinsite.server.kv;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.twinsite.protocol.kv.KvFrame;
import io.twinsite.protocol.kv.OutgoingFrame;
import io.twinsite.server.buffer.BufferBudget;
import io.twinsite.server.peer.Sockets;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.jctools.queues.atomic.MpscUnboundedAtomicArrayQueue;

/** Collects one connection's outgoing frames from any thread, and writes them when its {@link ResponseFlusher} calls. */
final class ResponseWriter {
    private static final int QUEUE_CHUNK_LENGTH = 128;
    private static final int BATCH_BYTES = 128 << 10;
    private static final int MAX_UNCHECKED_BYTES = 1 << 20;

    /** A larger value is written one slice per turn of the event loop, which also runs a shard. */
    private static final int SLICE_BYTES = 256 << 10;

    private static final long ACKNOWLEDGEMENT_POLL_MILLIS = 100;

    private final Channel channel;
    private final Predicate<Channel> isTransmitting;
    private final BufferBudget.Account account;
    private final ResponseFlusher flusher;

    // Bounded by the account: every queued frame is charged to it until the socket has taken its bytes.
    private final Queue<OutgoingFrame> queue = new MpscUnboundedAtomicArrayQueue<>(QUEUE_CHUNK_LENGTH);

    private final AtomicBoolean flushScheduled = new AtomicBoolean();
    private final AtomicLong unflushedUncheckedBytes = new AtomicLong();
    private final List<OutgoingFrame> batch = new ArrayList<>();
    private long lastFlushNanos = Long.MIN_VALUE / 2;
    private long startedBatchCount;
    private long completedBatchCount;
    private boolean isWritingSlices;
    private boolean wasWriting;
    private boolean isAwaitingAcknowledgement;
    private volatile boolean hasUnsentBytes;

    ResponseWriter(Channel channel, BufferBudget.Account account, ResponseFlusher flusher) {
        this(channel, account, flusher, Sockets::isTransmitting);
    }

    ResponseWriter(
            Channel channel, BufferBudget.Account account, ResponseFlusher flusher, Predicate<Channel> isTransmitting) {
        this.flusher = flusher;
        this.isTransmitting = isTransmitting;
        this.channel = channel;
        this.account = account;
    }

    void sendFrame(OutgoingFrame frame) {
        account.reserveBytes(frame.getSizeBytes());
        unflushedUncheckedBytes.addAndGet(frame.getSizeBytes());
        enqueueFrame(frame);
    }

    /** Sends {@code frame} unless it exceeds the buffer budget, and returns whether it did. */
    boolean trySendFrame(KvFrame frame) {
        if (!account.tryReserve(frame.getSizeBytes())) {
            return false;
        }
        enqueueFrame(frame);
        return true;
    }

    /** Sends a call that is its own response, which is smaller than the bytes that it has reserved. */
    void sendCall(KvCall call) {
        enqueueFrame(call);
    }

    /** Returns the number of the oldest batch that the socket has not taken, or {@link StallDetector#IDLE}. */
    long getBlockedBatchNumber() {
        return completedBatchCount < startedBatchCount ? completedBatchCount : StallDetector.IDLE;
    }

    /** Returns whether a large or blocked response has yet to reach the client. May be called from any thread. */
    boolean hasUnsentBytes() {
        return hasUnsentBytes;
    }

    /** A client that does not read its responses gets no further requests read. */
    void updateAutoRead() {
        channel.config().setAutoRead(channel.isWritable() && !isWritingSlices);
    }

    /** {@link #sendFrame} checks no limit, so reading stops until the next flush once it has queued {@link #MAX_UNCHECKED_BYTES}. */
    void pauseReadingIfBacklogged() {
        if (unflushedUncheckedBytes.get() >= MAX_UNCHECKED_BYTES) {
            channel.config().setAutoRead(false);
        }
    }

    private void enqueueFrame(OutgoingFrame frame) {
        queue.add(frame);
        if (!flushScheduled.get() && !flushScheduled.getAndSet(true)) {
            flusher.scheduleFlush(this);
        }
    }

    long getLastFlushNanos() {
        return lastFlushNanos;
    }

    /** Never throws, because the caller has other connections to flush. */
    void flushFrames(long nowNanos) {
        lastFlushNanos = nowNanos;
        flushScheduled.set(false);
        try {
            writeQueuedFrames();
        } catch (RuntimeException | OutOfMemoryError failure) {
            channel.pipeline().fireExceptionCaught(failure);
        }
    }

    private void writeQueuedFrames() {
        unflushedUncheckedBytes.set(0);
        int batchBytes = 0;
        while (!isWritingSlices && queue.peek() != null) {
            OutgoingFrame frame = queue.remove();
            if (frame instanceof KvFrame largeFrame && largeFrame.value().length > SLICE_BYTES) {
                isWritingSlices = true;
                runInNextTurn(() -> writeSlice(largeFrame, 0));
                break;
            }
            batch.add(frame);
            batchBytes += frame.getSizeBytes();
            if (batchBytes >= BATCH_BYTES) {
                writeBatch(batchBytes);
                batchBytes = 0;
            }
        }
        if (batchBytes > 0) {
            writeBatch(batchBytes);
        }
        channel.flush();
        updateUnsentBytes();
        updateAutoRead();
    }

    private void writeBatch(int sizeBytes) {
        ByteBuf buffer = channel.alloc().ioBuffer(sizeBytes);
        int unusedBytes = 0;
        for (int index = 0; index < batch.size(); index++) {
            OutgoingFrame frame = batch.get(index);
            frame.writeTo(buffer);
            if (frame instanceof KvCall call) {
                unusedBytes += call.getPendingBytes() - call.getSizeBytes();
                call.recycleCall();
            }
        }
        account.releaseBytes(unusedBytes);
        batch.clear();
        startedBatchCount++;
        channel.write(buffer).addListener(_ -> completeBatch(sizeBytes));
    }

    private void writeSlice(KvFrame frame, int offset) {
        int length = Math.min(SLICE_BYTES, frame.value().length - offset);
        ByteBuf buffer = channel.alloc().ioBuffer(frame.getSizeBytes() - frame.value().length + length);
        if (offset == 0) {
            startedBatchCount++;
            updateUnsentBytes();
            frame.writeHeadTo(buffer);
        }
        channel.writeAndFlush(buffer.writeBytes(frame.value(), offset, length)).addListener(write -> {
            if (write.isSuccess() && offset + length < frame.value().length) {
                runInNextTurn(() -> writeSlice(frame, offset + length));
            } else {
                isWritingSlices = false;
                completeBatch(frame.getSizeBytes());
                runInNextTurn(this::writeQueuedFrames);
            }
        });
    }

    private void completeBatch(int sizeBytes) {
        completedBatchCount++;
        account.releaseBytes(sizeBytes);
        updateUnsentBytes();
    }

    private void updateUnsentBytes() {
        boolean isWriting = isWritingSlices || completedBatchCount < startedBatchCount;
        if (wasWriting && !isWriting && !isAwaitingAcknowledgement) {
            pollAcknowledgement();
        }
        wasWriting = isWriting;
        hasUnsentBytes = isWriting || isAwaitingAcknowledgement;
    }

    // The socket's buffer holds megabytes, which take seconds on a slow link.
    private void pollAcknowledgement() {
        isAwaitingAcknowledgement = isTransmitting.test(channel);
        if (isAwaitingAcknowledgement) {
            var _ = channel.eventLoop()
                    .schedule(
                            () -> {
                                pollAcknowledgement();
                                updateUnsentBytes();
                            },
                            ACKNOWLEDGEMENT_POLL_MILLIS,
                            TimeUnit.MILLISECONDS);
        }
    }

    // Unlike a queued task, a scheduled one lets the loop poll its sockets first.
    private void runInNextTurn(Runnable task) {
        var _ = channel.eventLoop().schedule(task, 0, TimeUnit.NANOSECONDS);
    }
}
