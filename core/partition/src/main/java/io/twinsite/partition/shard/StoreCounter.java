package io.twinsite.partition.shard;

/** An event that a shard's leaders count when they evaluate it. The counts restart with the process. */
public enum StoreCounter {
    READS,
    LOCAL_WRITES,
    IMPORTS,
    REPLICATED_WRITES_APPLIED,
    DUPLICATES,
    CONFLICTS_WON,
    CONFLICTS_LOST,
    METADATA_READS,
    SWAP_FAILURES,
    LOCKS_GRANTED,
    LOCKS_EXPIRED,
    DEFERRED_LOCAL_WRITES,
    DEFERRED_REPLICATED_WRITES,
    DOCUMENTS_EXPIRED,
    TOMBSTONES_PURGED,
    /** Replaced bodies removed from a backlog that exceeded its disk budget. */
    BODIES_DISCARDED,
    /** Outbound streams that took a new ID and started a full-state merge. */
    STREAMS_REPLACED,
    /** Remote timestamps beyond the clock skew bound. */
    FUTURE_TIMESTAMPS,
    OVERLOAD_REFUSALS,
    DISK_FULL_REFUSALS
}
