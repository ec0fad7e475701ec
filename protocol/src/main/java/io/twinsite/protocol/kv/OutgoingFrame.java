package io.twinsite.protocol.kv;

import io.netty.buffer.ByteBuf;

/** A frame that can write itself to a socket's buffer. */
public interface OutgoingFrame {
    int getSizeBytes();

    void writeTo(ByteBuf output);
}
