package io.twinsite.partition.conflict;

import io.twinsite.storage.RecordTable;
import io.twinsite.storage.TableRecord;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Answers lookups from rows that were read together in the same order, and otherwise from their table. */
final class BatchedLookup {
    private final RecordTable table;
    private final Queue<TableRecord> rows;

    BatchedLookup(RecordTable table, List<TableRecord> rows) {
        this.table = table;
        this.rows = new ArrayDeque<>(rows);
    }

    boolean isExhausted() {
        return rows.isEmpty();
    }

    byte @Nullable [] getValue(byte[] key) {
        return !rows.isEmpty() && Arrays.equals(rows.element().key(), key)
                ? rows.remove().value()
                : table.getRecord(key);
    }
}
