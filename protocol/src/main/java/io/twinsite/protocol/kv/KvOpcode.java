package io.twinsite.protocol.kv;

/** The commands that the KV port recognizes. */
public final class KvOpcode {
    /** Response extras: flags (4 bytes). */
    public static final int GET = 0x00;

    /** Request extras, as for {@link #INSERT} and {@link #REPLACE}: flags (4 bytes), expiry (4 bytes: 0, a duration of up to 30 days in seconds, or epoch seconds). */
    public static final int UPSERT = 0x01;

    public static final int INSERT = 0x02;
    public static final int REPLACE = 0x03;
    public static final int REMOVE = 0x04;

    /**
     * Request extras, as for {@link #DECREMENT}: delta (8 bytes), initial value (8), expiry of a new document (4; all ones if the
     * document must exist). The response's value is the new number (8 bytes).
     */
    public static final int INCREMENT = 0x05;

    public static final int DECREMENT = 0x06;
    public static final int NOOP = 0x0a;

    /** Request extras: expiry (4 bytes). */
    public static final int TOUCH = 0x1c;

    /** The request is that of {@link #TOUCH}, and the response that of {@link #GET}. */
    public static final int GET_AND_TOUCH = 0x1d;

    /** The values of the request and the response are lists of 2-byte {@link KvFeature} codes. */
    public static final int HELLO = 0x1f;

    public static final int SASL_LIST_MECHANISMS = 0x20;

    /** The key is the mechanism's name, as for {@link #SASL_STEP}. */
    public static final int SASL_AUTH = 0x21;

    public static final int SASL_STEP = 0x22;

    /** The key is the bucket's name. */
    public static final int SELECT_BUCKET = 0x89;

    /** Request extras: seconds (4 bytes). The response is that of {@link #GET}, with the lock token as its CAS. */
    public static final int GET_AND_LOCK = 0x94;

    public static final int UNLOCK = 0x95;

    /** The SDKs' {@code exists}. Response extras: deleted (4), flags (4), expiry (4), sequence (8), datatype (1). */
    public static final int GET_METADATA = 0xa0;

    public static final int GET_CLUSTER_CONFIG = 0xb5;

    /** The value is a list of {@link PathSpec}s, and the response's value a list of {@link PathResult}s. */
    public static final int LOOKUP_IN = 0xd0;

    /** The value is a list of {@link PathSpec}s. The response has an index (1 byte) and a result for each counter. */
    public static final int MUTATE_IN = 0xd1;

    /** The response's value lists the scopes and collections in JSON. */
    public static final int GET_COLLECTION_MANIFEST = 0xba;
    /** The value is {@code SCOPE.COLLECTION}. Response extras: the manifest's revision (8 bytes), the ID (4 bytes). */
    public static final int GET_COLLECTION_ID = 0xbb;
    /**
     * Twinsite's own. The key is any of the partition, the request's CAS is the fence to revoke or 0, and the response's CAS
     * is the current fence. A write names a fence in the framing item {@link KvFrame#FENCE_ITEM}.
     */
    public static final int RENEW_FENCE = 0xef;

    /**
     * Twinsite's own: a write that keeps its source's timestamp (rule 13). Request extras: that timestamp (8 bytes), and 1 to
     * override the purge floor or else 0 (1 byte). The value is empty for a delete, and otherwise that of {@code PUT /v1/content}.
     */
    public static final int MIGRATE = 0xee;

    /** The response's value is the Couchbase Server version whose protocol the port follows. */
    public static final int VERSION = 0x0b;

    public static final int GET_ERROR_MAP = 0xfe;

    /** The opcode of a {@link KvMagic#SERVER_PUSH}. Extras: epoch (8 bytes), revision (8 bytes). */
    public static final int CLUSTER_CONFIG_CHANGED = 0x01;

    /**
     * Twinsite's own {@link KvMagic#SERVER_PUSH}, which precedes the response with its opaque. Extras: the nanoseconds of the
     * node's monotonic clock at which it read the request (8 bytes), and at which it had the result (8 bytes).
     */
    public static final int SERVER_TIMES = 0xed;

    private KvOpcode() {}
}
