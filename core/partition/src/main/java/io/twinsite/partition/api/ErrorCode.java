package io.twinsite.partition.api;

/** Why a request failed. Except after {@link #AMBIGUOUS}, the document is unchanged. */
public enum ErrorCode {
    NOT_FOUND,
    /** The condition required an absent document. */
    EXISTS,
    /** The CAS is stale, or the lock token is wrong or expired. */
    CAS_MISMATCH,
    /** A lock request found a lock held or queued, or an unlock carried the wrong token. */
    LOCKED,
    /** An unlock found no lock. */
    NOT_LOCKED,
    /** A deferred write lost to the lock holder's write, and is in the conflict log. */
    LOST_TO_HOLDER,
    /** The write carried a fence that has been revoked, or that another leader issued. */
    FENCED,
    /** This replica is not the leader; the request may be retried at the leader. */
    NOT_LEADER,
    /** Leadership was lost after the request was accepted; it may still take effect. */
    AMBIGUOUS,
    /** A memory budget or queue limit is exhausted; the request may be retried. */
    OVERLOADED,
    DISK_FULL,
    /** An import-only edit would have been an ordinary write. */
    FORBIDDEN,
    TOO_LARGE,
    INVALID,
    PATH_NOT_FOUND,
    PATH_EXISTS,
    /** A value on the path does not have the type that the path or the operation needs. */
    PATH_MISMATCH,
    PATH_INVALID,
    PATH_TOO_DEEP,
    /** A value is not JSON or is an unknown macro, or a counter would overflow. */
    VALUE_INVALID,
    VALUE_TOO_DEEP,
    DELTA_INVALID,
    /** The counter at a path is outside the signed 64-bit range. */
    NUMBER_TOO_LARGE,
    BODY_NOT_JSON,
    BODY_TOO_DEEP,
    /** An increment found a body that is not an unsigned 64-bit integer. */
    BODY_NOT_NUMBER,
    /** The attribute is {@code _vv}, or its name starts with a dollar sign. */
    READ_ONLY_ATTRIBUTE,
    /** The stored document is damaged, and no identical copy is reachable. */
    DATA_LOST,

    /** A migrated write is not newer than the document or tombstone. */
    NOT_NEWER,

    /** A migrated write found no document, and may be older than a purged tombstone of its key. */
    BELOW_PURGE_FLOOR
}
