package io.twinsite.partition.state;

import io.twinsite.storage.RecordTable;
import io.twinsite.storage.TableRecord;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Visits one page of a table per call, and returns true once none remains. */
public final class TableWalk implements BooleanSupplier {
    private static final int PAGE_RECORD_COUNT = 256;
    private static final int PAGE_BYTES = 256 << 10;

    private final RecordTable table;
    private final Consumer<TableRecord> visitor;
    private byte[] nextKey = {};

    public TableWalk(RecordTable table, Consumer<TableRecord> visitor) {
        this.table = table;
        this.visitor = visitor;
    }

    @Override
    public boolean getAsBoolean() {
        List<TableRecord> rows = table.scanRecords(nextKey, null, PAGE_RECORD_COUNT, PAGE_BYTES);
        for (TableRecord row : rows) {
            visitor.accept(row);
            nextKey = row.getSuccessorKey();
        }
        return rows.isEmpty();
    }
}
