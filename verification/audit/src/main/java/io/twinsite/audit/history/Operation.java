package io.twinsite.audit.history;

import io.twinsite.audit.history.Request.Kind;
import io.twinsite.audit.history.Response.Outcome;

/** One request and its response. */
public record Operation(String client, long startNanos, long endNanos, Request request, Response response) {
    public boolean hasOutcome(Outcome outcome) {
        return response.outcome() == outcome;
    }

    public boolean hasKind(Kind kind) {
        return request.kind() == kind;
    }

    public boolean mayTakeEffect() {
        return hasOutcome(Outcome.OK) || hasOutcome(Outcome.QUEUED) || hasOutcome(Outcome.AMBIGUOUS);
    }

    /** Whether the response carries the document's CAS, rather than a token, the sentinel or nothing. */
    public boolean revealsCas() {
        return !hasKind(Kind.LOCK) && response.cas() != 0 && response.cas() != Response.LOCK_SENTINEL;
    }

    public boolean precedes(Operation other) {
        return endNanos < other.startNanos;
    }
}
