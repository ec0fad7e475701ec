package io.twinsite.raft;

import org.jspecify.annotations.Nullable;

/** Saves what only one replica may hold, before a forced recovery or a new history discards it. */
public interface Salvage {
    /** States, before any other call, that the undamaged survivor of a forced recovery holds all of this replica's entries. */
    default void markRetainedBySurvivor() {}

    /** Receives each readable command that the state machine has not applied, before anything is saved. */
    default void previewEntry(byte[] payload) {}

    /** Saves more of the state machine's contents, and returns whether {@link #saveEntry} may be called now. */
    boolean prepareForEntry();

    /** Saves the next command of the log, which the state machine may have applied. Null stands for an unreadable entry. */
    void saveEntry(byte @Nullable [] payload);

    /** Returns whether everything is durable. Repeated after the last entry until it does. */
    boolean tryFinish();
}
