package io.twinsite.protocol.kv;

import static io.twinsite.protocol.kv.KvFrame.NO_BYTES;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.twinsite.model.Limits;
import io.twinsite.model.MalformedDataException;
import org.jspecify.annotations.Nullable;

/**
 * Splits one connection's byte stream into frames. It retains no input buffer: each byte of a body is copied once,
 * into the array that the frame keeps, and the body of a frame that is not admitted is never copied.
 */
public final class KvFrameParser {
    /** The largest value: a document body, its attributes, and the paths that address them. */
    public static final int MAX_VALUE_BYTES = Limits.MAX_BODY_BYTES + 2 * Limits.MAX_ATTRIBUTE_BYTES;

    /** Receives the frames of one connection. */
    @FunctionalInterface
    public interface Listener {
        /**
         * Offers the next frame in place. {@code input} holds at least its header. Returns true after consuming the whole
         * frame, and false after consuming nothing.
         */
        default boolean tryConsumeFrame(ByteBuf input) {
            return false;
        }

        /** Returns whether to read the body that follows {@code header}. Otherwise the parser skips the frame. */
        default boolean admitFrame(KvHeader header) {
            return true;
        }

        void onFrame(KvFrame frame);
    }

    private final Listener listener;
    private final ByteBuf partialHeader = Unpooled.buffer(KvHeader.SIZE_BYTES, KvHeader.SIZE_BYTES);
    private @Nullable KvFrame partialFrame;
    private int receivedBodyBytes;
    private long bytesToSkip;

    public KvFrameParser(Listener listener) {
        this.listener = listener;
    }

    /**
     * Consumes all of {@code input}, without releasing it.
     *
     * @throws MalformedDataException if the frame boundaries are lost; the connection must then be closed
     */
    public void parseBytes(ByteBuf input) {
        while (input.isReadable()) {
            if (bytesToSkip > 0) {
                int byteCount = (int) Math.min(bytesToSkip, input.readableBytes());
                input.skipBytes(byteCount);
                bytesToSkip -= byteCount;
            } else if (partialFrame == null) {
                readHeader(input);
            }
            if (partialFrame != null) {
                readBody(input, partialFrame);
            }
        }
    }

    private void readHeader(ByteBuf input) {
        if (!partialHeader.isReadable() && input.isReadable(KvHeader.SIZE_BYTES)) {
            if (!listener.tryConsumeFrame(input)) {
                startFrame(KvHeader.readFrom(input));
            }
            return;
        }
        partialHeader.writeBytes(input, Math.min(partialHeader.writableBytes(), input.readableBytes()));
        KvHeader.validateMagic(partialHeader.getUnsignedByte(0));
        if (!partialHeader.isWritable()) {
            var header = KvHeader.readFrom(partialHeader);
            partialHeader.clear();
            startFrame(header);
        }
    }

    private void startFrame(KvHeader header) {
        if (!listener.admitFrame(header)) {
            bytesToSkip = header.getBodyLength();
            return;
        }
        if (header.valueLength() > MAX_VALUE_BYTES) {
            throw new MalformedDataException("frame value is too large: value_bytes=%d, limit=%d"
                    .formatted(header.valueLength(), MAX_VALUE_BYTES));
        }
        receivedBodyBytes = 0;
        partialFrame = new KvFrame(
                header.magic(),
                header.opcode(),
                header.datatype(),
                header.partitionOrStatus(),
                header.opaque(),
                header.cas(),
                allocatePart(header.framingLength()),
                allocatePart(header.extrasLength()),
                allocatePart(header.keyLength()),
                allocatePart((int) header.valueLength()));
    }

    private static byte[] allocatePart(int length) {
        return length == 0 ? NO_BYTES : new byte[length];
    }

    private void readBody(ByteBuf input, KvFrame frame) {
        int extrasOffset = fillPart(input, frame.framing(), 0);
        int keyOffset = fillPart(input, frame.extras(), extrasOffset);
        int valueOffset = fillPart(input, frame.key(), keyOffset);
        int bodyLength = fillPart(input, frame.value(), valueOffset);
        if (receivedBodyBytes == bodyLength) {
            partialFrame = null;
            listener.onFrame(frame);
        }
    }

    /** Copies the available bytes of {@code part}, which starts at {@code bodyOffset}, and returns its end offset. */
    private int fillPart(ByteBuf input, byte[] part, int bodyOffset) {
        int endOffset = bodyOffset + part.length;
        int byteCount = Math.min(endOffset - receivedBodyBytes, input.readableBytes());
        if (byteCount > 0) {
            input.readBytes(part, receivedBodyBytes - bodyOffset, byteCount);
            receivedBodyBytes += byteCount;
        }
        return endOffset;
    }
}
