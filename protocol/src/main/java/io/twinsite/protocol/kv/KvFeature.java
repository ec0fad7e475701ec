package io.twinsite.protocol.kv;

/** The features that a client can negotiate with {@link KvOpcode#HELLO}. */
public final class KvFeature {
    /**
     * The extras of a successful write start with a token: 8 zero bytes, then the write's timestamp in place of a sequence
     * number. The token of a request that names only local attributes is zero.
     */
    public static final int MUTATION_TOKENS = 0x04;

    public static final int ATTRIBUTES = 0x06;
    public static final int EXTENDED_ERRORS = 0x07;
    public static final int SELECT_BUCKET = 0x08;
    public static final int JSON = 0x0b;
    public static final int DUPLEX = 0x0c;

    /** The server pushes the whole {@link ClusterMap} when it changes. */
    public static final int CONFIG_PUSH = 0x0d;

    public static final int UNORDERED_EXECUTION = 0x0e;
    public static final int FRAMED_REQUESTS = 0x10;
    public static final int SYNCHRONOUS_REPLICATION = 0x11;

    /** Each document's key starts with the ID of its collection, in unsigned LEB128. The default collection's is 0. */
    public static final int COLLECTIONS = 0x12;

    /** A write may have a framing item that keeps the expiry time. */
    public static final int PRESERVE_EXPIRY = 0x14;

    /** Without it, the Java SDK refuses to send a virtual attribute that it does not know. */
    public static final int VIRTUAL_ATTRIBUTES = 0x15;

    /** A request for the {@link ClusterMap} may name the client's epoch and revision, and gets no value if those are current. */
    public static final int KNOWN_REVISION = 0x1d;

    /** The server pushes only the revision of the {@link ClusterMap} when it changes. */
    public static final int REVISION_PUSH = 0x1f;

    /**
     * A Twinsite extension. The document's vector (east, then west, 8 bytes each) follows the extras of a successful
     * write, get or lock, and of the {@link KvStatus#NOT_FOUND} of a get that found a tombstone.
     */
    public static final int VERSION_VECTORS = 0x7f01;

    /** A Twinsite extension. A document command may have the framing item {@link KvFrame#TIMING_ITEM}. */
    public static final int SERVER_TIMES = 0x7f02;

    private KvFeature() {}
}
