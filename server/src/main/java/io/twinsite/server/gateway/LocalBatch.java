package io.twinsite.server.gateway;

import io.twinsite.partition.api.ErrorCode;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.api.SmallWrite;
import io.twinsite.partition.api.Update;
import io.twinsite.shard.admission.RequestBatch;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Executes the requests of {@link DocumentCall}s at one shard, in batches like those of the KV port. */
final class LocalBatch {
    private final GatewayHost host;
    private final RequestBatch batch = new RequestBatch();

    LocalBatch(GatewayHost host) {
        this.host = host;
    }

    /** {@code listener} is that of {@link DocumentCall}, but runs within the shard's step, and so must not throw. */
    void addRequest(Request request, Consumer<@Nullable Response> listener) {
        if (request instanceof Request.Get && !host.isDocumentWithin(request.key(), DocumentCall.MAX_BODY_BYTES)) {
            listener.accept(null);
            return;
        }
        Consumer<Response> callback = response -> listener.accept(filterResponse(response));
        if (request instanceof Request.Write write
                && write.update() instanceof Update.Put(int flags, byte[] body, byte[] _)
                && !write.replyWhenQueued()
                && !write.expiry().preserving()
                && write.fence() == Request.RenewFence.NO_FENCE
                && body.length <= SmallWrite.MAX_VALUE_BYTES) {
            batch.getValues().writeRaw(body, 0, body.length);
            SmallWrite smallWrite = batch.addSmallWrite(write.key(), callback);
            smallWrite.setPut(write.condition(), flags, body.length);
            smallWrite.setExpiry(write.expiry());
        } else {
            batch.addRequest(request, callback);
        }
        if (batch.isFull()) {
            submitRequests();
        }
    }

    void submitRequests() {
        if (batch.getRequestCount() > 0) {
            host.submitBatch(batch);
            batch.clear();
        }
    }

    private static @Nullable Response filterResponse(Response response) {
        return switch (response) {
            case Response.Failure failure when failure.code() == ErrorCode.NOT_LEADER -> null;
            case Response.Found found
            when found.document().content().body().length > DocumentCall.MAX_BODY_BYTES -> null;
            default -> DocumentGateway.omitLockedBody(response);
        };
    }
}
