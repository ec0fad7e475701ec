package io.twinsite.server.peer;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.twinsite.model.MalformedDataException;

/** The first bytes of a peer connection, sent before TLS: magic number, wire format version and channel index. */
final class Preamble {
    static final int SIZE_BYTES = 6;

    private static final int MAGIC = 0x5457_494E;
    private static final int WIRE_FORMAT_VERSION = 1;

    private Preamble() {}

    static ByteBuf encode(int channelIndex) {
        return Unpooled.buffer(SIZE_BYTES)
                .writeInt(MAGIC)
                .writeByte(WIRE_FORMAT_VERSION)
                .writeByte(channelIndex);
    }

    static int decodeChannelIndex(ByteBuf input) {
        int magic = input.readInt();
        if (magic != MAGIC) {
            throw new MalformedDataException("the client is not a Twinsite node: magic=0x%08x".formatted(magic));
        }
        int version = input.readUnsignedByte();
        if (version != WIRE_FORMAT_VERSION) {
            throw new MalformedDataException(
                    "unknown wire format: version=%d, supported_version=%d".formatted(version, WIRE_FORMAT_VERSION));
        }
        return input.readUnsignedByte();
    }
}
