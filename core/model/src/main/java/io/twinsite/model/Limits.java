package io.twinsite.model;

/** The limits beyond which a local request is refused. */
public final class Limits {
    public static final int MAX_KEY_BYTES = 250;
    public static final int MAX_BODY_BYTES = 20 << 20;
    public static final int MAX_ATTRIBUTE_BYTES = 64 << 10;
    public static final int MAX_LOCK_MILLIS = 30_000;
    public static final int MAX_DEFERRED_LOCAL_WRITES = 100_000;

    /** Lock tokens start here. A CAS would need 2^57 writes after {@link HybridClock}'s latest time to reach them. */
    public static final long MIN_LOCK_TOKEN = 0x7F00_0000_0000_0000L;

    private Limits() {}
}
