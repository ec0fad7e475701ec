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
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Queries one replica's committed conflict log. */
public final class ConflictReader {
    private final AppliedState state;

    public ConflictReader(AppliedState state) {
        this.state = state;
    }

    public @Nullable ConflictRecord findConflict(Key key, Version loserVersion) {
        var stored = StoredConflict.findRecord(state, ConflictKeys.encodeId(key, loserVersion));
        return stored == null
                ? null
                : new ConflictDecoder(state).decodeRecords(List.of(stored)).getFirst();
    }

    /** Returns the verdict that the record of {@code loserVersion} proves, or null if there is no record. */
    public @Nullable Verdict findRecordedVerdict(Key key, Version loserVersion) {
        var stored = StoredConflict.findRecord(state, ConflictKeys.encodeId(key, loserVersion));
        if (stored == null) {
            return null;
        }
        // A merge records a version whose document is absent, although it may have been applied, deleted and purged.
        ConflictRecord conflict = stored.conflict();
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
        var search = new IndexSearch(state, filter, cursor, limit);
        List<IndexRow> rows = search.findRows();
        List<Optional<StoredConflict>> records = StoredConflict.readRecords(state, rows);
        Iterator<ConflictRecord> conflicts = new ConflictDecoder(state)
                .decodeRecords(records.stream().flatMap(Optional::stream).toList())
                .iterator();
        var items = new ArrayList<ConflictPage.Item>();
        int rowCount = 0;
        for (; rowCount < records.size() && (records.get(rowCount).isEmpty() || conflicts.hasNext()); rowCount++) {
            if (records.get(rowCount).isPresent()) {
                items.add(new ConflictPage.Item(search.getPosition(rows.get(rowCount)), conflicts.next()));
            }
        }
        return new ConflictPage(
                items, rowCount < rows.size() ? search.getPosition(rows.get(rowCount - 1)) : search.getNextCursor());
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
}
