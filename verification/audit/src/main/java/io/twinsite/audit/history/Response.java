package io.twinsite.audit.history;

import org.jspecify.annotations.Nullable;

/**
 * What a client received. A field that the response did not carry is 0 or null.
 *
 * @param cas the CAS, {@link #LOCK_SENTINEL}, or the token of a granted lock
 * @param peerTimestamp the vector's entry for the other site
 * @param valueId identifies the body; see {@link Bodies}
 */
public record Response(
        Outcome outcome, long cas, @Nullable Version version, long peerTimestamp, long valueId, String detail) {
    public static final long LOCK_SENTINEL = -1;

    /** {@code REFUSED} promises no effect, {@code AMBIGUOUS} promises nothing, and {@code UNDOCUMENTED} is a defect. */
    public enum Outcome {
        OK,
        QUEUED,
        NOT_FOUND,
        CONDITION_FAILED,
        LOST_TO_HOLDER,
        REFUSED,
        AMBIGUOUS,
        UNDOCUMENTED,
        APPLIED,
        LOST,
        PENDING,
        NOT_RETAINED
    }

    public Response(Outcome outcome, String detail) {
        this(outcome, 0, null, 0, 0, detail);
    }

    public static Response createSuccess(long cas, @Nullable Version version, long valueId) {
        return new Response(Outcome.OK, cas, version, 0, valueId, "");
    }
}
