package io.twinsite.server.security;

/** A class of operations that a role may perform. */
public enum Permission {
    /** Reading status and metrics. */
    MONITOR,
    /** Reading documents, conflicts and the change feed. */
    READ,
    /** Changing the local attributes of an existing document. */
    IMPORT,
    /** Writing, deleting and locking documents. */
    WRITE,
    /** Purge, restore, replication control, membership changes, recovery and fault injection. */
    ADMINISTER
}
