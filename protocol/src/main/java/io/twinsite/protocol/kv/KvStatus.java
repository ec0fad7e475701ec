package io.twinsite.protocol.kv;

/** The status of a response, or of one path in a response. */
public final class KvStatus {
    public static final int SUCCESS = 0x00;
    public static final int NOT_FOUND = 0x01;

    /** The document exists, the CAS does not match, or a deferred write lost to the lock holder's write. */
    public static final int EXISTS = 0x02;

    public static final int TOO_LARGE = 0x03;
    public static final int INVALID = 0x04;
    public static final int BODY_NOT_NUMBER = 0x06;

    /** NOT_MY_VBUCKET. The request had no effect. The value is a {@link ClusterMap}, or empty if already sent. */
    public static final int NOT_MY_PARTITION = 0x07;

    public static final int NO_BUCKET = 0x08;
    public static final int LOCKED = 0x09;
    public static final int NOT_LOCKED = 0x0e;
    public static final int AUTH_ERROR = 0x20;
    public static final int AUTH_CONTINUE = 0x21;
    /** The sequences of a DCP stream request are not in order. */
    public static final int OUT_OF_RANGE = 0x22;

    /** A DCP stream cannot continue. The value is the sequence from which it can (8 bytes). */
    public static final int ROLLBACK = 0x23;

    public static final int NO_ACCESS = 0x24;
    public static final int UNKNOWN_COMMAND = 0x81;
    public static final int NOT_SUPPORTED = 0x83;

    /** The stored document is damaged, and no identical copy is reachable. */
    public static final int INTERNAL_ERROR = 0x84;
    /** The request had no effect and may be retried. */
    public static final int TEMPORARY_FAILURE = 0x86;

    /** The request had no effect. A client looks up the collection's ID again. */
    public static final int UNKNOWN_COLLECTION = 0x88;

    public static final int UNKNOWN_SCOPE = 0x8c;
    /** The request may or may not have taken effect. */
    public static final int AMBIGUOUS = 0xa3;

    public static final int PATH_NOT_FOUND = 0xc0;
    public static final int PATH_MISMATCH = 0xc1;
    public static final int PATH_INVALID = 0xc2;
    public static final int PATH_TOO_DEEP = 0xc3;
    public static final int BODY_TOO_DEEP = 0xc4;
    public static final int PATH_VALUE_INVALID = 0xc5;
    public static final int BODY_NOT_JSON = 0xc6;
    public static final int NUMBER_TOO_LARGE = 0xc7;
    public static final int DELTA_INVALID = 0xc8;
    public static final int PATH_EXISTS = 0xc9;
    public static final int VALUE_TOO_DEEP = 0xca;

    /** At least one path failed. For a mutation, the value is the path's index (1 byte) and status (2 bytes). */
    public static final int MULTI_PATH_FAILURE = 0xcc;

    /** Like {@link #SUCCESS}, for a lookup in a tombstone. */
    public static final int SUCCESS_DELETED = 0xcd;

    public static final int READ_ONLY_ATTRIBUTE = 0xd2;

    /** Like {@link #MULTI_PATH_FAILURE}, for a lookup in a tombstone. */
    public static final int MULTI_PATH_FAILURE_DELETED = 0xd3;

    /**
     * Replaces {@link #INTERNAL_ERROR}, on which the Java SDK closes its connection, for a client that negotiated
     * {@link KvFeature#EXTENDED_ERRORS}. Couchbase assigns no such status, so only the error map describes it.
     */
    public static final int DATA_LOST = 0x7e84;

    /** The write had no effect, because its fence is not current; see {@link KvOpcode#RENEW_FENCE}. */
    public static final int FENCED = 0x7e85;

    /** A {@link KvOpcode#MIGRATE} had no effect, because the document or tombstone is at least as new. */
    public static final int NOT_NEWER = 0x7e86;

    /** A {@link KvOpcode#MIGRATE} had no effect, because the key is absent and a newer delete of it may have been purged. */
    public static final int BELOW_PURGE_FLOOR = 0x7e87;

    private KvStatus() {}
}
