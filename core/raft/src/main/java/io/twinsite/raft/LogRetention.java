package io.twinsite.raft;

/** Selects the members whose missing entries a compaction keeps. Safety depends on none of these. */
public enum LogRetention {
    /** Every member that the log can still extend, reachable or not. Followers keep the entries too, as they may lead next. */
    ALL_MEMBERS,
    /** The members whose catch-up or snapshot is making progress. Only the leader keeps their entries. */
    PROGRESSING_MEMBERS,
    /** No member, so a catch-up may have to start again with a snapshot. For a log store that is out of space. */
    NONE
}
