package io.twinsite.partition.api;

/**
 * One replica's committed totals. They are replicated state, so they survive restart and failover.
 *
 * @param conflictCount the records now in the conflict log
 * @param conflictsLost the records ever written, purged ones included
 * @param conflictsWon the replicated writes that replaced a concurrent version here
 * @param deferredCount the entries in all queues
 * @param lastSequence the last mutation in the outbound stream
 * @param trimmedSequence the last outbound mutation that was acknowledged and discarded
 * @param checkpoint the last inbound mutation that was resolved or deferred
 * @param missingBodyCount the elided writes whose bodies this side still needs or may need (rule 9)
 */
public record PartitionStatus(
        long documentCount,
        long tombstoneCount,
        long conflictCount,
        long conflictsLost,
        long conflictsWon,
        long lockCount,
        long deferredCount,
        long lastSequence,
        long trimmedSequence,
        long checkpoint,
        long changeSequence,
        long missingBodyCount,
        RecoveryState recoveryState) {

    /** Returns a copy in which {@code expiredCount} of the documents count as tombstones. */
    public PartitionStatus withExpiredCount(long expiredCount) {
        return new PartitionStatus(
                documentCount - expiredCount,
                tombstoneCount + expiredCount,
                conflictCount,
                conflictsLost,
                conflictsWon,
                lockCount,
                deferredCount,
                lastSequence,
                trimmedSequence,
                checkpoint,
                changeSequence,
                missingBodyCount,
                recoveryState);
    }
}
