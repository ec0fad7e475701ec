package io.twinsite.partition.api;

import io.twinsite.model.Limits;

/**
 * The precondition of a write or a lock, tested when the request arrives and again when it is applied.
 *
 * @param cas for {@code Kind.CAS}, a CAS value or a lock token
 */
public record Condition(Kind kind, long cas) {
    /** The CAS that a locked document reports. It equals no CAS value and no lock token. */
    public static final long LOCK_SENTINEL = 0xFFFF_FFFF_FFFF_FFFFL;

    public static final Condition NONE = new Condition(Kind.NONE, 0);
    public static final Condition ABSENT = new Condition(Kind.ABSENT, 0);
    public static final Condition EXISTS = new Condition(Kind.EXISTS, 0);

    /** A tombstone counts as absent. */
    public enum Kind {
        NONE,
        ABSENT,
        EXISTS,
        CAS
    }

    /** Returns whether the write claims to come from the lock's holder. Cluster version 1 issues negative tokens. */
    public boolean hasLockToken() {
        return kind == Kind.CAS && isLockToken(cas);
    }

    public static boolean isLockToken(long cas) {
        return cas >= Limits.MIN_LOCK_TOKEN || cas < LOCK_SENTINEL;
    }

    public static Condition ofCas(long casOrLockToken) {
        return new Condition(Kind.CAS, casOrLockToken);
    }
}
