package io.twinsite.scheduler;

/** A resource of a shard that can be exhausted. None depends on the link or on the other site (P5). */
public enum PressureSource {
    /** The shard's thread. HIGH while requests are refused for their expected delay. */
    THREAD,
    /** The memory for entries that have not committed. */
    UNCOMMITTED,
    /** The memory for batches that the write-ahead log has not synced. */
    UNSYNCED,
    /** The memory for applied changes that the engine has not flushed. */
    UNFLUSHED,
    /** The log files that the cleaner should already have reclaimed. */
    CLEANER
}
