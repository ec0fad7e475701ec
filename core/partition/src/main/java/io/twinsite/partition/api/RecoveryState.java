package io.twinsite.partition.api;

/** A partition's part in a full-state merge (rule 10). The order is part of the disk format. */
public enum RecoveryState {
    NONE,
    /** The other site went backward or is being rebuilt; this side is complete. */
    ASSISTING,
    /** This side went backward. It serves requests, and may return old versions until the merge ends. */
    RECOVERING,
    /** This side is becoming a copy of the other, and refuses requests until then. */
    REBUILDING;

    /** Returns whether this side is the one that went backward. */
    public boolean hasLostHistory() {
        return this == RECOVERING || this == REBUILDING;
    }
}
