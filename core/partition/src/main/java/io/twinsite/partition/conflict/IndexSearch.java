package io.twinsite.partition.conflict;

import io.twinsite.partition.api.ConflictFilter;
import io.twinsite.partition.state.AppliedState;
import io.twinsite.partition.state.Table;
import io.twinsite.storage.TableRecord;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the index rows of one page: in ID order if the filter selects keys, and otherwise in time order. If the first
 * rows do not match, the {@linkplain Zone zones} tell where to continue.
 */
final class IndexSearch {
    /** The rows that each scan may skip. The second passes the part of a zone that lies outside the time range. */
    private static final List<Integer> MAX_SKIPPED_COUNTS = List.of(16, 2 * ZoneBuilder.RECORDS_PER_ZONE, 512);

    private final AppliedState state;
    private final ConflictFilter filter;
    private final int limit;
    private final byte @Nullable [] toKey;
    private final List<IndexRow> matches = new ArrayList<>();

    /** Invariant: {@link #matches} has every matching row up to this key, inclusive. */
    private byte[] position;

    private boolean isComplete;
    private long examinedBytes;

    IndexSearch(AppliedState state, ConflictFilter filter, byte @Nullable [] cursor, int limit) {
        this.state = state;
        this.filter = filter;
        this.limit = limit;
        // No row's key equals one of these prefixes.
        if (filter.key() != null) {
            position = ConflictKeys.encodeIdPrefix(filter.key());
        } else if (filter.keyPrefix() != null) {
            position = ConflictKeys.encodeIdPrefix(filter.keyPrefix());
        } else {
            position = ConflictKeys.encodeTimePrefix(filter.sinceMillis());
        }
        toKey = filter.selectsKeys()
                ? ConflictKeys.getPrefixEnd(position)
                : ConflictKeys.encodeTimePrefix(filter.untilMillis());
        if (cursor != null) {
            advanceTo(cursor);
        }
    }

    List<IndexRow> findRows() {
        scanIndex(MAX_SKIPPED_COUNTS.getFirst());
        for (int maxSkippedCount : MAX_SKIPPED_COUNTS.subList(1, MAX_SKIPPED_COUNTS.size())) {
            if (canContinue()) {
                consultZones();
                scanIndex(maxSkippedCount);
            }
        }
        return matches;
    }

    byte[] getPosition(IndexRow row) {
        return filter.selectsKeys() ? row.id() : row.encodeTimeKey();
    }

    /** Returns null if no matching row follows those of {@link #findRows}. */
    byte @Nullable [] getNextCursor() {
        return isComplete ? null : position;
    }

    private void consultZones() {
        var zones = new ZoneSearch(state, filter);
        if (filter.selectsKeys()) {
            zones.findCandidates(position, toKey).ifPresent(this::takeCandidates);
        } else if (filter.origin() != null) {
            advanceTo(ConflictKeys.encodeTimePrefix(
                    zones.skipOtherOrigin(ConflictKeys.extractMillis(position), filter.origin())));
        }
    }

    private boolean canContinue() {
        return !isComplete && matches.size() < limit && examinedBytes < ConflictDecoder.MAX_READ_BYTES;
    }

    private void scanIndex(int maxSkippedCount) {
        var table = state.getTable(filter.selectsKeys() ? Table.CONFLICTS : Table.CONFLICTS_BY_TIME);
        for (int skippedCount = 0; canContinue() && skippedCount < maxSkippedCount; ) {
            int rowCount = limit - matches.size() + Math.min(3 * skippedCount, maxSkippedCount - skippedCount);
            var rows = table.scanRecords(
                    Arrays.copyOf(position, position.length + 1), toKey, rowCount, ConflictDecoder.MAX_READ_BYTES);
            isComplete = rows.isEmpty();
            for (int index = 0; index < rows.size() && matches.size() < limit; index++) {
                TableRecord row = rows.get(index);
                var indexRow = filter.selectsKeys()
                        ? IndexRow.decodeIdRow(row.key(), row.value())
                        : IndexRow.decodeTimeRow(row);
                if (indexRow.matchesFilter(filter)) {
                    matches.add(indexRow);
                } else {
                    skippedCount++;
                }
                position = row.key();
                examinedBytes += row.value().length;
            }
        }
    }

    private void takeCandidates(ZoneSearch.Candidates candidates) {
        for (IndexRow row : candidates.rows()) {
            matches.add(row);
            position = row.id();
            if (matches.size() == limit) {
                return;
            }
        }
        byte[] nextId = candidates.nextPossibleId();
        if (nextId == null) {
            isComplete = true;
        } else {
            advanceTo(Arrays.copyOf(nextId, nextId.length - 1));
        }
    }

    private void advanceTo(byte[] key) {
        if (Arrays.compareUnsigned(key, position) > 0) {
            position = key;
        }
    }
}
