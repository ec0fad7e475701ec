package io.twinsite.partition.conflict;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.ConflictRecord;
import io.twinsite.partition.proposal.LeaderState;
import io.twinsite.partition.state.AppliedState;
import io.twinsite.partition.state.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A conflict record as it is stored. The winner's content in {@code conflict} is empty if it has a row of its own. */
record StoredConflict(ConflictRecord conflict, ConflictReferences references) {
    static StoredConflict decode(byte[] value) {
        var reader = new ByteReader(value);
        return new StoredConflict(ConflictRecord.readFrom(reader), ConflictReferences.readFrom(reader));
    }

    /** Returns the newest record with {@code id}, or null. */
    static @Nullable StoredConflict findRecord(LeaderState state, byte[] id) {
        return findRecord(address -> state.getRecord(address.table(), address.key()), id);
    }

    /** Returns the committed record with {@code id}, or null. */
    static @Nullable StoredConflict findRecord(AppliedState state, byte[] id) {
        return findRecord(address -> state.getTable(address.table()).getRecord(address.key()), id);
    }

    private static @Nullable StoredConflict findRecord(Function<RowAddress, byte @Nullable []> rowReader, byte[] id) {
        byte[] value = rowReader.apply(new RowAddress(Table.CONFLICTS, id));
        if (value != null && IndexRow.isPointer(value)) {
            value = rowReader.apply(IndexRow.decodeIdRow(id, value).getRecordAddress());
        }
        return value == null ? null : decode(value);
    }

    /**
     * Reads the committed records of a prefix of {@code rows}: fewer than all only if they are large or missing. One is
     * missing only while a snapshot import is in progress.
     */
    static List<Optional<StoredConflict>> readRecords(AppliedState state, List<IndexRow> rows) {
        var lookup = new BatchedLookup(state, rows.stream().map(IndexRow::getRecordAddress));
        var records = new ArrayList<Optional<StoredConflict>>();
        for (IndexRow row : rows) {
            RowAddress address = row.getRecordAddress();
            if (!records.isEmpty() && lookup.isExhausted(address)) {
                break;
            }
            records.add(Optional.ofNullable(lookup.getValue(address)).map(StoredConflict::decode));
        }
        return records;
    }

    byte[] encode() {
        var writer = new ByteWriter();
        conflict.writeTo(writer);
        references.writeTo(writer);
        return writer.toByteArray();
    }
}
