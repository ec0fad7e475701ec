package io.twinsite.partition.conflict;

import io.twinsite.model.ConflictRecord;
import io.twinsite.model.Key;
import io.twinsite.model.Version;
import io.twinsite.partition.api.ConflictFilter;
import io.twinsite.partition.api.PurgedRange;
import io.twinsite.partition.proposal.BatchTask;
import io.twinsite.partition.proposal.LeaderState;
import io.twinsite.partition.state.Effect;
import io.twinsite.partition.state.HeaderField;
import io.twinsite.partition.state.Table;
import io.twinsite.scheduler.WorkQueue;
import io.twinsite.storage.PendingLoads;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Removes the records that match a filter, in batches at the shard's sweep rate. Each batch declares its time range
 * in the same Raft entry. Unless bodies are in transit, it reads only the time index and reference counts. Consecutive
 * records and rows of that index go as ranges, so only the ID index needs a deletion for each record.
 *
 * <p>Retains a record whose loser's body is in transit: no export holds that body, and it would be dropped on arrival.
 */
final class ConflictPurge implements BatchTask.Job {
    static final Duration SWEEP_TOLERANCE = Duration.ofMillis(100);

    private static final int RECORDS_PER_BATCH = 256;
    private static final int RECORDS_PER_SWEEP_ITEM = 4;
    private static final int MIN_ROWS_PER_RANGE = 16;

    private final LeaderState state;
    private final BatchTask task;
    private final ConflictWriter conflicts;
    private final ConflictFilter filter;
    private final long cutoffMillis;
    private final Consumer<ConflictPurge> onFinished;
    private final PendingLoads loads = new PendingLoads();
    private byte[] nextTimeKey;
    private boolean isCharged;
    private boolean hasMetPendingBody;
    private long purgedCount;
    private long retainedCount;

    /** {@code pendingIndexes} are the indexes in {@code rows} of the records whose body is in transit. */
    private record Batch(
            List<IndexRow> rows, Map<Long, byte[]> countRows, Set<Integer> pendingIndexes, boolean hasMore) {}

    /** Retains the matching records that are dated at or after {@code cutoffMillis}. */
    ConflictPurge(
            LeaderState state,
            ConflictWriter conflicts,
            ConflictFilter filter,
            long cutoffMillis,
            Consumer<ConflictPurge> onFinished) {
        this.state = state;
        this.task = new BatchTask(state, this);
        this.conflicts = conflicts;
        this.nextTimeKey = ConflictKeys.encodeTimePrefix(filter.sinceMillis());
        this.filter = filter;
        this.cutoffMillis = cutoffMillis;
        this.onFinished = onFinished;
    }

    void start() {
        task.start();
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
        queue.consumeScanBudget();
        queue.consumeItems(batch.rows().size());
        // A long purge waits before its first batch too, because those of all partitions start together.
        if (isCharged || !batch.hasMore()) {
            deleteMatches(batch);
        }
        if (batch.hasMore()) {
            isCharged = true;
            task.chargeSweep(batch.rows().size() / RECORDS_PER_SWEEP_ITEM, SWEEP_TOLERANCE);
            return true;
        }
        if (purgedCount > 0 && !filter.selectsKeys() && filter.origin() == null && !hasMetPendingBody) {
            conflicts.getZones().deleteZones(filter.sinceMillis(), Math.min(filter.untilMillis(), cutoffMillis));
        }
        onFinished.accept(this);
        return false;
    }

    private Batch readBatch() {
        // declareRange reads this record after the batch has had effects.
        var _ = state.getRecord(Table.PURGED_RANGES, PurgedRanges.RECORD_KEY);
        List<IndexRow> rows = state
                .getCommitted()
                .getTable(Table.CONFLICTS_BY_TIME)
                .scanRecords(
                        nextTimeKey,
                        ConflictKeys.encodeTimePrefix(filter.untilMillis()),
                        RECORDS_PER_BATCH,
                        Integer.MAX_VALUE)
                .stream()
                .map(IndexRow::decodeTimeRow)
                .toList();
        boolean hasMore = rows.size() == RECORDS_PER_BATCH;
        if (hasMore) {
            rows = omitLastMillisecond(rows);
        }
        var pendingIndexes = new HashSet<Integer>();
        if (state.getCommitted().getHeader().getValue(HeaderField.MISSING_BODY_COUNT) > 0) {
            List<Optional<StoredConflict>> records = StoredConflict.readRecords(state.getCommitted(), rows);
            IntStream.range(0, records.size())
                    .filter(index -> records.get(index)
                            .filter(stored -> stored.conflict().bodyState() == ConflictRecord.BodyState.PENDING)
                            .isPresent())
                    .forEach(pendingIndexes::add);
            hasMore |= records.size() < rows.size();
            rows = rows.subList(0, records.size());
        }
        var winnerIds = rows.stream()
                .map(IndexRow::references)
                .filter(ConflictReferences::hasWinnerId)
                .map(ConflictReferences::winnerId);
        return new Batch(rows, conflicts.getWinners().readCountRows(winnerIds), pendingIndexes, hasMore);
    }

