package io.twinsite.tools.load;

/** The answer to a {@link ContentWrite}; {@code detail} describes any status other than {@code WRITTEN}. */
public record WriteOutcome(Status status, String detail, boolean hadUnansweredAttempt) {
    public static final WriteOutcome WRITTEN = new WriteOutcome(Status.WRITTEN, "");
    static final WriteOutcome SUPERSEDED = new WriteOutcome(Status.SUPERSEDED, "another client's write was kept");

    public enum Status {
        WRITTEN,
        /** The condition failed. The answer to a single attempt also has this status if it lost to a lock's holder. */
        REJECTED,
        /** Another client wrote the key while this write was unanswered or queued. It may have taken effect before. */
        SUPERSEDED,
        /** The document would exceed a limit, as its attributes can together with the site's local ones. */
        TOO_LARGE,
        /** A single attempt had no effect, because its fence was revoked. */
        FENCED,
        AMBIGUOUS,
        FAILED
    }

    public WriteOutcome(Status status, String detail) {
        this(status, detail, false);
    }

    /** Returns whether the document was left with other content, because of a condition or a concurrent write. */
    public boolean isSkipped() {
        return status == Status.REJECTED || status == Status.SUPERSEDED;
    }
}
