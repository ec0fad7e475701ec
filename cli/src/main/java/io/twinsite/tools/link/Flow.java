package io.twinsite.tools.link;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import java.util.ArrayDeque;

/** The bytes that one socket has sent toward another and that the link has yet to transmit. */
final class Flow {
    /** Above this, the source socket is not read, so TCP's flow control reaches the sender. */
    private static final int MAX_QUEUED_BYTES = 512 << 10;

    private final Channel source;
    private final Channel sink;
    private final ArrayDeque<ByteBuf> buffers = new ArrayDeque<>();
    private int queuedCapacityBytes;

    Flow(Channel source, Channel sink) {
        this.source = source;
        this.sink = sink;
    }

    Channel getSink() {
        return sink;
    }

    void enqueueData(ByteBuf buffer) {
        buffers.add(buffer);
        updateQueuedCapacity(buffer.capacity());
    }

    /** Enqueues an empty buffer, so that the end of the stream is delayed and cut like its data. */
    void enqueueEndOfStream() {
        buffers.add(Unpooled.EMPTY_BUFFER);
    }

    /** A closed sink accepts and discards everything, which releases the queue. */
    boolean canTransmit() {
        return !buffers.isEmpty() && (!sink.isOpen() || (sink.isActive() && sink.isWritable()));
    }

    /** Removes up to {@code maxBytes} from the queue; the caller releases the result. */
    ByteBuf removeSegment(int maxBytes) {
        ByteBuf head = buffers.element();
        if (head.readableBytes() > maxBytes) {
            return head.readRetainedSlice(maxBytes);
        }
        buffers.remove();
        updateQueuedCapacity(-head.capacity());
        return head;
    }

    void releaseBuffers() {
        buffers.forEach(ByteBuf::release);
    }

    private void updateQueuedCapacity(int deltaBytes) {
        queuedCapacityBytes += deltaBytes;
        source.config().setAutoRead(queuedCapacityBytes < MAX_QUEUED_BYTES);
    }
}
