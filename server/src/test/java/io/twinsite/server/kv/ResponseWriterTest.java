package io.twinsite.server.kv;

import static io.twinsite.protocol.kv.KvFrame.NO_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import io.twinsite.protocol.kv.KvFrame;
import io.twinsite.protocol.kv.KvFrameParser;
import io.twinsite.protocol.kv.KvOpcode;
import io.twinsite.server.buffer.BufferBudget;
import java.nio.channels.ClosedChannelException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class ResponseWriterTest {
    private static final int LARGE_VALUE_BYTES = 1_000_001;

    private final EmbeddedChannel channel = new EmbeddedChannel();
    private final BufferBudget budget = new BufferBudget(8 << 20, 0, 8 << 20);
    private long flushIntervalNanos;
    private final ResponseFlusher flusher = new ResponseFlusher(channel.eventLoop(), () -> flushIntervalNanos);
    private final ResponseWriter writer = new ResponseWriter(channel, budget.openAccount(), flusher);

    @Test
    void reportsResponseUntilSocketHasTakenIt() {
        channel.pipeline().addLast(new ChannelOutboundHandlerAdapter() {
            @Override
            public void flush(ChannelHandlerContext context) {}
        });
        writer.sendFrame(createFrame(LARGE_VALUE_BYTES));
        runAllTasks();
        assertThat(writer.hasUnsentBytes()).isTrue();

        channel.pipeline().removeLast();
        channel.flush();
        runAllTasks();
        assertThat(writer.hasUnsentBytes()).isFalse();
    }

    @Test
    void reportsLargeResponseUntilClientHasAcknowledgedIt() {
        var isTransmitting = new AtomicBoolean(true);
        var slowWriter = new ResponseWriter(channel, budget.openAccount(), flusher, _ -> isTransmitting.get());
        channel.freezeTime();
        slowWriter.sendFrame(createFrame(10));
        runPollInterval();
        assertThat(slowWriter.hasUnsentBytes()).as("after a small response").isFalse();

        slowWriter.sendFrame(createFrame(LARGE_VALUE_BYTES));
        for (int index = 0; index < 20; index++) {
            runPollInterval();
        }
        assertThat(slowWriter.getBlockedBatchNumber()).isEqualTo(StallDetector.IDLE);
        assertThat(slowWriter.hasUnsentBytes()).isTrue();

        isTransmitting.set(false);
        runPollInterval();
        assertThat(slowWriter.hasUnsentBytes()).isFalse();
    }

    @Test
    void joinsResponsesThatFollowFlushWithinInterval() {
        flushIntervalNanos = TimeUnit.MILLISECONDS.toNanos(100);
        channel.freezeTime();
        writer.sendFrame(createFrame(1));
        channel.runPendingTasks();
        assertThat(channel.outboundMessages()).as("the first response").hasSize(1);

        for (int index = 0; index < 3; index++) {
            writer.sendFrame(createFrame(1));
            channel.runPendingTasks();
        }
        assertThat(channel.outboundMessages()).as("within the interval").hasSize(1);

        runPollInterval();
        assertThat(channel.outboundMessages())
                .map(buffer ->
                        ((ByteBuf) buffer).readableBytes() / createFrame(1).getSizeBytes())
                .containsExactly(1, 3);

        runPollInterval();
        writer.sendFrame(createFrame(1));
        channel.runPendingTasks();
        assertThat(channel.outboundMessages()).as("after an idle interval").hasSize(3);
    }

    private void runPollInterval() {
        channel.advanceTimeBy(100, TimeUnit.MILLISECONDS);
        channel.runPendingTasks();
    }

    @Test
    void writesLargeValuesInSlicesWithoutInterleavingOtherFrames() {
        var expectedFrames =
                List.of(createFrame(10), createFrame(LARGE_VALUE_BYTES), createFrame(1 << 20), createFrame(20));
        var receivedFrames = new ArrayList<KvFrame>();
        var parser = new KvFrameParser(receivedFrames::add);

        expectedFrames.forEach(writer::sendFrame);
        runAllTasks();

        for (ByteBuf buffer = channel.readOutbound(); buffer != null; buffer = channel.readOutbound()) {
            assertThat(buffer.readableBytes()).isLessThan(LARGE_VALUE_BYTES / 2);
            parser.parseBytes(buffer);
            buffer.release();
        }
        assertThat(receivedFrames.stream().map(KvFrame::value))
                .containsExactlyElementsOf(
                        expectedFrames.stream().map(KvFrame::value).toList());
        assertThat(channel.config().isAutoRead()).isTrue();
        assertThat(budget.getUsedPoolBytes()).isZero();
    }

    @Test
    void releasesBudgetOfLargeValuesWhoseWritesFail() {
        // Unlike a socket, a closed EmbeddedChannel would also cancel its event loop's scheduled tasks.
        channel.pipeline().addLast(new ChannelOutboundHandlerAdapter() {
            @Override
            public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
                ((ByteBuf) message).release();
                promise.setFailure(new ClosedChannelException());
            }
        });

        writer.sendFrame(createFrame(LARGE_VALUE_BYTES));
        writer.sendFrame(createFrame(LARGE_VALUE_BYTES));
        runAllTasks();

        assertThat(budget.getUsedPoolBytes()).isZero();
        assertThat(writer.getBlockedBatchNumber()).isEqualTo(StallDetector.IDLE);
    }

    private void runAllTasks() {
        do {
            channel.runPendingTasks();
        } while (channel.hasPendingTasks());
    }

    private static KvFrame createFrame(int valueBytes) {
        byte[] value = new byte[valueBytes];
        new SplittableRandom(valueBytes).nextBytes(value);
        return KvFrame.createRequest(KvOpcode.GET, 0, valueBytes, 0, new byte[Integer.BYTES], NO_BYTES, value);
    }
}
