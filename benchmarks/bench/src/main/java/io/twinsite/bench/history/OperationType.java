package io.twinsite.bench.history;

/** What an {@link Operation} describes. */
public enum OperationType {
    READ,
    /** A read after writes have stopped and replication has drained. */
    FINAL_READ,
    /** A read that also locks the document. */
    LOCK,
    UPSERT,
    /** A write under a CAS or a lock token. */
    REPLACE,
    DELETE,
    /** An entry of a site's conflict log. */
    CONFLICT_RECORD;

    public boolean isWrite() {
        return this == UPSERT || this == REPLACE || this == DELETE;
    }
}
