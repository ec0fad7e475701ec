package io.twinsite.partition.conflict;

import io.twinsite.model.ConflictRecord;
import io.twinsite.model.HybridClock;
import io.twinsite.model.Key;
import io.twinsite.model.StreamOffer;
import io.twinsite.model.StreamPosition;
import io.twinsite.model.Version;
import io.twinsite.partition.api.ConflictFilter;
import io.twinsite.partition.api.ConflictPage;
import io.twinsite.partition.api.PartitionQueries;
import io.twinsite.partition.api.PurgedRange;
import io.twinsite.partition.api.Verdict;
import io.twinsite.partition.state.AppliedState;
import io.twinsite.partition.state.HeaderField;
import io.twinsite.partition.state.Table;
import io.twinsite.storage.TableRecord;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Queries one replica's committed conflict log. */
public final class ConflictReader {
    private static final int MAX_PAGE_BYTES = ConflictDecoder.MAX_READ_BYTES;
    private static final int MAX_SKIPPED_RECORDS = 256;

    private final AppliedState state;

    private record ScanRange(Table table, byte[] fromKey, byte @Nullable [] toKey) {}

    private record Match(byte[] position, StoredConflict stored) {}

    public ConflictReader(AppliedState state) {
        this.state = state;
    }

    public @Nullable ConflictRecord findConflict(Key key, Version loserVersion) {
        byte[] value = state.getTable(Table.CONFLICTS).getRecord(ConflictKeys.encodeId(key, loserVersion));
        return value == null
                ? null
                : new ConflictDecoder(state)
                        .decodeRecords(List.of(StoredConflict.decode(value)))
                        .getFirst();
    }

    /** Returns the verdict that the record of {@code loserVersion} proves, or null if there is no record. */
    public @Nullable Verdict findRecordedVerdict(Key key, Version loserVersion) {
        byte[] value = state.getTable(Table.CONFLICTS).getRecord(ConflictKeys.encodeId(key, loserVersion));
        if (value == null) {
            return null;
        }
        // A merge records a version whose document is absent, although it may have been applied, deleted and purged.
        ConflictRecord conflict = StoredConflict.decode(value).conflict();
        boolean mayHaveBeenApplied = conflict.reason() == ConflictRecord.Reason.RECOVERY
                && conflict.winnerVersion().equals(Version.NONE);
        return mayHaveBeenApplied ? Verdict.UNKNOWN : Verdict.LOST;
    }

    public List<PurgedRange> listPurgedRanges() {
        return PurgedRanges.decodeRanges(state.getTable(Table.PURGED_RANGES).getRecord(PurgedRanges.RECORD_KEY));
    }

    /** See {@link PartitionQueries#getConflictLogLossMillis}. */
    public long getLossMillis() {
        var header = state.getHeader();
        if (header.getValue(HeaderField.BRANCH_ID) == StreamPosition.NO_BRANCH) {
            return Long.MAX_VALUE;
        }
        long lossMillis = header.getValue(HeaderField.HISTORY_LOSS_MILLIS);
        // A rebuild, or any recovery before cluster version 2, leaves only a new stream ID and raised verdict floors.
        return lossMillis == 0 && header.getValue(HeaderField.OUTBOUND_STREAM_ID) != StreamOffer.INITIAL_STREAM_ID
                ? HybridClock.toEpochMillis(header.getValue(HeaderField.INBOUND_VERDICT_FLOOR))
                : lossMillis;
    }

