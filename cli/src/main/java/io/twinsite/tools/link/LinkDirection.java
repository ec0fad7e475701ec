package io.twinsite.tools.link;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.ScheduledFuture;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import org.jspecify.annotations.Nullable;

/**
 * One direction of the link, shared by all connections.
 *
 * <p>Flows transmit segments in round-robin order. Each segment occupies the link for its size divided by the
 * bandwidth, and is delivered one delay after that.
 */
final class LinkDirection {
    /** Segments are scheduled this far ahead of real time, so that a late timer does not leave the link idle. */
    private static final long LOOKAHEAD_NANOS = MILLISECONDS.toNanos(4);

    /** Batches deliveries under load, at the cost of this much accuracy. */
    private static final long MIN_TIMER_NANOS = MICROSECONDS.toNanos(200);

    private static final int QUANTA_PER_SECOND = 1000;
    private static final int MIN_QUANTUM_BYTES = 1460;
    private static final int MAX_QUANTUM_BYTES = 256 << 10;

    /** Bounds the bytes that are delayed or not yet accepted by their socket; 10 Gbit/s at 40 ms needs 50 MB. */
    private static final long MAX_IN_FLIGHT_BYTES = 256L << 20;

    private record Segment(Channel sink, ByteBuf data, long deliveryNanos) {}

    private final EventLoop eventLoop;
    private final String sourceSite;
    private final LinkedHashSet<Flow> readyFlows = new LinkedHashSet<>();
    private final ArrayDeque<Segment> delayQueue = new ArrayDeque<>();
    private LinkConditions conditions;
    private long busyUntilNanos = System.nanoTime();
    private long inFlightBytes;
    private @Nullable ScheduledFuture<?> timer;

    LinkDirection(EventLoop eventLoop, String sourceSite, LinkConditions conditions) {
        this.eventLoop = eventLoop;
        this.sourceSite = sourceSite;
        this.conditions = conditions;
    }

    void setConditions(LinkConditions newConditions) {
        conditions = newConditions;
        scheduleTimer();
    }

    /** Called when {@code flow} has new data or its sink has changed state. */
    void scheduleFlow(Flow flow) {
        if (flow.canTransmit()) {
            readyFlows.add(flow);
            transmitSegments();
            scheduleTimer();
        }
    }

    /** Called after the event loop has terminated. */
    void releaseBuffers() {
        delayQueue.forEach(segment -> segment.data().release());
        for (Flow flow : readyFlows) {
            flow.releaseBuffers();
        }
    }

    private boolean isCut() {
        return conditions.cutFrom().contains(sourceSite);
    }

    private boolean canTransmit() {
        return !readyFlows.isEmpty() && inFlightBytes < MAX_IN_FLIGHT_BYTES && !isCut();
    }

    private void transmitSegments() {
        long nowNanos = System.nanoTime();
        busyUntilNanos = Math.max(busyUntilNanos, nowNanos);
        while (canTransmit() && busyUntilNanos - nowNanos < LOOKAHEAD_NANOS) {
            Flow flow = readyFlows.removeFirst();
            transmitQuantum(flow);
            if (flow.canTransmit()) {
                readyFlows.add(flow);
            }
        }
    }

    /** A turn is measured in bytes, not buffers; otherwise a flow of small messages would starve. */
    private void transmitQuantum(Flow flow) {
        long bytesPerSecond = conditions.bandwidth().getBytesPerSecond();
        int remainingBytes = Math.clamp(bytesPerSecond / QUANTA_PER_SECOND, MIN_QUANTUM_BYTES, MAX_QUANTUM_BYTES);
        while (remainingBytes > 0 && flow.canTransmit()) {
            ByteBuf data = flow.removeSegment(remainingBytes);
            remainingBytes -= data.readableBytes();
            inFlightBytes += data.readableBytes();
            busyUntilNanos += SECONDS.toNanos(data.readableBytes()) / bytesPerSecond;
            delayQueue.add(new Segment(flow.getSink(), data, busyUntilNanos + conditions.delayNanos()));
        }
    }

    private void deliverSegments() {
        long nowNanos = System.nanoTime();
        var writtenSinks = new LinkedHashSet<Channel>();
        while (!isCut() && !delayQueue.isEmpty() && delayQueue.element().deliveryNanos() <= nowNanos) {
            Segment segment = delayQueue.remove();
            int byteCount = segment.data().readableBytes();
            var _ = segment.sink().write(segment.data()).addListener(_ -> completeDelivery(segment.sink(), byteCount));
            writtenSinks.add(segment.sink());
        }
        writtenSinks.forEach(Channel::flush);
    }

    private void completeDelivery(Channel sink, int byteCount) {
        boolean wasFull = inFlightBytes >= MAX_IN_FLIGHT_BYTES;
        boolean isEndOfStream = byteCount == 0;
        inFlightBytes -= byteCount;
        if (isEndOfStream) {
            var _ = sink.close();
        } else if (wasFull) {
            scheduleTimer();
        }
    }

    private void scheduleTimer() {
        if (isCut() || (delayQueue.isEmpty() && !canTransmit())) {
            return;
        }
        long deliveryNanos =
                delayQueue.isEmpty() ? Long.MAX_VALUE : delayQueue.element().deliveryNanos();
        long transmissionNanos = canTransmit() ? busyUntilNanos - LOOKAHEAD_NANOS / 2 : Long.MAX_VALUE;
        long waitNanos = Math.max(Math.min(deliveryNanos, transmissionNanos) - System.nanoTime(), MIN_TIMER_NANOS);
        if (timer != null) {
            if (timer.getDelay(NANOSECONDS) <= waitNanos + MIN_TIMER_NANOS) {
                return;
            }
            timer.cancel(false);
        }
        timer = eventLoop.schedule(this::handleTimer, waitNanos, NANOSECONDS);
    }

    private void handleTimer() {
        timer = null;
        deliverSegments();
        transmitSegments();
        scheduleTimer();
    }
}
