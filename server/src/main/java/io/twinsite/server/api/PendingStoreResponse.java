package io.twinsite.server.api;

import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import io.twinsite.server.gateway.DocumentCall;
import io.twinsite.server.gateway.DocumentGateway;
import io.twinsite.server.http.ApiResponse;
import io.twinsite.server.http.PendingResponse;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The answer to one small request to the store. It needs a thread only if its {@link DocumentCall} must be repeated. */
final class PendingStoreResponse implements PendingResponse {
    private final DocumentGateway documents;
    private final Request request;
    private final Function<Response, ApiResponse> mapper;
    private final @Nullable Supplier<ApiResponse> blockingCall;
    private @Nullable Response response;

    private PendingStoreResponse(
            DocumentGateway documents,
            Request request,
            Function<Response, ApiResponse> mapper,
            @Nullable Supplier<ApiResponse> blockingCall) {
        this.documents = documents;
        this.request = request;
        this.mapper = mapper;
        this.blockingCall = blockingCall;
    }

    static ApiResponse ofRequest(DocumentGateway documents, Request request, Function<Response, ApiResponse> mapper) {
        return ApiResponse.ofContinuation(new PendingStoreResponse(documents, request, mapper, null));
    }

    /** {@code blockingCall} replaces {@link DocumentGateway#executeRequest} and {@code mapper} in a repetition. */
    static ApiResponse ofRequest(
            DocumentGateway documents,
            Request request,
            Function<Response, ApiResponse> mapper,
            Supplier<ApiResponse> blockingCall) {
        return ApiResponse.ofContinuation(new PendingStoreResponse(documents, request, mapper, blockingCall));
    }

    @Override
    public void startAttempt(Executor eventLoop, Runnable onEnded) {
        documents.submitCall(new DocumentCall(request, eventLoop, result -> {
            response = result;
            onEnded.run();
        }));
    }

    @Override
    public boolean isReady() {
        return response != null;
    }

    @Override
    public ApiResponse get() {
        if (response != null) {
            return mapper.apply(response);
        }
        return blockingCall != null ? blockingCall.get() : mapper.apply(documents.executeRequest(request));
    }
}
