package io.twinsite.tools.load;

/** The answer to a {@link ContentWrite}; {@code detail} describes any status other than {@code WRITTEN}. */
public record WriteOutcome(Status status, String detail) {
    public static final WriteOutcome WRITTEN = new WriteOutcome(Status.WRITTEN, "");

    public enum Status {
        WRITTEN,
        /** The condition failed, or the write lost to a lock holder's. */
        REJECTED,
        /** A retry was written or rejected, but the first attempt got no answer, and may take effect even later. */
        RETRIED,
        /** The document would exceed a limit, as its attributes can together with the site's local ones. */
        TOO_LARGE,
        AMBIGUOUS,
        FAILED
    }
}
