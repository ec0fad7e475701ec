package io.twinsite.scheduler;

import java.util.concurrent.TimeUnit;

/**
 * A class of work with a guaranteed share of each turn. Raft messages and commits have no class: they complete work that
 * some shard's scheduler has already admitted.
 */
public enum WorkClass {
    /** Client requests, and the log replay of a leader, for which they wait. */
    CLIENT(15, 8_000, 64),
    /** The other site's mutations. */
    INBOUND_STREAM(5, 1_000, 1),
    /** Log entries and snapshots for a replica that is behind, and the log replay of a follower. */
    CATCH_UP(20, 300, 1),
    /** Purges, merges and scans. */
    MAINTENANCE(10, 300, 1),
    /** The writes that were queued behind a lock, which have a deadline. */
    LOCK_DRAIN(50, 512, 1);

    final int sharePercent;

    /** The slice of a short turn. It bounds the delay that a backlog of this class adds to each turn. */
    final long minSliceNanos;

    /** The items that a slice holds however slowly the thread runs. */
    final int minItemCount;

    WorkClass(int sharePercent, int minSliceMicros, int minItemCount) {
        this.sharePercent = sharePercent;
        this.minSliceNanos = TimeUnit.MICROSECONDS.toNanos(minSliceMicros);
        this.minItemCount = minItemCount;
    }
}
