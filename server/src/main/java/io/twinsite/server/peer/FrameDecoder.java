package io.twinsite.server.peer;

import io.netty.buffer.ByteBuf;
import io.twinsite.model.MalformedDataException;
import io.twinsite.scheduler.RoundSchedule;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Splits a byte stream into frames of length (4 bytes), code (1 byte) and payload. Copies each payload once. */
final class FrameDecoder {
    static final int HEADER_BYTES = Integer.BYTES + 1;

    /** A larger payload gets its own buffer, so that a connection retains little memory. Deferred entries fit. */
    private static final int MAX_REUSED_BYTES = 2 * RoundSchedule.MAX_DEFERRED_BYTES;

    /** Receives the first {@code length} bytes of {@code buffer}, which the next frame overwrites. */
    @FunctionalInterface
    interface FrameConsumer {
        void acceptFrame(int code, byte[] buffer, int length);
    }

    private final ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
    private final FrameConsumer frameConsumer;
    private byte[] reusedBuffer = {};
    private int maxPayloadBytes;
    private byte @Nullable [] payload;
    private int payloadPosition;

    FrameDecoder(int maxPayloadBytes, FrameConsumer frameConsumer) {
        this.maxPayloadBytes = maxPayloadBytes;
        this.frameConsumer = frameConsumer;
    }

    void setMaxPayloadBytes(int maxPayloadBytes) {
        this.maxPayloadBytes = maxPayloadBytes;
    }

    void decodeFrames(ByteBuf input) {
        while (input.isReadable()) {
            byte[] target = payload != null ? payload : readHeader(input);
            if (target == null) {
                return;
            }
            int payloadLength = header.getInt(0);
            int length = Math.min(input.readableBytes(), payloadLength - payloadPosition);
            input.readBytes(target, payloadPosition, length);
            payloadPosition += length;
            if (payloadPosition == payloadLength) {
                payload = null;
                payloadPosition = 0;
                frameConsumer.acceptFrame(header.clear().get(Integer.BYTES), target, payloadLength);
            }
        }
    }

    private byte @Nullable [] readHeader(ByteBuf input) {
        while (header.hasRemaining()) {
            if (!input.isReadable()) {
                return null;
            }
            header.put(input.readByte());
        }
        int length = header.getInt(0);
        if (length < 0 || length > maxPayloadBytes) {
            throw new MalformedDataException(
                    "peer frame is too large: payload_bytes=%d, limit=%d".formatted(length, maxPayloadBytes));
        }
        payload = length <= reusedBuffer.length ? reusedBuffer : new byte[length];
        if (length <= MAX_REUSED_BYTES) {
            reusedBuffer = payload;
        }
        return payload;
    }
}
