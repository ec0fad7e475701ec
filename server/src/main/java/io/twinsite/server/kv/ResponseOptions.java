package io.twinsite.server.kv;

import io.netty.buffer.ByteBuf;
import io.twinsite.protocol.kv.KvFeature;

/**
 * What a client's {@code HELLO} has selected of the responses' format.
 *
 * @param includeVector whether the client negotiated {@link KvFeature#VERSION_VECTORS}
 * @param includeToken whether the client negotiated {@link KvFeature#MUTATION_TOKENS}
 * @param hasExtendedErrors whether the client negotiated {@link KvFeature#EXTENDED_ERRORS}
 */
record ResponseOptions(boolean includeVector, boolean includeToken, boolean hasExtendedErrors, boolean isJavaSdk) {
    static final ResponseOptions DEFAULTS = new ResponseOptions(false, false, false, false);
    static final int VECTOR_BYTES = 2 * Long.BYTES;

    private static final int TOKEN_BYTES = 2 * Long.BYTES;

    int getWriteExtrasBytes() {
        return (includeToken ? TOKEN_BYTES : 0) + (includeVector ? VECTOR_BYTES : 0);
    }

    static long selectToken(long timestamp, boolean isLocalEdit) {
        return isLocalEdit ? 0 : timestamp;
    }

    /** Writes the {@link #getWriteExtrasBytes} of the response to a write. The timestamps are those of its vector. */
    void writeExtras(long token, long eastTimestamp, long westTimestamp, ByteBuf output) {
        if (includeToken) {
            output.writeLong(0).writeLong(token);
        }
        writeVector(eastTimestamp, westTimestamp, output);
    }

    int getDocumentExtrasBytes() {
        return Integer.BYTES + (includeVector ? VECTOR_BYTES : 0);
    }

    /** Writes the {@link #getDocumentExtrasBytes} of a response with a body. */
    void writeDocumentExtras(int flags, long eastTimestamp, long westTimestamp, ByteBuf output) {
        writeVector(eastTimestamp, westTimestamp, output.writeInt(flags));
    }

    private void writeVector(long eastTimestamp, long westTimestamp, ByteBuf output) {
        if (includeVector) {
            output.writeLong(eastTimestamp).writeLong(westTimestamp);
        }
    }
}
