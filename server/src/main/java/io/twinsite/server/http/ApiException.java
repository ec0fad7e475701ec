package io.twinsite.server.http;

import static java.util.Objects.requireNonNull;

import io.twinsite.model.MalformedDataException;
import io.twinsite.protocol.http.ProblemCode;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Ends a request with an error response. */
public final class ApiException extends RuntimeException {
    private static final long serialVersionUID = 1L;
    private static final int MAX_DETAIL_LENGTH = 1000;
    private static final Logger LOG = LoggerFactory.getLogger(ApiException.class);

    private final ProblemCode code;
    private final transient @Nullable List<Integer> partitions;

    public ApiException(ProblemCode code, String detail) {
        this(code, detail, null);
    }

    public ApiException(ProblemCode code, String detail, @Nullable List<Integer> partitions) {
        super(
                detail.length() > MAX_DETAIL_LENGTH ? detail.substring(0, MAX_DETAIL_LENGTH) + "..." : detail,
                null,
                false,
                false);
        this.code = code;
        this.partitions = partitions;
    }

    public static ApiException ofInvalidRequest(String detail) {
        return new ApiException(ProblemCode.INVALID_REQUEST, detail);
    }

    /** Converts what a handler threw. An unexpected exception is logged and not shown to the client. */
    public static ApiException fromException(Throwable exception) {
        if (exception instanceof ApiException apiException) {
            return apiException;
        }
        if (exception instanceof MalformedDataException) {
            return ofInvalidRequest(String.valueOf(exception.getMessage()));
        }
        LOG.error("HTTP request failed", exception);
        return new ApiException(ProblemCode.INTERNAL_ERROR, "the request failed; the node's log has the cause");
    }

    public ProblemCode getCode() {
        return code;
    }

    public @Nullable List<Integer> getPartitions() {
        return partitions;
    }

    public String getDetail() {
        return requireNonNull(getMessage());
    }
}
