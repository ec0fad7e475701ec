package io.twinsite.audit.history;

/**
 * What a client sent.
 *
 * @param operand the CAS or lock token of the condition
 * @param argument the unique value ID of a put or import, the seconds of a lock, or the timestamp of a verdict request
 */
public record Request(Kind kind, Site site, String key, Condition condition, long operand, long argument) {
    /** {@code GET} reads the body; {@code INSPECT} reads the version and vector. */
    public enum Kind {
        PUT,
        DELETE,
        IMPORT,
        GET,
        INSPECT,
        LOCK,
        UNLOCK,
        VERDICT
    }

    /** {@code ASYNC} is unconditional, and accepts an answer as soon as the write is queued. */
    public enum Condition {
        NONE,
        ASYNC,
        ABSENT,
        CAS,
        TOKEN
    }

    public Request(Kind kind, Site site, String key, long argument) {
        this(kind, site, key, Condition.NONE, 0, argument);
    }

    public Request withCondition(Condition newCondition, long newOperand) {
        return new Request(kind, site, key, newCondition, newOperand, argument);
    }

    /** Whether the request creates a version, which an import does not. */
    public boolean isWrite() {
        return kind == Kind.PUT || kind == Kind.DELETE;
    }

    public boolean advancesCas() {
        return isWrite() || kind == Kind.IMPORT;
    }

    public boolean isRead() {
        return kind == Kind.GET || kind == Kind.INSPECT;
    }
}
