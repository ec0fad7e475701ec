package io.twinsite.partition.conflict;

import io.twinsite.partition.state.AppliedState;
import io.twinsite.partition.state.HeaderField;
import io.twinsite.partition.state.Table;
import io.twinsite.partition.state.TableWalk;
import io.twinsite.storage.RecordTable;
import io.twinsite.storage.TableRecord;
import java.util.List;

/** Rebuilds the conflict log's indexes and counts after the loss of records. */
public record ConflictReconciler(AppliedState state) {
    /** Resets the counts, and returns the walks that must follow in order. */
    public List<TableWalk> startWalks() {
        state.getHeader().resetCounter(HeaderField.CONFLICT_COUNT);
        state.getHeader().resetCounter(HeaderField.LOCAL_CONFLICT_COUNT);
        state.getHeader().setValue(HeaderField.CONFLICT_ZONES_END, 0);
        return List.of(
                createClearingWalk(Table.CONFLICTS_BY_TIME),
                createClearingWalk(Table.CONFLICTS_BY_SEQUENCE),
                createClearingWalk(Table.CONFLICT_ZONES),
                new TableWalk(getWinnerTable(), this::resetReferenceCount),
                new TableWalk(state.getTable(Table.CONFLICT_COPIES), this::resetReferenceCount),
                new TableWalk(state.getTable(Table.CONFLICTS), this::indexRecordOrDeletePointer),
                new TableWalk(state.getTable(Table.CONFLICT_RECORDS), this::indexRecord),
                new TableWalk(getWinnerTable(), this::deleteIfUnreferenced));
    }

    private TableWalk createClearingWalk(Table table) {
        return new TableWalk(state.getTable(table), row -> state.getTable(table).deleteRecord(row.key()));
    }

    private void indexRecordOrDeletePointer(TableRecord row) {
        if (IndexRow.isPointer(row.value())) {
            state.getTable(Table.CONFLICTS).deleteRecord(row.key());
        } else {
            indexRecord(row);
        }
    }

    private void indexRecord(TableRecord row) {
        var stored = StoredConflict.decode(row.value());
        var conflict = stored.conflict();
        var indexRow = IndexRow.of(ConflictKeys.encodeId(conflict.key(), conflict.loserVersion()), stored);
        addReferences(indexRow);
        state.getTable(Table.CONFLICTS_BY_TIME)
                .putRecord(indexRow.encodeTimeKey(), stored.references().encode());
        state.getHeader().addValue(HeaderField.CONFLICT_COUNT, 1);
        if (conflict.loserVersion().site() == state.getContext().getSite()) {
            state.getHeader().addValue(HeaderField.LOCAL_CONFLICT_COUNT, 1);
        }
    }

    private void addReferences(IndexRow row) {
        ConflictReferences references = row.references();
        var header = state.getHeader();
        if (references.isAppended()) {
            state.getTable(Table.CONFLICTS).putRecord(row.id(), row.encodePointer());
        } else if (references.hasSequence()) {
            state.getTable(Table.CONFLICTS_BY_SEQUENCE)
                    .putRecord(ConflictKeys.encodeSequenceKey(references.sequence()), row.id());
        }
        // The header does not count the records of a partly applied entry, whose sequences must not be issued again.
        header.setValue(
                HeaderField.CONFLICTS_LOST,
                Math.max(header.getValue(HeaderField.CONFLICTS_LOST), references.sequence()));
        byte[] countKey = WinnerRows.encodeCountKey(references.winnerId());
        byte[] countRow = references.hasWinnerId() ? getWinnerTable().getRecord(countKey) : null;
        if (countRow != null) {
            getWinnerTable().putRecord(countKey, WinnerRows.encodeCount(WinnerRows.decodeCount(countRow) + 1));
        }
    }

    private void resetReferenceCount(TableRecord row) {
        if (WinnerRows.isContentKey(row.key()) || WinnerRows.isCountKey(row.key())) {
            getWinnerTable()
                    .putRecord(
                            WinnerRows.encodeCountKey(WinnerRows.decodeWinnerId(row.key())), WinnerRows.encodeCount(0));
        }
    }

    private void deleteIfUnreferenced(TableRecord row) {
        if (WinnerRows.isCountKey(row.key()) && WinnerRows.decodeCount(row.value()) == 0) {
            byte[] contentKey = WinnerRows.encodeContentKey(WinnerRows.decodeWinnerId(row.key()));
            state.getTable(Table.CONFLICT_COPIES).deleteRecord(contentKey);
            getWinnerTable().deleteRecord(contentKey);
            getWinnerTable().deleteRecord(row.key());
        }
    }

    private RecordTable getWinnerTable() {
        return state.getTable(Table.CONFLICT_WINNERS);
    }
}
