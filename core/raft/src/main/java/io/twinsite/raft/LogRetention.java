package io.twinsite.raft;

/** Selects the members whose missing entries a compaction keeps. Safety depends on none of these. */
public enum LogRetention {
    /** Every member that the log can still extend, reachable or not. Followers keep the entries too, as they may lead next. */
    ALL_MEMBERS,
    /** The members whose catch-up or snapshot is making progress. Only the leader keeps their entries. */
    PROGRESSING_MEMBERS,
    /** No member. A snapshot in progress then carries its {@link SnapshotEntries}. For a log store that is out of space. */
    NONE
}
