package io.twinsite.model;

/** The limits beyond which a local request is refused. */
public final class Limits {
    public static final int MAX_KEY_BYTES = 250;
    public static final int MAX_BODY_BYTES = 20 << 20;
    public static final int MAX_ATTRIBUTE_BYTES = 64 << 10;
    public static final int MAX_LOCK_MILLIS = 30_000;
    public static final int MAX_DEFERRED_LOCAL_WRITES = 100_000;

    private Limits() {}
}
