package io.twinsite.server.http;

import io.netty.buffer.ByteBuf;
import io.twinsite.model.ByteWriter;
import io.twinsite.protocol.http.ProblemCode;
import io.twinsite.server.buffer.BufferBudget;

/** Accumulates a request's body. Only bytes that have arrived count against the budget. */
final class RequestBody {
    private final int maxBytes;
    private final BufferBudget.Account account;
    private ByteWriter bytes = new ByteWriter(0);
    private int reservedBytes;

    RequestBody(int maxBytes, BufferBudget.Account account) {
        this.maxBytes = maxBytes;
        this.account = account;
    }

    void validateSize(long byteCount) {
        if (byteCount > maxBytes) {
            throw new ApiException(
                    ProblemCode.TOO_LARGE, "body is too large: body_bytes=%d, limit=%d".formatted(byteCount, maxBytes));
        }
    }

    void appendChunk(ByteBuf chunk) {
        int chunkBytes = chunk.readableBytes();
        validateSize((long) bytes.getSize() + chunkBytes);
        if (!account.tryReserve(chunkBytes)) {
            throw new ApiException(ProblemCode.OVERLOADED, account.describeExhaustion(chunkBytes));
        }
        reservedBytes += chunkBytes;
        if (bytes.getSize() == 0) {
            bytes = new ByteWriter(chunkBytes);
        }
        int offset = bytes.skipBytes(chunkBytes);
        chunk.getBytes(chunk.readerIndex(), bytes.getBuffer(), offset, chunkBytes);
    }

    int getSizeBytes() {
        return bytes.getSize();
    }

    /** Returns the body, which stays reserved until {@link #releaseBudget}. */
    byte[] takeBytes() {
        byte[] body = bytes.getSize() == bytes.getBuffer().length ? bytes.getBuffer() : bytes.toByteArray();
        bytes = new ByteWriter(0);
        return body;
    }

    void releaseBudget() {
        account.releaseBytes(reservedBytes);
        reservedBytes = 0;
    }
}
