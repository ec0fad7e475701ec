package io.twinsite.server.security;

/** A class of operations that a role may perform. */
public enum Permission {
    /** Reading documents, conflicts, the change feed and status. */
    READ,
    /** Changing the local attributes of an existing document. */
    IMPORT,
    /** Writing, deleting and locking documents. */
    WRITE,
    /** Purge, restore, replication control, membership changes, recovery and fault injection. */
    ADMINISTER
}