    /** Returns up to {@code limit} records after {@code cursor}. */
    public ConflictPage listConflicts(ConflictFilter filter, byte @Nullable [] cursor, int limit) {
        if (!hasRecordsOfOrigin(filter)) {
            return new ConflictPage(List.of(), null);
        }
        var range = selectRange(filter);
        var items = new ArrayList<Match>();
        byte[] fromKey = cursor == null || Arrays.compareUnsigned(cursor, range.fromKey()) < 0
                ? range.fromKey()
                : Arrays.copyOf(cursor, cursor.length + 1);
        int skippedCount = 0;
        long examinedBytes = 0;
        while (true) {
            var rows = state.getTable(range.table())
                    .scanRecords(fromKey, range.toKey(), limit - items.size() + skippedCount, MAX_PAGE_BYTES);
            if (rows.isEmpty()) {
                return decodePage(items, null);
            }
            var records = new BatchedLookup(
                    state.getTable(Table.CONFLICTS),
                    range.table() == Table.CONFLICTS ? rows : readIndexedRecords(rows, filter));
            for (var row : rows) {
                var stored = readConflict(range.table(), row, filter, records);
                if (stored != null
                        && filter.matchesConflict(
                                stored.conflict().key(),
                                stored.conflict().loserVersion(),
                                stored.conflict().detectedMillis())) {
                    items.add(new Match(row.key(), stored));
                } else {
                    skippedCount++;
                }
                examinedBytes +=
                        stored == null ? 0 : stored.conflict().loserContent().getSizeBytes();
                if (items.size() == limit || skippedCount == MAX_SKIPPED_RECORDS || examinedBytes >= MAX_PAGE_BYTES) {
                    return decodePage(items, row.key());
                }
            }
            fromKey = rows.getLast().getSuccessorKey();
        }
    }

    /** Returns false if the header's counts show that no record has the origin that {@code filter} requires. */
    private boolean hasRecordsOfOrigin(ConflictFilter filter) {
        long recordCount = state.getHeader().getValue(HeaderField.CONFLICT_COUNT);
        long localCount = state.getHeader().getValue(HeaderField.LOCAL_CONFLICT_COUNT);
        if (filter.origin() == null) {
            return recordCount > 0;
        }
        return filter.origin() == state.getContext().getSite() ? localCount > 0 : recordCount > localCount;
    }

    /** Reads the first records that match among {@code indexRows}, with one load for all of them. */
    private List<TableRecord> readIndexedRecords(List<TableRecord> indexRows, ConflictFilter filter) {
        List<byte[]> ids = indexRows.stream()
                .filter(row -> ConflictKeys.decodeTimeKey(row.key()).matchesFilter(filter))
                .map(row -> ConflictKeys.extractId(row.key()))
                .toList();
        return state.getTable(Table.CONFLICTS).getRecords(ids, MAX_PAGE_BYTES);
    }

    // A matching index row lacks its record only while a snapshot import is in progress.
    private static @Nullable StoredConflict readConflict(
            Table table, TableRecord row, ConflictFilter filter, BatchedLookup records) {
        if (table != Table.CONFLICTS && !ConflictKeys.decodeTimeKey(row.key()).matchesFilter(filter)) {
            return null;
        }
        byte[] id = table == Table.CONFLICTS ? row.key() : ConflictKeys.extractId(row.key());
        byte[] value = records.getValue(id);
        return value == null ? null : StoredConflict.decode(value);
    }

    private ConflictPage decodePage(List<Match> matches, byte @Nullable [] nextCursor) {
        var items = new ArrayList<ConflictPage.Item>();
        for (var conflict : new ConflictDecoder(state)
                .decodeRecords(matches.stream().map(Match::stored).toList())) {
            items.add(new ConflictPage.Item(matches.get(items.size()).position(), conflict));
        }
        return new ConflictPage(
                items, items.size() < matches.size() ? items.getLast().position() : nextCursor);
    }

    private static ScanRange selectRange(ConflictFilter filter) {
        byte[] prefix;
        if (filter.key() != null) {
            prefix = ConflictKeys.encodeIdPrefix(filter.key());
        } else if (filter.keyPrefix() != null) {
            prefix = ConflictKeys.encodeIdPrefix(filter.keyPrefix());
        } else {
            return new ScanRange(
                    Table.CONFLICTS_BY_TIME,
                    ConflictKeys.encodeTimePrefix(filter.sinceMillis()),
                    ConflictKeys.encodeTimePrefix(filter.untilMillis()));
        }
        return new ScanRange(Table.CONFLICTS, prefix, ConflictKeys.getPrefixEnd(prefix));
    }
}
