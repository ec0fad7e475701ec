package io.twinsite.partition.api;

/** What a recovery (rule 10) lets a partition's leader do with requests. */
public enum PartitionMode {
    NORMAL,
    /** The partition may have gone backward. Requests whose answer depends on a document wait for the other site. */
    AWAITING_HANDSHAKE,
    /** The partition lacks writes that the other site holds. Requests whose answer depends on a document are refused. */
    STALE,
    /** The partition started empty, and the other site may hold its documents. All requests are refused. */
    AWAITING_PROOF,
    /** The partition is being copied from the other site. All requests are refused. */
    REBUILDING
}
