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
        return List.of(
                new TableWalk(state.getTable(Table.CONFLICTS_BY_TIME), this::deleteIfDangling),
                new TableWalk(
                        state.getTable(Table.CONFLICTS_BY_SEQUENCE),
                        row -> state.getTable(Table.CONFLICTS_BY_SEQUENCE).deleteRecord(row.key())),
                new TableWalk(getWinnerTable(), this::resetReferenceCount),
                new TableWalk(state.getTable(Table.CONFLICTS), this::indexRecord),
                new TableWalk(getWinnerTable(), this::deleteIfUnreferenced));
    }

    private void deleteIfDangling(TableRecord row) {
        if (state.getTable(Table.CONFLICTS).getRecord(ConflictKeys.extractId(row.key())) == null) {
            state.getTable(Table.CONFLICTS_BY_TIME).deleteRecord(row.key());
        }
    }

    private void indexRecord(TableRecord row) {
        var stored = StoredConflict.decode(row.value());
        var conflict = stored.conflict();
        addReferences(row.key(), stored.references());
        state.getTable(Table.CONFLICTS_BY_TIME)
                .putRecord(
                        ConflictKeys.encodeTimeKey(conflict.detectedMillis(), row.key()),
                        stored.references().encode());
        state.getHeader().addValue(HeaderField.CONFLICT_COUNT, 1);
        if (conflict.loserVersion().site() == state.getContext().getSite()) {
            state.getHeader().addValue(HeaderField.LOCAL_CONFLICT_COUNT, 1);
        }
    }

    private void addReferences(byte[] id, ConflictReferences references) {
        if (references.hasSequence()) {
            state.getTable(Table.CONFLICTS_BY_SEQUENCE)
                    .putRecord(ConflictKeys.encodeSequenceKey(references.sequence()), id);
            // The header does not count the records of a partly applied entry, whose sequences must not be issued
            // again.
            var header = state.getHeader();
            header.setValue(
                    HeaderField.CONFLICTS_LOST,
                    Math.max(header.getValue(HeaderField.CONFLICTS_LOST), references.sequence()));
        }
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
            getWinnerTable().deleteRecord(WinnerRows.encodeContentKey(WinnerRows.decodeWinnerId(row.key())));
            getWinnerTable().deleteRecord(row.key());
        }
    }

    private RecordTable getWinnerTable() {
        return state.getTable(Table.CONFLICT_WINNERS);
    }
}
