package io.twinsite.server.api;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.util.AsciiString;
import io.twinsite.partition.api.ErrorCode;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import io.twinsite.protocol.http.ApiHeaders;
import io.twinsite.protocol.http.ProblemCode;
import io.twinsite.protocol.http.VersionJson;
import io.twinsite.protocol.http.WriteResult;
import io.twinsite.server.gateway.DocumentGateway;
import io.twinsite.server.http.ApiException;
import io.twinsite.server.http.ApiRequest;
import io.twinsite.server.http.ApiResponse;
import io.twinsite.server.http.HttpLimits;
import java.util.function.Supplier;

/** Translates the store's responses to HTTP. */
final class StoreResponses {
    private static final AsciiString JSON_TYPE = AsciiString.of(ApiHeaders.JSON_TYPE);

    private StoreResponses() {}

    /** Returns {@code response} as an {@code expectedType}, or throws its failure. */
    static <T extends Response> T requireSuccess(Response response, Class<T> expectedType) {
        if (response instanceof Response.Failure failure) {
            throw new ApiException(toProblemCode(failure.code()), failure.message());
        }
        return expectedType.cast(response);
    }

    /** Executes {@code write}. If its request draws on the node's shared buffers, it leaves them once it is queued. */
    static ApiResponse executeWrite(
            DocumentGateway documents, ApiRequest request, Request.Write write, boolean isConditional) {
        if (request.body().length <= HttpLimits.PRIVATE_BYTES) {
            return PendingStoreResponse.ofRequest(
                    documents, write, response -> toWriteResponse(response, isConditional));
        }
        return continueWrite(documents.startWrite(write), isConditional);
    }

    /** Releases the request's buffers, and then waits for {@code result}. */
    static ApiResponse continueWrite(Supplier<Response> result, boolean isConditional) {
        return ApiResponse.ofContinuation(() -> toWriteResponse(result.get(), isConditional));
    }

    /** Returns the answer to a write. An absent document fails the precondition of one that {@code isConditional}. */
    static ApiResponse toWriteResponse(Response response, boolean isConditional) {
        if (response instanceof Response.Queued) {
            return ApiResponse.ofStatus(HttpResponseStatus.ACCEPTED)
                    .setHeader(ApiHeaders.PREFERENCE_APPLIED, ApiHeaders.RESPOND_ASYNC);
        }
        var written = requireWritten(response, isConditional);
        return ApiResponse.ofBytes(
                        JSON_TYPE,
                        new WriteResult(VersionJson.fromVersion(written.version()), written.cas()).toJsonBytes())
                .setHeader(HttpHeaderNames.ETAG, DocumentHeaders.formatEntityTag(written.cas()));
    }

    /** Throws the failure of a write as {@link #toWriteResponse} does. */
    static Response.Written requireWritten(Response response, boolean isConditional) {
        if (isConditional && response instanceof Response.Failure failure && failure.code() == ErrorCode.NOT_FOUND) {
            throw new ApiException(ProblemCode.PRECONDITION_FAILED, failure.message());
        }
        return requireSuccess(response, Response.Written.class);
    }

    private static ProblemCode toProblemCode(ErrorCode code) {
        return switch (code) {
            case NOT_FOUND, PATH_NOT_FOUND -> ProblemCode.NOT_FOUND;
            case EXISTS, CAS_MISMATCH, NOT_NEWER, BELOW_PURGE_FLOOR -> ProblemCode.PRECONDITION_FAILED;
            case LOCKED -> ProblemCode.LOCKED;
            case NOT_LOCKED -> ProblemCode.NOT_LOCKED;
            case LOST_TO_HOLDER -> ProblemCode.LOST_TO_LOCK_HOLDER;
            case NOT_LEADER -> ProblemCode.UNAVAILABLE;
            case AMBIGUOUS -> ProblemCode.AMBIGUOUS;
            case OVERLOADED -> ProblemCode.OVERLOADED;
            case DISK_FULL -> ProblemCode.DISK_FULL;
            case DATA_LOST -> ProblemCode.DATA_LOST;
            case TOO_LARGE -> ProblemCode.TOO_LARGE;
            case FORBIDDEN -> ProblemCode.FORBIDDEN;
            case FENCED -> ProblemCode.FENCED;
            case PATH_EXISTS, PATH_MISMATCH -> ProblemCode.INVALID_STATE;
            case INVALID,
                    PATH_INVALID,
                    PATH_TOO_DEEP,
                    VALUE_INVALID,
                    VALUE_TOO_DEEP,
                    DELTA_INVALID,
                    NUMBER_TOO_LARGE,
                    BODY_NOT_JSON,
                    BODY_TOO_DEEP,
                    BODY_NOT_NUMBER,
                    READ_ONLY_ATTRIBUTE -> ProblemCode.INVALID_REQUEST;
        };
    }
}
