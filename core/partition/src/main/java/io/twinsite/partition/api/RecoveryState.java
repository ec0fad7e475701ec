package io.twinsite.partition.api;

import io.twinsite.model.MalformedDataException;

/** A partition's part in a full-state merge (rule 10), with its stable code in the disk format. */
public enum RecoveryState {
    NONE(0),
    /** The other site went backward or is being rebuilt; this side is complete. */
    ASSISTING(1),
    /** This side went backward. It serves requests, and may return old versions until the merge ends. */
    RECOVERING(2),
    /** This side is becoming a copy of the other, and refuses requests until then. */
    REBUILDING(3);

    private final int code;

    RecoveryState(int code) {
        this.code = code;
    }

    public static RecoveryState fromCode(long code) {
        for (RecoveryState state : values()) {
            if (state.code == code) {
                return state;
            }
        }
        throw new MalformedDataException("unknown recovery state: code=" + code);
    }

    public int getCode() {
        return code;
    }

    /** Returns whether this side is the one that went backward. */
    public boolean hasLostHistory() {
        return this == RECOVERING || this == REBUILDING;
    }
}
