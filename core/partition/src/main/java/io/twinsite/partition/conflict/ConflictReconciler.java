package io.twinsite.partition.conflict;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ConflictRecord;
import io.twinsite.partition.state.AppliedState;
import io.twinsite.partition.state.HeaderField;
import io.twinsite.partition.state.Table;
import io.twinsite.partition.state.TableWalk;
import io.twinsite.storage.TableRecord;
import java.util.List;

/** Rebuilds the conflict log's time index and counts after the loss of records. */
public record ConflictReconciler(AppliedState state) {
    /** Resets the counts, and returns the walks that must follow in order. */
    public List<TableWalk> startWalks() {
        state.getHeader().setValue(HeaderField.CONFLICT_COUNT, 0);
        state.getHeader().setValue(HeaderField.LOCAL_CONFLICT_COUNT, 0);
        return List.of(
                new TableWalk(state.getTable(Table.CONFLICTS_BY_TIME), this::deleteIfDangling),
                new TableWalk(state.getTable(Table.CONFLICTS), this::indexRecord));
    }

    private void deleteIfDangling(TableRecord row) {
        if (state.getTable(Table.CONFLICTS).getRecord(ConflictKeys.extractId(row.key())) == null) {
            state.getTable(Table.CONFLICTS_BY_TIME).deleteRecord(row.key());
        }
    }

    private void indexRecord(TableRecord row) {
        var conflict = ConflictRecord.readFrom(new ByteReader(row.value()));
        state.getTable(Table.CONFLICTS_BY_TIME)
                .putRecord(ConflictKeys.encodeTimeKey(conflict.detectedMillis(), row.key()), new byte[0]);
        state.getHeader().addValue(HeaderField.CONFLICT_COUNT, 1);
        if (conflict.loserVersion().site() == state.getContext().getSite()) {
            state.getHeader().addValue(HeaderField.LOCAL_CONFLICT_COUNT, 1);
        }
    }
}
