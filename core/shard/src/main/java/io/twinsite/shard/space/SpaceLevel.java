package io.twinsite.shard.space;

/** How much of its disk's reserve a node has used. The levels are in ascending severity; peers receive the ordinal. */
public enum SpaceLevel {
    AVAILABLE,
    /** The node leads only if no other can, and does not count toward the quorum that puts need. */
    FULL,
    /** In addition, the node stores entries only if a quorum needs it, or if catching up will free space. */
    CRITICAL,
    /** In addition, the node does not catch up, and does not count toward the quorum that deletes need. */
    EXHAUSTED;

    public boolean isAtLeast(SpaceLevel other) {
        return compareTo(other) >= 0;
    }
}
