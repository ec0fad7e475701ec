package io.twinsite.partition.api;

import io.twinsite.model.Limits;

/**
 * The precondition of a write or a lock, tested when the request arrives and again when it is applied.
 *
 * @param cas for {@code Kind.CAS}, a CAS value or a lock token; for a migrated write, its source timestamp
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
        CAS,

        /** The write keeps its source timestamp, which must exceed the document's or else the purge floor (rule 13). */
        MIGRATED,

        /** Like {@link #MIGRATED}, but the write of an absent key is dated just above the purge floor if necessary. */
        MIGRATED_OVER_PURGES
    }

    public boolean isMigrated() {
        return kind == Kind.MIGRATED || kind == Kind.MIGRATED_OVER_PURGES;
    }

    public static Condition ofMigration(long sourceTimestamp, boolean overridesPurges) {
        return new Condition(overridesPurges ? Kind.MIGRATED_OVER_PURGES : Kind.MIGRATED, sourceTimestamp);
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
