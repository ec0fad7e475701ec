package io.twinsite.partition.api;

/** Declares that {@code recordCount} conflict records detected in {@code [sinceMillis, untilMillis)} were purged. */
public record PurgedRange(long sinceMillis, long untilMillis, long recordCount) {}
