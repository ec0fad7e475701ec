package io.twinsite.partition.api;

/** A document's lock and queue. */
public record LockStatus(
        boolean locked,
        long remainingMillis,
        long queuedLocalWrites,
        long queuedReplicatedWrites,
        boolean lockQueued) {}
