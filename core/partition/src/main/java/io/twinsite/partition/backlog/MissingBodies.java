package io.twinsite.partition.backlog;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.Content;
import io.twinsite.model.Key;
import io.twinsite.model.Mutation;
import io.twinsite.model.Version;
import io.twinsite.partition.conflict.ConflictBodies;
import io.twinsite.partition.conflict.ConflictKeys;
import io.twinsite.partition.conflict.ConflictWriter;
import io.twinsite.partition.proposal.LeaderState;
import io.twinsite.partition.state.AppliedState;
import io.twinsite.partition.state.HeaderField;
import io.twinsite.partition.state.Table;
import io.twinsite.storage.PendingLoads;
import io.twinsite.storage.TableRecord;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Tracks the elided writes whose bodies the source must keep: those that lost, and those that await their verdict. */
public final class MissingBodies {
    private static final long NOT_SCANNED = -1;

    private final LeaderState state;
    private final AppliedState committed;
    private final ConflictWriter conflicts;
    private final PendingLoads loads = new PendingLoads();
    /** No committed row is at or below this sequence. Scans start here, past the engine's deleted rows. */
    private long releasedSequence;

    /** The applied index at which {@link #releasedSequence} was computed. */
    private long scannedIndex = NOT_SCANNED;

    private record Row(Key key, Version version, boolean lost) {
        static Row decode(byte[] value) {
            var reader = new ByteReader(value);
            return new Row(Key.readFrom(reader), Version.readFrom(reader), reader.readBoolean());
        }

        byte[] encode() {
            var writer = new ByteWriter();
            key.writeTo(writer);
            version.writeTo(writer);
            writer.writeBoolean(lost);
            return writer.toByteArray();
        }

        // A source that went backward reuses sequences, so a sequence alone does not identify a write.
        boolean matchesWrite(Mutation write) {
            return key.equals(write.key()) && version.equals(write.version());
        }
    }

    public MissingBodies(LeaderState state, ConflictWriter conflicts) {
        this.state = state;
        this.committed = state.getCommitted();
        this.conflicts = conflicts;
    }

    /** Keeps the body of {@code write} at the source until its deferred verdict. */
    public void addDeferredWrite(Mutation write) {
        putRow(write, false);
    }

    /** Keeps the body of {@code write} at the source until {@link #storeBody} completes its conflict record. */
    public void addLoser(Mutation write) {
        putRow(write, true);
    }

    /** Returns whether the source is still asked to keep the body of the deferred {@code write}. */
    public boolean isBodyRetained(Mutation write) {
        Row row = findRow(write.sequence());
        return row != null && row.matchesWrite(write);
    }

    /** Releases the body of a write that has its verdict, unless it lost. */
    public void removeDeferredWrite(Mutation write) {
        Row row = findRow(write.sequence());
        if (row != null && !row.lost() && row.matchesWrite(write)) {
            deleteRow(write.sequence());
        }
    }

    /** Completes the conflict record of the write at {@code sequence}, as discarded unless {@code original} is that write. */
    public void storeBody(long sequence, @Nullable Mutation original) {
        Row row = findRow(sequence);
        if (row != null && row.lost()) {
            Content content = original != null && original.kind() == Mutation.Kind.PUT && row.matchesWrite(original)
                    ? original.content()
                    : null;
            conflicts.completeRecord(row.key(), row.version(), content);
            deleteRow(sequence);
        }
    }

    /** Returns the highest sequence, at most the committed checkpoint, up to which no body is needed. */
    public long getReleasedSequence() {
        long appliedIndex = committed.getStorage().getAppliedIndex();
        if (appliedIndex == scannedIndex) {
            return releasedSequence;
        }
        List<TableRecord> rows = hasCommittedRows() ? tryRead(() -> scanRows(releasedSequence, 1)) : List.of();
        if (rows == null) {
            return releasedSequence;
        }
        scannedIndex = appliedIndex;
        long checkpoint = committed.getHeader().getValue(HeaderField.CHECKPOINT);

        releasedSequence = rows.isEmpty() ? checkpoint : Math.min(checkpoint, decodeSequence(rows.getFirst()) - 1);
        return releasedSequence;
    }

    public boolean hasCommittedRows() {
        return committed.getHeader().getValue(HeaderField.MISSING_BODY_COUNT) > 0;
    }

    /**
     * Returns the losers among the next {@code maxCount} committed rows after {@code afterSequence}, or null while those
     * rows or the records that {@link #storeBody} will complete are being loaded.
     */
    public @Nullable List<Long> listSequences(long afterSequence, int maxCount) {
        return tryRead(() -> {
            var sequences = new ArrayList<Long>();
            var conflictIds = new ArrayList<byte[]>();
            for (TableRecord record : scanRows(Math.max(afterSequence, releasedSequence), maxCount)) {
                Row row = Row.decode(record.value());
                if (row.lost()) {
                    sequences.add(decodeSequence(record));
                    conflictIds.add(ConflictKeys.encodeId(row.key(), row.version()));
                }
            }
            ConflictBodies.loadRecords(committed, conflictIds);
            return sequences;
        });
    }

    /** Restarts scans from the first row. A handshake may have lowered the checkpoint. */
    public void resetScanPosition() {
        releasedSequence = 0;
        scannedIndex = NOT_SCANNED;
    }

    private <T> @Nullable T tryRead(Supplier<T> read) {
        return loads.tryRead(state.getContext().getStorage(), read);
    }

    private List<TableRecord> scanRows(long afterSequence, int maxCount) {
        if (!hasCommittedRows()) {
            return List.of();
        }
        return committed
                .getTable(Table.MISSING_BODIES)
                .scanRecords(encodeSequence(afterSequence + 1), null, maxCount, Integer.MAX_VALUE);
    }

    private void putRow(Mutation write, boolean lost) {
        Row previous = findRow(write.sequence());
        if (previous == null) {
            state.addValue(HeaderField.MISSING_BODY_COUNT, 1);
        } else if (previous.lost()) {
            conflicts.completeRecord(previous.key(), previous.version(), null);
        }
        state.putRecord(
                Table.MISSING_BODIES,
                encodeSequence(write.sequence()),
                new Row(write.key(), write.version(), lost).encode());
    }

    private @Nullable Row findRow(long sequence) {
        byte[] value = state.getRecord(Table.MISSING_BODIES, encodeSequence(sequence));
        return value == null ? null : Row.decode(value);
    }

    private void deleteRow(long sequence) {
        state.deleteRecord(Table.MISSING_BODIES, encodeSequence(sequence));
        state.addValue(HeaderField.MISSING_BODY_COUNT, -1);
    }

    private static byte[] encodeSequence(long sequence) {
        return ByteBuffer.allocate(Long.BYTES).putLong(sequence).array();
    }

    private static long decodeSequence(TableRecord row) {
        return new ByteReader(row.key()).readLong();
    }
}
