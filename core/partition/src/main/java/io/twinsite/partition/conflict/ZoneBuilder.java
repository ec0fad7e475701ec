package io.twinsite.partition.conflict;

import io.twinsite.partition.proposal.BatchTask;
import io.twinsite.partition.proposal.LeaderState;
import io.twinsite.partition.state.HeaderField;
import io.twinsite.partition.state.Table;
import io.twinsite.scheduler.WorkQueue;
import io.twinsite.storage.PendingLoads;
import io.twinsite.storage.TableRecord;
import java.util.List;

/** Summarizes a leader's committed conflict records in {@linkplain Zone zones}, as maintenance work. */
final class ZoneBuilder implements BatchTask.Job {
    static final int RECORDS_PER_ZONE = 128;
    static final int ZONES_PER_ZONE = 32;

    private static final int RECORDS_PER_RUN = 3 * RECORDS_PER_ZONE;
    private static final int ROWS_PER_BATCH = 4 * RECORDS_PER_ZONE;

    /** Summarizing a record costs a small part of an expiry. */
    private static final int ROWS_PER_SWEEP_ITEM = 32;

    private static final long UNKNOWN = -1;

    private final LeaderState state;
    private final BatchTask task;
    private final PendingLoads loads = new PendingLoads();
    private boolean isRunning;

    /** Invariant during a run: every record that is dated before this time is committed, as is every zone's deletion. */
    private long limitMillis;

    /** The end of the last zone of the top level. */
    private long topEndMillis = UNKNOWN;

    // Both may exceed the true counts: an earlier leadership or release may have left work, and a run leaves a
    // remainder.
    private int newRecordCount = RECORDS_PER_ZONE;
    private int newZoneCount = ZONES_PER_ZONE;

    ZoneBuilder(LeaderState state) {
        this.state = state;
        this.task = new BatchTask(state, this);
    }

    /** Call it within the entry that adds a record. */
    void registerRecord(long detectedMillis) {
        limitMillis = Math.min(limitMillis, detectedMillis);
        if (detectedMillis < state.getValue(HeaderField.CONFLICT_ZONES_END)) {
            // The clock has gone back.
            deleteZones(detectedMillis, Long.MAX_VALUE);
            state.setValue(HeaderField.CONFLICT_ZONES_END, detectedMillis);
            topEndMillis = UNKNOWN;
        }
        if (++newRecordCount >= RECORDS_PER_RUN) {
            startRun();
        }
    }

    /** Starts a run if there may be enough records for a zone. */
    void startRun() {
        if (isRunning
                || newRecordCount < RECORDS_PER_ZONE
                || state.getValue(HeaderField.CONFLICT_COUNT) < RECORDS_PER_ZONE) {
            return;
        }
        isRunning = true;
        newRecordCount = RECORDS_PER_ZONE - 1;
        limitMillis = state.getContext().getWallMillis();
        state.addDeferrableCommitListener(task::start);
    }

    /** Deletes the zones that end in (afterMillis, untilMillis]. */
    void deleteZones(long afterMillis, long untilMillis) {
        for (int level = 0; level <= Zone.TOP_LEVEL; level++) {
            state.addEffect(Zone.createDeletion(level, afterMillis, untilMillis));
        }
    }

    @Override
    public boolean runBatch(WorkQueue queue) {
        queue.consumeScanBudget();
        isRunning = summarizeRecords(queue) || (newZoneCount >= ZONES_PER_ZONE && summarizeZones());
        if (!isRunning && newRecordCount >= RECORDS_PER_RUN) {
            state.startTimer(0, this::startRun);
        }
        return isRunning;
    }

    /** Returns whether more remain. */
    private boolean summarizeRecords(WorkQueue queue) {
        long startMillis = state.getValue(HeaderField.CONFLICT_ZONES_END);
        List<TableRecord> rows = loads.tryRead(
                state.getContext().getStorage(),
                () -> state.getCommitted()
                        .getTable(Table.CONFLICTS_BY_TIME)
                        .scanRecords(
                                ConflictKeys.encodeTimePrefix(startMillis),
                                ConflictKeys.encodeTimePrefix(limitMillis),
                                ROWS_PER_BATCH,
                                Integer.MAX_VALUE));
        if (rows == null) {
            return true;
        }
        queue.consumeItems(rows.size());
        task.chargeSweep(rows.size() / ROWS_PER_SWEEP_ITEM, ConflictPurge.SWEEP_TOLERANCE);
        boolean hasMore = rows.size() == ROWS_PER_BATCH;
        int firstIndex = 0;
        for (int index = RECORDS_PER_ZONE; index < rows.size(); index++) {
            long millis = ConflictKeys.extractMillis(rows.get(index).key());
            if (index - firstIndex >= RECORDS_PER_ZONE
                    && millis != ConflictKeys.extractMillis(rows.get(index - 1).key())) {
                appendZone(rows.subList(firstIndex, index), millis);
                firstIndex = index;
            }
        }
        if (hasMore && firstIndex == 0) {
            // One millisecond has too many records for a zone.
            state.setValue(
                    HeaderField.CONFLICT_ZONES_END,
                    ConflictKeys.extractMillis(rows.getLast().key()) + 1);
        }
        return hasMore;
    }

    private void appendZone(List<TableRecord> rows, long endMillis) {
        var intervals =
                rows.stream().map(row -> ConflictKeys.extractId(row.key())).map(id -> new Zone.Interval(id, id));
        putZone(
                0,
                Zone.summarizeIntervals(
                        state.getValue(HeaderField.CONFLICT_ZONES_END), endMillis, rows.size(), intervals));
        state.setValue(HeaderField.CONFLICT_ZONES_END, endMillis);
        newZoneCount++;
    }

    /** Returns whether more remain. */
    private boolean summarizeZones() {
        List<Zone> zones = loads.tryRead(state.getContext().getStorage(), this::readUnsummarizedZones);
        if (zones == null) {
            return true;
        }
        int adjacentCount = Math.min(1, zones.size());
        while (adjacentCount < zones.size()
                && zones.get(adjacentCount).startMillis()
                        == zones.get(adjacentCount - 1).endMillis()) {
            adjacentCount++;
        }
        if (adjacentCount == zones.size() && adjacentCount < ZONES_PER_ZONE) {
            newZoneCount = adjacentCount;
            return false;
        }
        List<Zone> parts = zones.subList(0, adjacentCount);
        topEndMillis = parts.getLast().endMillis();
        putZone(
                Zone.TOP_LEVEL,
                Zone.summarizeIntervals(
                        parts.getFirst().startMillis(),
                        topEndMillis,
                        parts.stream().mapToInt(Zone::recordCount).sum(),
                        parts.stream().flatMap(zone -> zone.intervals().stream())));
        return true;
    }

    private List<Zone> readUnsummarizedZones() {
        if (topEndMillis == UNKNOWN) {
            List<Zone> zones = Zone.readZones(state.getCommitted(), Zone.TOP_LEVEL, 0, limitMillis, Integer.MAX_VALUE);
            topEndMillis = zones.isEmpty() ? 0 : zones.getLast().endMillis();
        }
        return Zone.readZones(state.getCommitted(), 0, topEndMillis, limitMillis, ZONES_PER_ZONE);
    }

    private void putZone(int level, Zone zone) {
        state.putRecord(Table.CONFLICT_ZONES, Zone.encodeKey(level, zone.endMillis()), zone.encode());
    }
}
