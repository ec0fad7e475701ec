package io.twinsite.partition.conflict;

import io.twinsite.partition.state.AppliedState;
import io.twinsite.partition.state.Table;
import io.twinsite.storage.TableRecord;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Answers lookups from rows that were read together in the same order, with one load per table. */
final class BatchedLookup {
    private final AppliedState state;
    private final Map<Table, Queue<TableRecord>> rowsByTable = new EnumMap<>(Table.class);

    BatchedLookup(AppliedState state, Stream<RowAddress> addresses) {
        this.state = state;
        var keysByTable = new EnumMap<Table, List<byte[]>>(Table.class);
        addresses.forEach(address -> keysByTable
                .computeIfAbsent(address.table(), _ -> new ArrayList<>())
                .add(address.key()));
        keysByTable.forEach((table, keys) -> rowsByTable.put(
                table, new ArrayDeque<>(state.getTable(table).getRecords(keys, ConflictDecoder.MAX_READ_BYTES))));
    }

    /** Returns whether the rows that were read from the table of {@code address} have all been taken. */
    boolean isExhausted(RowAddress address) {
        return getRows(address).isEmpty();
    }

    byte @Nullable [] getValue(RowAddress address) {
        Queue<TableRecord> rows = getRows(address);
        return !rows.isEmpty() && Arrays.equals(rows.element().key(), address.key())
                ? rows.remove().value()
                : state.getTable(address.table()).getRecord(address.key());
    }

    private Queue<TableRecord> getRows(RowAddress address) {
        return Objects.requireNonNull(rowsByTable.get(address.table()));
    }
}
