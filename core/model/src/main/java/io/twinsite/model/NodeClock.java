package io.twinsite.model;

/** A node's two time sources, injected so that the simulator controls both. */
public interface NodeClock {
    long UNKNOWN_BOOT_ID = 0;

    /** Returns nanoseconds since the Unix epoch. The value may step in either direction. */
    long getWallNanos();

    /** Returns non-negative nanoseconds since an arbitrary origin. The value never decreases. */
    long getMonotonicNanos();

    /** Identifies the monotonic clock's origin. Processes with the same known ID have comparable readings. */
    default long getBootId() {
        return UNKNOWN_BOOT_ID;
    }

    /** Returns a monotonic time by which the node's previous process had stopped. */
    default long getProcessStartNanos() {
        return getMonotonicNanos();
    }

    default long getWallMillis() {
        return getWallNanos() / 1_000_000;
    }
}
