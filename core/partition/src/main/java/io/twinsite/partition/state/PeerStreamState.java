package io.twinsite.partition.state;

/** Whether the other site replaced its stream during the current merge. The order is part of the disk format. */
public enum PeerStreamState {
    UNCHANGED,
    /** This side may have lost history too. */
    PEER_REPLACED,
    /** This side is known to be intact. */
    ONLY_PEER_REPLACED
}
