package io.twinsite.protocol.http;

/** The kinds of error response. A write that fails with a code other than the last two had no effect on the document. */
public enum ProblemCode {
    INVALID_REQUEST(400),
    UNAUTHENTICATED(401),
    FORBIDDEN(403),
    NOT_FOUND(404),
    UNKNOWN_COLLECTION(404),
    METHOD_NOT_ALLOWED(405),
    REQUEST_TIMEOUT(408),
    /** The deferred write lost to the lock holder's write and is in the conflict log. */
    LOST_TO_LOCK_HOLDER(409),
    NOT_LOCKED(409),
    FENCED(409),
    /** The request is well formed, but the current state does not allow it. */
    INVALID_STATE(409),
    /** The records that the answer depends on were purged. */
    PURGED(410),
    /** The version has no conflict record, and is too old for the site to confirm that it was written. */
    NOT_RETAINED(410),
    /** The change feed cannot report every change after the cursors of the problem's partitions. */
    CURSOR_EXPIRED(410),
    PRECONDITION_FAILED(412),
    TOO_LARGE(413),
    LOCKED(423),
    /** The stored document is damaged, and no identical copy is reachable. */
    DATA_LOST(500),
    OVERLOADED(503),
    UNAVAILABLE(503),
    DISK_FULL(507),
    /** The write may or may not take effect. */
    AMBIGUOUS(504),
    INTERNAL_ERROR(500);

    private final int httpStatus;

    ProblemCode(int httpStatus) {
        this.httpStatus = httpStatus;
    }

    public int getHttpStatus() {
        return httpStatus;
    }
}
