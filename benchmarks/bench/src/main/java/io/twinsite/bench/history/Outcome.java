package io.twinsite.bench.history;

/** What the response tells the client about the effect of its request. */
public enum Outcome {
    /** A write was acknowledged, or a read returned a document, a tombstone or the key's absence. */
    SUCCEEDED,
    /** No effect: the CAS or the lock token did not match. */
    CAS_MISMATCH,
    /** No effect: a write or a lock request found no document. */
    NOT_FOUND,
    /** A deferred write lost to the lock holder's write. */
    LOST_TO_HOLDER,
    /** No effect: the site was overloaded or had no leader, or a lock request met another lock. */
    REFUSED,
    /** A timeout or a lost connection. The request may take effect at any later time, or never. */
    INDETERMINATE
}
