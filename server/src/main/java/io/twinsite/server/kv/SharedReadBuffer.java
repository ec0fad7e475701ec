package io.twinsite.server.kv;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;

/**
 * Reads all sockets of one event loop into the same buffer, which stays in the processor's cache, and holds a whole request
 * whatever the size of the previous one. No handler may retain its input, which rules out TLS.
 */
final class SharedReadBuffer extends DefaultMaxMessagesRecvByteBufAllocator {
    private static final int SIZE_BYTES = 64 << 10;

    private final ByteBuf buffer = Unpooled.directBuffer(SIZE_BYTES, SIZE_BYTES);

    @Override
    public ExtendedHandle newHandle() {
        return new MaxMessageHandle() {
            @Override
            public int guess() {
                return SIZE_BYTES;
            }

            @Override
            public ByteBuf allocate(ByteBufAllocator allocator) {
                return buffer.clear().retain();
            }
        };
    }
}
