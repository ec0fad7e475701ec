package io.twinsite.server.peer;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.concurrent.FastThreadLocal;
import io.twinsite.scheduler.ShardScheduler;
import java.util.function.LongSupplier;

/**
 * Ends the reading of a connection that brings new work when it has used its part of one poll. The busy connections of an
 * event loop share {@link ShardScheduler#MAX_INPUT_NANOS} equally, so Raft's frames and ticks wait no longer for them,
 * however slow the thread is.
 */
public final class ReadSlice extends ChannelInboundHandlerAdapter {
    /** A smaller read has emptied its socket, or is followed by larger ones, and needs no reading of the clock. */
    static final int MIN_TIMED_BYTES = 16 << 10;

    private static final FastThreadLocal<Poll> POLLS = new FastThreadLocal<>() {
        @Override
        protected Poll initialValue() {
            return new Poll();
        }
    };

    /** Counts the connections that have had a timed read. */
    private static final class Poll implements Runnable {
        LongSupplier excludedNanos = () -> 0;
        int busyCount;
        int previousBusyCount;

        @Override
        public void run() {
            previousBusyCount = busyCount;
            busyCount = 0;
        }
    }

    private final Runnable resumeReading;
    private long endNanos;
    private boolean isTimed;
    private boolean isPaused;

    /** {@code resumeReading} restores the channel's automatic reading, unless something else has paused it. */
    public ReadSlice(Runnable resumeReading) {
        this.resumeReading = resumeReading;
    }

    /** Stops the clock of the calling event loop's slices while the total {@code excludedNanos} grows. */
    public static void excludeTime(LongSupplier excludedNanos) {
        POLLS.get().excludedNanos = excludedNanos;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object input) {
        if (!isTimed && input instanceof ByteBuf buffer && buffer.readableBytes() >= MIN_TIMED_BYTES) {
            startSlice(context);
        }
        context.fireChannelRead(input);
        if (isTimed && getNowNanos(context) >= endNanos) {
            isPaused = true;
            context.channel().config().setAutoRead(false);
        }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        context.fireChannelReadComplete();
        isTimed = false;
        if (isPaused) {
            isPaused = false;
            resumeReading.run();
        }
    }

    private static long getNowNanos(ChannelHandlerContext context) {
        return context.executor().ticker().nanoTime()
                - POLLS.get().excludedNanos.getAsLong();
    }

    private void startSlice(ChannelHandlerContext context) {
        Poll poll = POLLS.get();
        if (poll.busyCount++ == 0) {
            // Tasks run after the poll.
            context.executor().execute(poll);
        }
        isTimed = true;
        endNanos = getNowNanos(context)
                + ShardScheduler.MAX_INPUT_NANOS / Math.max(poll.busyCount, poll.previousBusyCount);
    }
}
