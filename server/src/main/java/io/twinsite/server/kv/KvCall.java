package io.twinsite.server.kv;

import io.netty.buffer.ByteBuf;
import io.twinsite.model.ContentView;
import io.twinsite.model.Metadata;
import io.twinsite.model.Site;
import io.twinsite.partition.api.ReadCallback;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.api.WriteCallback;
import io.twinsite.protocol.kv.KvFrame;
import io.twinsite.protocol.kv.KvHeader;
import io.twinsite.protocol.kv.KvMagic;
import io.twinsite.protocol.kv.KvOpcode;
import io.twinsite.protocol.kv.KvStatus;
import io.twinsite.protocol.kv.OutgoingFrame;
import io.twinsite.server.shard.ShardLatencies.Stage;
import io.twinsite.server.shard.TimedCallback;
import io.twinsite.shard.admission.RequestBatch;
import org.jspecify.annotations.Nullable;

/**
 * One document command from its decoding to its response. For a successful write or a small get, it is that response's frame too, and is
 * then reused. It copies the response's fields, because the collector tracks references from old objects to new ones.
 */
final class KvCall extends TimedCallback implements OutgoingFrame, WriteCallback, ReadCallback {
    /** What a request holds while it waits for its response. By then the store accounts for its body. */
    static final int PENDING_BYTES = 128;

    private static final int MAX_BODY_BYTES = 16 << 10;

    private final RequestDispatcher dispatcher;
    private ResponseOptions options = ResponseOptions.DEFAULTS;
    private int opcode;
    private int opaque;
    private int frameBytes;
    private @Nullable PathLookup lookup;
    private boolean hasZeroToken;
    private boolean reportsTimes;
    private long cas;
    private long token;
    private long eastTimestamp;
    private long westTimestamp;
    private boolean isRead;
    private int flags;
    private int bodyBytes;

    /** The pooled copy of a get's body, until {@link #writeTo}. */
    private @Nullable ByteBuf body;

    KvCall(RequestDispatcher dispatcher) {
        this.dispatcher = dispatcher;
    }

    /** The connection's account must hold {@code newFrameBytes} and {@link #getPendingBytes} for this call. */
    void startCommand(
            @Nullable Stage stage,
            long readNanos,
            ResponseOptions newOptions,
            int newOpcode,
            int newOpaque,
            int newFrameBytes) {
        startTiming(stage, readNanos);
        options = newOptions;
        opcode = newOpcode;
        opaque = newOpaque;
        frameBytes = newFrameBytes;
        lookup = null;
        hasZeroToken = false;
        reportsTimes = false;
        isRead = false;
        bodyBytes = 0;
    }

    /** Runs on the connection's event loop, after {@link #writeTo}. */
    void recycleCall() {
        dispatcher.recycleCall(this);
    }

    /** Releases the frames of {@code batch}, with one update of an account for each run of its requests. */
    static void releaseQueuedBytes(RequestBatch batch) {
        long runBytes = 0;
        for (int index = 0; index < batch.getRequestCount(); index++) {
            var call = (KvCall) batch.getCallback(index);
            runBytes += call.frameBytes;
            if (index + 1 == batch.getRequestCount()
                    || !call.dispatcher.equals(((KvCall) batch.getCallback(index + 1)).dispatcher)) {
                call.dispatcher.getAccount().releaseBytes(runBytes);
                runBytes = 0;
            }
        }
    }

    /** Sets the paths to extract from the document. */
    void setLookup(@Nullable PathLookup newLookup) {
        lookup = newLookup;
    }

    /** Sets whether the command names only local attributes, so that its mutation token is zero. */
    void setHasZeroToken(boolean isZero) {
        hasZeroToken = isZero;
    }

    void setReportsTimes(boolean newReportsTimes) {
        reportsTimes = newReportsTimes;
    }

    /** Sends the {@link KvOpcode#SERVER_TIMES} of a command that has its result, if it asked for them. */
    void sendTimes(ResponseWriter writer) {
        if (reportsTimes) {
            writer.sendFrame(KvFrame.createServerTimes(opaque, getReadNanos(), System.nanoTime()));
        }
    }

    int getPendingBytes() {
        return PENDING_BYTES + bodyBytes + (lookup == null ? 0 : frameBytes);
    }

    ResponseEncoder createEncoder() {
        return new ResponseEncoder(new ReplyFactory(opcode, opaque), lookup, options, hasZeroToken);
    }

    @Override
    public boolean isAbandoned() {
        return dispatcher.isClosed();
    }

    @Override
    protected void handleResponse(Response response) {
        if (response instanceof Response.Written written) {
            cas = written.cas();
            token = ResponseOptions.selectToken(written.timestamp(), hasZeroToken || written.imported());
            eastTimestamp = written.eastEntry();
            westTimestamp = written.westEntry();
        }
        dispatcher.completeCall(this, response);
    }

    @Override
    public void prepareWrite(Metadata written, boolean imported) {
        setResult(written);
        token = ResponseOptions.selectToken(written.timestamp(), hasZeroToken || imported);
    }

    @Override
    public void completeWrite() {
        sendResponse();
    }

    @Override
    public boolean tryCompleteRead(Metadata metadata, ContentView content) {
        if (opcode != KvOpcode.GET || content.getBodyBytes() > MAX_BODY_BYTES) {
            return false;
        }
        body = dispatcher.tryCopyBody(content);
        if (body == null) {
            return false;
        }
        isRead = true;
        bodyBytes = content.getBodyBytes();
        flags = content.getFlags();
        setResult(metadata);
        sendResponse();
        return true;
    }

    private void setResult(Metadata metadata) {
        cas = metadata.cas();
        eastTimestamp = metadata.getVectorEntry(Site.EAST);
        westTimestamp = metadata.getVectorEntry(Site.WEST);
    }

    private void sendResponse() {
        recordLatencies();
        dispatcher.sendCall(this);
    }

    private int getExtrasBytes() {
        return isRead ? options.getDocumentExtrasBytes() : options.getWriteExtrasBytes();
    }

    @Override
    public int getSizeBytes() {
        return KvHeader.SIZE_BYTES + getExtrasBytes() + bodyBytes;
    }

    @Override
    public void writeTo(ByteBuf output) {
        int extrasBytes = getExtrasBytes();
        new KvHeader(
                        KvMagic.RESPONSE,
                        opcode,
                        KvFrame.DATATYPE_RAW,
                        KvStatus.SUCCESS,
                        opaque,
                        cas,
                        0,
                        extrasBytes,
                        0,
                        bodyBytes)
                .writeTo(output);
        if (body == null) {
            options.writeExtras(token, eastTimestamp, westTimestamp, output);
        } else {
            options.writeDocumentExtras(flags, eastTimestamp, westTimestamp, output);
            output.writeBytes(body);
            body.release();
            body = null;
        }
    }
}
