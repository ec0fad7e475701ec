package io.twinsite.model;

/** How a site's nodes are combined into the replica sets of its partitions (journal/replica-layout.md). */
public enum ReplicaLayout {
    /** Each node has as few peers as an even load allows: two, if the node count is a multiple of three. */
    DISJOINT,
    /** Each node has about six peers, which share its leaderships when it fails. */
    OVERLAPPING
}
