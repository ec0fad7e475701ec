package io.twinsite.partition.api;

/** The outcome of a write. */
public enum Verdict {
    APPLIED,
    LOST,
    /** The write is in transit or queued behind a lock. */
    PENDING,
    /** A purge of the conflict log, or a recovery under rule 10, may have erased the outcome. */
    UNKNOWN,
    /** No conflict record exists, but the version is not stored any more, so it may never have been written. */
    NOT_RETAINED,
    /** The site holds no write to the key with that timestamp or a later one. */
    NOT_ISSUED
}
