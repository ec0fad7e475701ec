package io.twinsite.server.kv;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.util.concurrent.EventExecutor;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;
import org.jctools.queues.atomic.MpscUnboundedAtomicArrayQueue;

/**
 * Flushes the connections of one event loop in one task. While its shard is busy, a connection is flushed at most once per
 * interval, so a pipelining client gets fewer packets. A client with one request at a time is never that fast.
 */
final class ResponseFlusher {
    private static final int QUEUE_CHUNK_LENGTH = 1024;

    private final EventExecutor eventLoop;
    private final LongSupplier intervalNanos;

    // Holds each connection at most once.
    private final Queue<ResponseWriter> dueWriters = new MpscUnboundedAtomicArrayQueue<>(QUEUE_CHUNK_LENGTH);

    private final List<ResponseWriter> delayedWriters = new ArrayList<>();
    private final AtomicBoolean isScheduled = new AtomicBoolean();
    private final Runnable dueTask = this::flushDueWriters;
    private final Runnable delayedTask = this::flushDelayedWriters;

    /** {@code intervalNanos} is called on {@code eventLoop}. */
    ResponseFlusher(EventExecutor eventLoop, LongSupplier intervalNanos) {
        this.eventLoop = eventLoop;
        this.intervalNanos = intervalNanos;
    }

    /** May be called from any thread, once for each flush of {@code writer}. */
    void scheduleFlush(ResponseWriter writer) {
        dueWriters.add(writer);
        if (!isScheduled.get() && !isScheduled.getAndSet(true)) {
            eventLoop.execute(dueTask);
        }
    }

    private void flushDueWriters() {
        isScheduled.set(false);
        long nowNanos = eventLoop.ticker().nanoTime();
        long minIntervalNanos = intervalNanos.getAsLong();
        for (int remainingCount = dueWriters.size(); remainingCount > 0; remainingCount--) {
            ResponseWriter writer = dueWriters.remove();
            long delayNanos = writer.getLastFlushNanos() + minIntervalNanos - nowNanos;
            if (delayNanos <= 0) {
                writer.flushFrames(nowNanos);
                continue;
            }
            if (delayedWriters.isEmpty()) {
                var _ = eventLoop.schedule(delayedTask, delayNanos, NANOSECONDS);
            }
            delayedWriters.add(writer);
        }
    }

    private void flushDelayedWriters() {
        long nowNanos = eventLoop.ticker().nanoTime();
        for (int index = 0; index < delayedWriters.size(); index++) {
            delayedWriters.get(index).flushFrames(nowNanos);
        }
        delayedWriters.clear();
    }
}
