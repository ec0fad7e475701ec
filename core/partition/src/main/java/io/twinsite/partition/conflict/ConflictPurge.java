package io.twinsite.partition.conflict;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ConflictRecord;
import io.twinsite.model.Key;
import io.twinsite.partition.api.ConflictFilter;
import io.twinsite.partition.api.PurgedRange;
import io.twinsite.partition.proposal.BatchTask;
import io.twinsite.partition.proposal.LeaderState;
import io.twinsite.partition.state.HeaderField;
import io.twinsite.partition.state.Table;
import io.twinsite.scheduler.WorkQueue;
import io.twinsite.storage.PendingLoads;
import io.twinsite.storage.TableRecord;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Removes the records that match a filter, in batches. Each batch declares its time range in the same Raft entry. Unless
 * bodies are in transit, reads only the time index and reference counts, because the records are in a different order on
 * disk.
 *
 * <p>Retains a record whose loser's body is in transit: no export holds that body, and it would be dropped on arrival.
 */
final class ConflictPurge implements BatchTask.Job {
    private static final int RECORDS_PER_BATCH = 128;

    private final LeaderState state;

    private final WinnerStore winners;
    private final ConflictFilter filter;
    private final long cutoffMillis;
    private final Consumer<ConflictPurge> onFinished;
    private final PendingLoads loads = new PendingLoads();
    private byte[] nextTimeKey;
    private long purgedCount;
    private long retainedCount;

    private record Batch(
            List<TableRecord> rows, Map<Long, byte[]> countRows, Set<IndexRow> pendingRecords, boolean hasMore) {}

    /** Retains the matching records that are dated at or after {@code cutoffMillis}. */
    ConflictPurge(
            LeaderState state,
            WinnerStore winners,
            ConflictFilter filter,
            long cutoffMillis,
            Consumer<ConflictPurge> onFinished) {
        this.state = state;
        this.winners = winners;
        this.nextTimeKey = ConflictKeys.encodeTimePrefix(filter.sinceMillis());
        this.filter = filter;
        this.cutoffMillis = cutoffMillis;
        this.onFinished = onFinished;
    }

    long getPurgedCount() {
        return purgedCount;
    }

    long getRetainedCount() {
        return retainedCount;
    }

    @Override
    public boolean runBatch(WorkQueue queue) {
        var batch = loads.tryRead(state.getContext().getStorage(), this::readBatch);
        if (batch == null) {
            return true;
        }
        var rows = batch.rows();
        queue.consumeScanBudget();
        var ranges = new ArrayList<PurgedRange>();
        for (var row : rows) {
            var conflict = ConflictKeys.decodeTimeKey(row.key());
            queue.consumeBudget(row.key().length);
            if (!conflict.matchesFilter(filter)) {
                continue;
            }
            if (conflict.detectedMillis() >= cutoffMillis
                    || batch.pendingRecords().contains(conflict)) {
                retainedCount++;
            } else if (deleteConflict(conflict)) {
                deleteReferences(conflict.key(), decodeReferences(row), batch);
                ranges.add(new PurgedRange(conflict.detectedMillis(), conflict.detectedMillis() + 1, 1));
            }
        }
        ranges.stream().reduce(PurgedRanges::mergeRanges).ifPresent(this::declareRange);
        if (!batch.hasMore()) {
            onFinished.accept(this);
            return false;
        }
        nextTimeKey = rows.getLast().getSuccessorKey();
        return true;
    }

    private Batch readBatch() {
        // declareRange reads this record after the batch has had effects.
        var _ = state.getRecord(Table.PURGED_RANGES, PurgedRanges.RECORD_KEY);
        var rows = state.getCommitted()
                .getTable(Table.CONFLICTS_BY_TIME)
                .scanRecords(
                        nextTimeKey,
                        ConflictKeys.encodeTimePrefix(filter.untilMillis()),
                        RECORDS_PER_BATCH,
                        Integer.MAX_VALUE);
        boolean hasMore = rows.size() == RECORDS_PER_BATCH;
        var pendingRecords = new HashSet<IndexRow>();
        if (state.getCommitted().getHeader().getValue(HeaderField.MISSING_BODY_COUNT) > 0) {
            int examinedCount = collectPendingRecords(rows, pendingRecords);
            hasMore |= examinedCount < rows.size();
            rows = rows.subList(0, examinedCount);
        }
        var winnerIds = rows.stream()
                .map(ConflictPurge::decodeReferences)
                .filter(ConflictReferences::hasWinnerId)
                .map(ConflictReferences::winnerId);
        return new Batch(rows, winners.readCountRows(winnerIds), pendingRecords, hasMore);
    }

    /** Returns how many of {@code indexRows} it examined, which is fewer than all if their records are large. */
    private int collectPendingRecords(List<TableRecord> indexRows, Set<IndexRow> pendingRecords) {
        List<byte[]> ids =
                indexRows.stream().map(row -> ConflictKeys.extractId(row.key())).toList();
        var records = state.getCommitted().getTable(Table.CONFLICTS).getRecords(ids, ConflictDecoder.MAX_READ_BYTES);
        for (TableRecord row : records) {
            var conflict = StoredConflict.decode(row.value()).conflict();
            if (conflict.bodyState() == ConflictRecord.BodyState.PENDING) {
                pendingRecords.add(new IndexRow(conflict.detectedMillis(), conflict.key(), conflict.loserVersion()));
            }
        }
        int examinedCount = ids.size();
        while (!records.isEmpty()
                && !Arrays.equals(ids.get(examinedCount - 1), records.getLast().key())) {
            examinedCount--;
        }
        return examinedCount;
    }

    private static ConflictReferences decodeReferences(TableRecord row) {
        return ConflictReferences.readFrom(new ByteReader(row.value()));
    }

    private void deleteReferences(Key key, ConflictReferences references, Batch batch) {
        if (references.hasSequence()) {
            state.deleteRecord(Table.CONFLICTS_BY_SEQUENCE, ConflictKeys.encodeSequenceKey(references.sequence()));
        }
        if (references.hasWinnerId()) {
            winners.removeReference(key, references.winnerId(), batch.countRows());
        }
    }

    /** Returns false if an uncommitted batch of another purge has already deleted the record. */
    private boolean deleteConflict(IndexRow conflict) {
        byte[] id = ConflictKeys.encodeId(conflict.key(), conflict.loserVersion());
        if (state.isRecordPending(Table.CONFLICTS, id) && state.getRecord(Table.CONFLICTS, id) == null) {
            return false;
        }
        state.deleteRecord(Table.CONFLICTS, id);
        state.deleteRecord(Table.CONFLICTS_BY_TIME, ConflictKeys.encodeTimeKey(conflict.detectedMillis(), id));
        boolean isLocalWrite =
                conflict.loserVersion().site() == state.getContext().getSite();
        state.addValue(HeaderField.LOCAL_CONFLICT_COUNT, isLocalWrite ? -1 : 0);
        VerdictFloors.raiseFloor(state, conflict.key(), conflict.loserVersion());
        return true;
    }

    private void declareRange(PurgedRange range) {
        byte[] encodedRanges = state.getRecord(Table.PURGED_RANGES, PurgedRanges.RECORD_KEY);
        state.putRecord(Table.PURGED_RANGES, PurgedRanges.RECORD_KEY, PurgedRanges.addRange(encodedRanges, range));
        state.addValue(HeaderField.CONFLICT_COUNT, -range.recordCount());
        purgedCount += range.recordCount();
    }
}
