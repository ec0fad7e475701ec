package io.twinsite.partition.shard;

/** The disk space that a partition's replicas have for the copies that a merge adds to their mutation logs. */
public enum MergeSpace {
    AMPLE,
    /** The scan logs only placeholders, which use the reserve. */
    SCARCE,
    NONE
}
