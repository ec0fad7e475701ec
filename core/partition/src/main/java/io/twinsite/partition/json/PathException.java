package io.twinsite.partition.json;

import io.twinsite.partition.api.ErrorCode;

/** The failure of an operation on one path. It is an expected outcome, so it has no stack trace. */
public final class PathException extends Exception {
    private static final long serialVersionUID = 1L;

    private final ErrorCode code;

    PathException(ErrorCode code, String message) {
        super(message, null, false, false);
        this.code = code;
    }

    static PathException ofNotFound() {
        return new PathException(ErrorCode.PATH_NOT_FOUND, "the path does not exist");
    }

    static PathException ofMismatch(String expectedType) {
        return new PathException(
                ErrorCode.PATH_MISMATCH, "a value on the path has another type: expected=" + expectedType);
    }

    public ErrorCode getCode() {
        return code;
    }
}
