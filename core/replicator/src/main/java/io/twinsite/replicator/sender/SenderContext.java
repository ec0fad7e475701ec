package io.twinsite.replicator.sender;

import io.twinsite.model.Site;

/** The accounting that all of a shard's outbound sessions share. */
final class SenderContext {
    /** Bounds the fragment buffers here and the uncommitted state that this shard causes at the targets. */
    private static final long MAX_RESERVED_BYTES = 64 << 20;

    final Site localSite;
    final DrainMonitor drainMonitor;
    long reservedBytes;

    /** Measures the streams' work in log entries. Unlike {@link #sentCount}, it also advances within a range. */
    long progressCount;

    long sentCount;
    long elidedCount;

    SenderContext(Site localSite, DrainMonitor drainMonitor) {
        this.localSite = localSite;
        this.drainMonitor = drainMonitor;
    }

    boolean hasCapacity() {
        return reservedBytes < MAX_RESERVED_BYTES;
    }
}
