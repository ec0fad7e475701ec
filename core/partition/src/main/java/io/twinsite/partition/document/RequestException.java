package io.twinsite.partition.document;

import io.twinsite.partition.api.ErrorCode;
import io.twinsite.partition.api.Response;

/** Aborts the evaluation of a request before it has any effect. It is an expected outcome, so it has no stack trace. */
final class RequestException extends Exception {
    private static final long serialVersionUID = 1L;

    private final transient Response.Failure failure;

    RequestException(ErrorCode code, String message) {
        this(new Response.Failure(code, message));
    }

    RequestException(Response.Failure failure) {
        super(failure.message(), null, false, false);
        this.failure = failure;
    }

    Response.Failure getFailure() {
        return failure;
    }
}