    // The rows of one millisecond are in ID order, so a part of them would have scattered sequences.
    private static List<IndexRow> omitLastMillisecond(List<IndexRow> rows) {
        long lastMillis = rows.getLast().detectedMillis();
        List<IndexRow> earlierRows = rows.stream()
                .takeWhile(row -> row.detectedMillis() < lastMillis)
                .toList();
        return earlierRows.size() < MIN_ROWS_PER_RANGE ? rows : earlierRows;
    }

    private void deleteMatches(Batch batch) {
        var deletedRows = new ArrayList<IndexRow>();
        var consecutiveTimeKeys = new ArrayList<byte[]>();
        byte[] fromTimeKey = nextTimeKey;
        for (int index = 0; index < batch.rows().size(); index++) {
            IndexRow row = batch.rows().get(index);
            byte[] timeKey = row.encodeTimeKey();
            nextTimeKey = Arrays.copyOf(timeKey, timeKey.length + 1);
            if (deleteIfPurgeable(row, batch.pendingIndexes().contains(index), batch)) {
                deletedRows.add(row);
                consecutiveTimeKeys.add(timeKey);
            } else {
                deleteRows(Table.CONFLICTS_BY_TIME, consecutiveTimeKeys, fromTimeKey, timeKey);
                consecutiveTimeKeys.clear();
                fromTimeKey = nextTimeKey;
            }
        }
        deleteRows(Table.CONFLICTS_BY_TIME, consecutiveTimeKeys, fromTimeKey, nextTimeKey);
        deleteSequences(Table.CONFLICT_RECORDS, deletedRows, ConflictReferences::isAppended);
        deleteSequences(
                Table.CONFLICTS_BY_SEQUENCE,
                deletedRows,
                references -> references.hasSequence() && !references.isAppended());
        if (!deletedRows.isEmpty()) {
            declareRange(new PurgedRange(
                    deletedRows.getFirst().detectedMillis(),
                    deletedRows.getLast().detectedMillis() + 1,
                    deletedRows.size()));
        }
    }

    /** Deletes the record's row of the ID index and its reference to its winner, unless the record stays. */
    private boolean deleteIfPurgeable(IndexRow row, boolean isBodyPending, Batch batch) {
        Key key = row.decodeKey();
        Version loserVersion = row.decodeLoserVersion();
        if (!filter.matchesConflict(key, loserVersion, row.detectedMillis())) {
            return false;
        }
        if (row.detectedMillis() >= cutoffMillis || isBodyPending) {
            hasMetPendingBody |= isBodyPending;
            retainedCount++;
            return false;
        }
        // An uncommitted batch of another purge has deleted the record, which may have been added again since.
        if (state.isRecordPending(Table.CONFLICTS, row.id()) && !isCurrent(row)) {
            return false;
        }
        state.deleteRecord(Table.CONFLICTS, row.id());
        if (loserVersion.site() == state.getContext().getSite()) {
            state.addValue(HeaderField.LOCAL_CONFLICT_COUNT, -1);
        }
        VerdictFloors.raiseFloor(state, key, loserVersion);
        if (row.references().hasWinnerId()) {
            conflicts.getWinners().removeReference(key, row.references(), batch.countRows());
        }
        return true;
    }

    private boolean isCurrent(IndexRow row) {
        byte[] value = state.getRecord(Table.CONFLICTS, row.id());
        return value != null
                && IndexRow.decodeIdRow(row.id(), value).references().equals(row.references());
    }

    private void deleteSequences(Table table, List<IndexRow> rows, Predicate<ConflictReferences> isInTable) {
        long[] sequences = rows.stream()
                .map(IndexRow::references)
                .filter(isInTable)
                .mapToLong(ConflictReferences::sequence)
                .sorted()
                .toArray();
        var consecutiveKeys = new ArrayList<byte[]>();
        for (int index = 0; index < sequences.length; index++) {
            consecutiveKeys.add(ConflictKeys.encodeSequenceKey(sequences[index]));
            if (index + 1 == sequences.length || sequences[index + 1] != sequences[index] + 1) {
                deleteRows(
                        table,
                        consecutiveKeys,
                        consecutiveKeys.getFirst(),
                        ConflictKeys.encodeSequenceKey(sequences[index] + 1));
                consecutiveKeys.clear();
            }
        }
    }

    /** Deletes {@code keys}, which are all committed keys in [fromKey, toKey). */
    private void deleteRows(Table table, List<byte[]> keys, byte[] fromKey, byte[] toKey) {
        if (keys.size() < MIN_ROWS_PER_RANGE
                || !state.tryDeleteRange(new Effect.DeleteRange(table.getId(), fromKey, toKey))) {
            keys.forEach(key -> state.deleteRecord(table, key));
        }
    }

    private void declareRange(PurgedRange range) {
        byte[] encodedRanges = state.getRecord(Table.PURGED_RANGES, PurgedRanges.RECORD_KEY);
        state.putRecord(Table.PURGED_RANGES, PurgedRanges.RECORD_KEY, PurgedRanges.addRange(encodedRanges, range));
        state.addValue(HeaderField.CONFLICT_COUNT, -range.recordCount());
        purgedCount += range.recordCount();
    }
}
