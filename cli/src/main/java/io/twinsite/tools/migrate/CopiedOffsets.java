package io.twinsite.tools.migrate;

import com.couchbase.client.dcp.highlevel.StreamOffset;
import io.twinsite.tools.migrate.MigrationCheckpoint.Offset;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Tracks up to where each source partition is copied, although copies complete in any order. Thread-safe. */
final class CopiedOffsets {
    /** Couchbase's revisions are 48-bit counters. Twinsite's are the timestamps of its versions. */
    private static final long MIN_TIMESTAMP_REVISION = 1L << 48;

    /** A CAS that exceeds its revision by less has counted upward from a timestamp, and does not come from the clock. */
    private static final long MAX_CAS_INCREMENT = 1 << 16;

    private final String sourceBucket;
    private final Map<Integer, PartitionState> partitions = new HashMap<>();
    private final Set<Integer> rolledBackPartitions;
    private long lastWriteCas;
    private boolean wasSafe;

    private static final class PartitionState {
        final Queue<PendingChange> pendingChanges = new ArrayDeque<>();
        StreamOffset copiedOffset = StreamOffset.ZERO;
    }

    private static final class PendingChange {
        final StreamOffset offset;
        boolean isCopied;

        PendingChange(StreamOffset offset) {
            this.offset = offset;
        }
    }

    CopiedOffsets(MigrationCheckpoint checkpoint) {
        sourceBucket = checkpoint.sourceBucket();
        lastWriteCas = checkpoint.lastWriteCas();
        wasSafe = checkpoint.wasSafe();
        rolledBackPartitions = new TreeSet<>(checkpoint.rolledBackPartitions());
        checkpoint.offsets().forEach((partition, offset) -> getState(partition).copiedOffset = offset.toStreamOffset());
    }

    /** Registers the partition's next change, and returns the action that marks it as copied. */
    synchronized Runnable addChange(int partition, StreamOffset offset) {
        PartitionState state = getState(partition);
        var change = new PendingChange(offset);
        state.pendingChanges.add(change);
        return () -> markCopied(state, change);
    }

    /**
     * Returns the timestamp of a change's copy. An import or an expiration has a new CAS although no application wrote,
     * and must not beat a write at the target. Couchbase does not tell which version expired, so from the switch on its
     * expiration is dated just after the source's last write.
     */
    synchronized long selectTimestamp(long cas, long revision, boolean isExpiration) {
        if (revision >= MIN_TIMESTAMP_REVISION) {
            // The winner of a tie and the next write can share a revision, but not a CAS.
            if (cas - revision < MAX_CAS_INCREMENT) {
                return cas;
            }
            return isExpiration ? revision + 1 : revision;
        }
        if (isExpiration) {
            return wasSafe ? Math.min(cas, lastWriteCas + 1) : cas;
        }
        lastWriteCas = Math.max(lastWriteCas, cas);
        return cas;
    }

    synchronized void recordSafeSwitch() {
        wasSafe = true;
    }

    /** Forgets the partition's offset and its pending changes. */
    synchronized void recordRollback(int partition) {
        partitions.remove(partition);
        rolledBackPartitions.add(partition);
    }

    synchronized StreamOffset getOffset(int partition) {
        return getState(partition).copiedOffset;
    }

    /** Returns the number of sequences that are not copied, up to each partition's {@code endSequences} entry. */
    synchronized long countRemaining(Map<Integer, Long> endSequences) {
        return endSequences.entrySet().stream()
                .mapToLong(end ->
                        Math.max(0, end.getValue() - getOffset(end.getKey()).getSeqno()))
                .sum();
    }

    synchronized MigrationCheckpoint createCheckpoint() {
        var offsets = new TreeMap<Integer, Offset>();
        partitions.forEach((partition, state) -> offsets.put(partition, Offset.fromStreamOffset(state.copiedOffset)));
        return new MigrationCheckpoint(
                MigrationCheckpoint.FORMAT_VERSION,
                sourceBucket,
                offsets,
                List.copyOf(rolledBackPartitions),
                List.of(),
                lastWriteCas,
                wasSafe);
    }

    private synchronized void markCopied(PartitionState state, PendingChange change) {
        change.isCopied = true;
        while (!state.pendingChanges.isEmpty() && state.pendingChanges.element().isCopied) {
            state.copiedOffset = state.pendingChanges.remove().offset;
        }
    }

    private PartitionState getState(int partition) {
        return partitions.computeIfAbsent(partition, _ -> new PartitionState());
    }
}
