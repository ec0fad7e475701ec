package io.twinsite.server.shard;

import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.RejectedExecutionHandlers;
import io.twinsite.scheduler.ShardScheduler;
import io.twinsite.server.peer.Sockets;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;

/**
 * An event loop that can sleep between two polls of its sockets. It is not waiting for input meanwhile, so packets and
 * tasks collect without the system calls and interrupts that would wake it for each.
 */
final class ShardEventLoop extends SingleThreadIoEventLoop {
    /** Linux lets a sleep last this much longer. A shorter pause would save no wake-up. */
    private static final long TIMER_SLACK_NANOS = TimeUnit.MICROSECONDS.toNanos(50);

    private LongSupplier pollIntervalNanos = () -> 0;
    private long lastPollNanos;
    private long pollCount;

    ShardEventLoop(String threadName) {
        // By default, other loops' batches could keep this one from its sockets for twice the election timeout.
        super(
                null,
                new DefaultThreadFactory(threadName),
                Sockets.createHandlerFactory(),
                Integer.MAX_VALUE,
                RejectedExecutionHandlers.reject(),
                TimeUnit.NANOSECONDS.toMillis(ShardScheduler.MAX_INPUT_NANOS));
    }

    /** Sets the least time between two polls. A waiting task or a timer shortens it. Call it on the loop. */
    void setPollInterval(LongSupplier intervalNanos) {
        pollIntervalNanos = intervalNanos;
    }

    long getPollCount() {
        return pollCount;
    }

    @Override
    protected int runIo() {
        long intervalNanos = pollIntervalNanos.getAsLong();
        if (intervalNanos > 0 && !hasTasks()) {
            pauseBeforePoll(intervalNanos);
        }
        pollCount++;
        return super.runIo();
    }

    private void pauseBeforePoll(long intervalNanos) {
        long nowNanos = ticker().nanoTime();
        long pauseNanos = Math.min(lastPollNanos + intervalNanos - nowNanos, deadlineNanos() - nowNanos);
        lastPollNanos = nowNanos;
        if (pauseNanos > 2 * TIMER_SLACK_NANOS) {
            LockSupport.parkNanos(pauseNanos - TIMER_SLACK_NANOS);
            lastPollNanos += pauseNanos;
        }
    }
}
