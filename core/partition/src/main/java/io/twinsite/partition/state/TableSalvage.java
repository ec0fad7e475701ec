package io.twinsite.partition.state;

import io.twinsite.storage.CorruptionException;
import io.twinsite.storage.KeyRange;
import io.twinsite.storage.PendingLoads;
import io.twinsite.storage.TableRecord;
import io.twinsite.storage.keyvalue.KeySpace;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads a table as it would be after a replica's unapplied entries, without waiting for the disk. */
public final class TableSalvage {
    private static final int PAGE_ROW_COUNT = 256;
    private static final int PAGE_BYTES = 64 << 10;

    /** Ends the scan of a table whose consecutive read failures no lost range explains. */
    private static final int MAX_FAILED_SCAN_COUNT = 4;

    private final AppliedState state;
    private final Table table;
    private final NavigableMap<byte[], Effect.SetRecord> unappliedRows = new TreeMap<>(Arrays::compareUnsigned);
    private final List<Effect.DeleteRange> unappliedDeletions = new ArrayList<>();
    private byte[] nextKey = {};
    private int maxRowCount = PAGE_ROW_COUNT;
    private List<KeyRange> lostRanges = List.of();
    private boolean isLocatingDamage;
    private int failedScanCount;
    private boolean areStoredRowsRead;
    private boolean isComplete;
    private long unreadableCount;

    public TableSalvage(AppliedState state, Table table) {
        this.state = state;
        this.table = table;
    }

    public void applyEffect(Effect effect) {
        if (effect instanceof Effect.SetRecord row && row.tableId() == table.getId()) {
            unappliedRows.put(row.key(), row);
        } else if (effect instanceof Effect.DeleteRange range && range.tableId() == table.getId()) {
            unappliedRows.subMap(range.fromKey(), range.toKey()).clear();
            unappliedDeletions.add(range);
        }
    }

    public byte @Nullable [] findUnappliedValue(byte[] key) {
        var row = unappliedRows.get(key);
        return row == null ? null : row.value();
    }

    public boolean isComplete() {
        return isComplete;
    }

    public long getUnreadableCount() {
        return unreadableCount;
    }

    /** Returns the next items, if any are loaded. {@code decoder} returns one for each row of a non-empty prefix. */
    public <T> List<T> readItems(PendingLoads loads, Function<List<TableRecord>, List<T>> decoder) {
        var items = loads.tryRead(state.getContext().getStorage(), () -> {
            List<TableRecord> rows = areStoredRowsRead ? readUnappliedRows() : readStoredRows();
            return rows.isEmpty() ? List.<T>of() : decodeRows(rows, decoder);
        });
        return items == null ? List.of() : items;
    }

    private <T> List<T> decodeRows(List<TableRecord> rows, Function<List<TableRecord>, List<T>> decoder) {
        try {
            List<T> items = decoder.apply(rows);
            nextKey = rows.get(items.size() - 1).getSuccessorKey();
            return items;
        } catch (CorruptionException _) {
            if (rows.size() == 1) {
                nextKey = rows.getFirst().getSuccessorKey();
                unreadableCount++;
            }
            maxRowCount = rows.size() == 1 ? PAGE_ROW_COUNT : 1;
            return List.of();
        }
    }

    private List<TableRecord> readStoredRows() {
        if (isLocatingDamage && !tryLocateDamage()) {
            return List.of();
        }
        KeyRange lostRange = findNextLostRange();
        byte[] toKey = lostRange == null ? null : KeySpace.getSuffix(lostRange.fromKey());
        List<TableRecord> page;
        try {
            page = state.getTable(table).scanRecords(nextKey, toKey, maxRowCount, PAGE_BYTES);
        } catch (CorruptionException _) {
            isLocatingDamage = true;
            return List.of();
        }
        failedScanCount = 0;
        if (page.isEmpty()) {
            skipLostRange(lostRange);
            return List.of();
        }
        var rows = new ArrayList<>(page);
        rows.removeIf(row -> unappliedRows.containsKey(row.key())
                || unappliedDeletions.stream().anyMatch(range -> range.containsRecord(table.getId(), row.key())));
        if (rows.isEmpty()) {
            nextKey = page.getLast().getSuccessorKey();
        }
        return rows;
    }

    /** Returns whether a scan may follow. The store's search for damage also repairs what parity covers. */
    private boolean tryLocateDamage() {
        List<KeyRange> ranges = state.getStorage().getRangeRepair().findLostTableRanges(table.getId());
        if (ranges == null) {
            return false;
        }
        lostRanges = ranges;
        isLocatingDamage = false;
        if (++failedScanCount > MAX_FAILED_SCAN_COUNT) {
            unreadableCount++;
            skipLostRange(null);
        }
        return !areStoredRowsRead;
    }

    private @Nullable KeyRange findNextLostRange() {
        byte[] storeKey = new KeySpace(state.getPartition(), table.getId()).createKey(nextKey);
        return lostRanges.stream()
                .filter(range -> Arrays.compareUnsigned(range.toKey(), storeKey) > 0)
                .findFirst()
                .orElse(null);
    }

    /** Continues after {@code range}, or with the unapplied rows if it is null or ends with the table. */
    private void skipLostRange(@Nullable KeyRange range) {
        if (range != null) {
            unreadableCount++;
        }
        boolean hasLaterKeys = range != null && KeySpace.getSpaceId(range.toKey()) == table.getId();
        areStoredRowsRead = !hasLaterKeys;
        nextKey = range != null && hasLaterKeys ? KeySpace.getSuffix(range.toKey()) : new byte[0];
    }

    private List<TableRecord> readUnappliedRows() {
        var rows = new ArrayList<TableRecord>();
        long sizeBytes = 0;
        for (Effect.SetRecord row : unappliedRows.tailMap(nextKey).values()) {
            if (rows.size() == maxRowCount || sizeBytes >= PAGE_BYTES) {
                break;
            }
            if (row.value() != null) {
                rows.add(new TableRecord(row.key(), row.value()));
                sizeBytes += row.value().length;
            }
        }
        isComplete = rows.isEmpty();
        return rows;
    }
}
