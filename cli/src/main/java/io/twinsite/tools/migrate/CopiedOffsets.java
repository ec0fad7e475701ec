package io.twinsite.tools.migrate;

import com.couchbase.client.dcp.highlevel.StreamOffset;
import io.twinsite.tools.migrate.MigrationCheckpoint.Offset;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Tracks up to where each source partition is copied, although copies complete in any order. Thread-safe. */
final class CopiedOffsets {
    /** Exceeds the changes of one partition that a killed run can have copied after its last checkpoint. */
    private static final long UNSAVED_SEQUENCE_MARGIN = 1 << 20;

    private final String sourceBucket;
    private final Map<Integer, PartitionState> partitions = new HashMap<>();
    private final Map<Integer, Long> sequenceBases;
    private long highestTimestamp;
    private long switchTimestamp;

    private static final class PartitionState {
        final Deque<PendingChange> pendingChanges = new ArrayDeque<>();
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
        highestTimestamp = checkpoint.highestTimestamp();
        switchTimestamp = checkpoint.switchTimestamp();
        sequenceBases = new TreeMap<>(checkpoint.sequenceBases());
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
     * Returns the timestamp of a change's copy. Once a safe switch has been reported, applications may write at the target,
     * so later changes are dated just after the source's last activity before it. The sequence keeps them in order, and
     * dates a replay like the original. A rollback reuses sequences, so they then count from the partition's base.
     */
    synchronized long limitTimestamp(long sourceTimestamp, int partition, long sequence) {
        if (switchTimestamp != MigrationCheckpoint.NO_SWITCH) {
            return Math.min(sourceTimestamp, switchTimestamp + sequenceBases.getOrDefault(partition, 0L) + sequence);
        }
        highestTimestamp = Math.max(highestTimestamp, sourceTimestamp);
        return sourceTimestamp;
    }

    /** Returns the first safe switch's timestamp. The source has taken no write since {@code quietTimestamp}. */
    synchronized long recordSafeSwitch(long quietTimestamp) {
        if (switchTimestamp == MigrationCheckpoint.NO_SWITCH) {
            switchTimestamp = Math.max(highestTimestamp, quietTimestamp);
        }
        return switchTimestamp;
    }

    /** Forgets the partition's offset and its pending changes. */
    synchronized void recordRollback(int partition) {
        PartitionState state = getState(partition);
        StreamOffset lastOffset =
                state.pendingChanges.isEmpty() ? state.copiedOffset : state.pendingChanges.getLast().offset;
        sequenceBases.merge(partition, lastOffset.getSeqno() + UNSAVED_SEQUENCE_MARGIN, Long::sum);
        partitions.remove(partition);
    }

    synchronized List<Integer> getRolledBackPartitions() {
        return List.copyOf(sequenceBases.keySet());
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
                new TreeMap<>(sequenceBases),
                List.of(),
                highestTimestamp,
                switchTimestamp);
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
