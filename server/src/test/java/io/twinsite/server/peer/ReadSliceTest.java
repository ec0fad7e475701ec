package io.twinsite.server.peer;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.util.concurrent.FastThreadLocal;
import io.twinsite.scheduler.ShardScheduler;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ReadSliceTest {
    private static final long READ_NANOS = ShardScheduler.MAX_INPUT_NANOS / 10;

    @BeforeEach
    @AfterEach
    void discardPoll() {
        FastThreadLocal.removeAll();
    }

    @Test
    void pausesConnectionUntilItsReadIsComplete() {
        EmbeddedChannel channel = createChannel();

        assertThat(countReadsUntilPause(channel)).isEqualTo(10);
        channel.pipeline().fireChannelReadComplete();

        assertThat(channel.config().isAutoRead()).isTrue();
    }

    @Test
    void dividesPollAmongBusyConnections() {
        EmbeddedChannel first = createChannel();
        EmbeddedChannel second = createChannel();

        assertThat(countReadsUntilPause(first)).isEqualTo(10);
        assertThat(countReadsUntilPause(second)).isEqualTo(5);
        first.pipeline().fireChannelReadComplete();
        first.runPendingTasks();

        assertThat(countReadsUntilPause(first)).isEqualTo(5);
    }

    @Test
    void doesNotCountExcludedTime() {
        EmbeddedChannel channel = createChannel();
        long startNanos = channel.eventLoop().ticker().nanoTime();
        ReadSlice.excludeTime(() -> (channel.eventLoop().ticker().nanoTime() - startNanos) / 2);

        assertThat(countReadsUntilPause(channel)).isEqualTo(20);
    }

    private static int countReadsUntilPause(EmbeddedChannel channel) {
        int readCount = 0;
        for (; channel.config().isAutoRead() && readCount < 100; readCount++) {
            channel.pipeline().fireChannelRead(Unpooled.wrappedBuffer(new byte[ReadSlice.MIN_TIMED_BYTES]));
        }
        return readCount;
    }

    private static EmbeddedChannel createChannel() {
        var channel = new EmbeddedChannel();
        channel.freezeTime();
        channel.pipeline()
                .addLast(new ReadSlice(() -> channel.config().setAutoRead(true)), new ChannelInboundHandlerAdapter() {
                    @Override
                    public void channelRead(ChannelHandlerContext context, Object input) {
                        channel.advanceTimeBy(READ_NANOS, NANOSECONDS);
                    }
                });
        return channel;
    }
}
