package io.twinsite.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.AbstractByteBufAllocator;
import io.netty.buffer.ByteBuf;
import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.Test;

class LineStreamTest {
    @Test
    void closesConnectionIfPushedLinesGetNoBuffer() {
        var channel = new EmbeddedChannel();
        channel.config().setAllocator(new ExhaustedAllocator());

        var completion = new LineStream(channel).pushLines(lines -> lines.writeByte('\n'));
        assertThatThrownBy(channel::runPendingTasks).isInstanceOf(OutOfMemoryError.class);

        assertThat(completion).isDone();
        assertThat(channel.isOpen()).isFalse();
    }

    private static final class ExhaustedAllocator extends AbstractByteBufAllocator {
        @Override
        protected ByteBuf newHeapBuffer(int initialCapacity, int maxCapacity) {
            throw new OutOfMemoryError("simulated");
        }

        @Override
        protected ByteBuf newDirectBuffer(int initialCapacity, int maxCapacity) {
            throw new OutOfMemoryError("simulated");
        }

        @Override
        public boolean isDirectBufferPooled() {
            return false;
        }
    }
}
