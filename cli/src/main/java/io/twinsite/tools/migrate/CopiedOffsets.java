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
    private final String sourceBucket;
    private final Map<Integer, PartitionState> partitions = new HashMap<>();
    private final Set<Integer> rolledBackPartitions;
    private long lastWriteCas;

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
     * Returns the timestamp of the copy of a change with {@code cas}. Couchbase gives an expiration a new CAS, although no
     * application wrote. It is dated just after the source's last write, so it removes a copy but no write after the switch.
     */
    synchronized long selectTimestamp(long cas, boolean isExpiration) {
        if (isExpiration) {
            return Math.min(cas, lastWriteCas + 1);
        }
        lastWriteCas = Math.max(lastWriteCas, cas);
        return cas;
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
                lastWriteCas);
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
