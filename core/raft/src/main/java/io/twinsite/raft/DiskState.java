package io.twinsite.raft;

/** What a replica's disk says about its own completeness. It survives restarts. */
enum DiskState {
    /** The disk is new or has lost its data, and the replica has not finished a recovery since. */
    UNINITIALIZED,
    /** The replica wrote a {@link Bootstrap} entry and knows no later term, so no leader has followed that entry. */
    BOOTSTRAPPING,
    /** The disk holds everything that the replica has acknowledged, unless it is an old copy. */
    INITIALIZED
}
