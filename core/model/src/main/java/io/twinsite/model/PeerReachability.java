package io.twinsite.model;

/** What a partition's leader currently hears from the other site. */
public enum PeerReachability {
    /** No node of the other site. */
    NONE,
    /** A node of the other site, but no leader that could complete the partition's handshake. */
    SITE,
    /** The partition's leader, or a site whose leader is still being discovered or elected. */
    LEADER
}
