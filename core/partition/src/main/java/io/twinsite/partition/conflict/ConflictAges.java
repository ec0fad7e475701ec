package io.twinsite.partition.conflict;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import io.twinsite.partition.proposal.LeaderState;
import io.twinsite.partition.state.HeaderField;
import io.twinsite.partition.state.Table;
import io.twinsite.storage.PendingLoads;
import io.twinsite.storage.TableRecord;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Measures the age of conflict records on the partition's elapsed-time clock, so that a step of the running time ages
 * none of them (rule 8).
 *
 * <p>A segment is a range of conflict sequences whose detection times have the same offset from that clock, within the
 * skew bound. Each leadership starts a new segment, so that adding a record needs no read.
 */
final class ConflictAges {
    private static final int SEGMENT_KEY_PREFIX = 1;
    private static final byte[] FIRST_SEGMENT_KEY = encodeSegmentKey(1);
    private static final Duration LOAD_RETRY_INTERVAL = Duration.ofMillis(10);

    /** Bounds the elapsed time that an idle partition loses when its machines reboot. */
    private static final Duration MAX_READING_AGE = Duration.ofMinutes(10);

    private final LeaderState state;
    private final long boundNanos;
    private final PendingLoads loads = new PendingLoads();
    private @Nullable Segment openSegment;
    private boolean hasFirstSegment;

    /** {@code offsetNanos} is the running time minus the elapsed-time clock, which read {@code startNanos}. */
    private record Segment(long startNanos, long offsetNanos) {
        static Segment decode(byte[] value) {
            var reader = new ByteReader(value);
            return new Segment(reader.readLong(), reader.readLong());
        }

        byte[] encode() {
            var writer = new ByteWriter();
            writer.writeLong(startNanos);
            writer.writeLong(offsetNanos);
            return writer.toByteArray();
        }
    }

    ConflictAges(LeaderState state) {
        this.state = state;
        this.boundNanos = state.getContext().getSettings().clockSkewBound().toNanos();
    }

    /** Call it within the entry that adds the record with {@code sequence}. */
    void registerRecord(long sequence, long detectedMillis) {
        long offsetNanos =
                TimeUnit.MILLISECONDS.toNanos(detectedMillis) - state.getClock().getNanos();
        if (!hasOffset(openSegment, offsetNanos)) {
            openSegment = new Segment(state.getClock().logReading(), offsetNanos);
            state.putRecord(Table.PURGED_RANGES, encodeSegmentKey(sequence), openSegment.encode());
        }
    }

    /** Logs a reading of the elapsed-time clock if the log has records and the last reading is old. */
    void refreshClockReading() {
        if (state.getValue(HeaderField.CONFLICT_COUNT) > 0
                && state.getClock().getNanos() - state.getValue(HeaderField.ELAPSED_CLOCK)
                        > MAX_READING_AGE.toNanos()) {
            state.getClock().logReading();
        }
    }

    /**
     * Gives the records from before cluster version 3 a segment, before the floor limit forgets the steps that followed
     * them. A second segment ends it, so that its offset delays no purge by more than the minimum age.
     */
    void registerEarlierRecords() {
        if (hasFirstSegment || state.getValue(HeaderField.CONFLICT_COUNT) == 0) {
            return;
        }
        Boolean hasRow = loads.tryRead(
                state.getContext().getStorage(), () -> state.getRecord(Table.PURGED_RANGES, FIRST_SEGMENT_KEY) != null);
        hasFirstSegment = hasRow != null;
        if (hasRow == null) {
            state.startTimer(LOAD_RETRY_INTERVAL.toNanos(), this::registerEarlierRecords);
        } else if (!hasRow) {
            long offsetNanos = state.getClock().getFloorLimit().getNanos()
                    - state.getClock().getNanos();
            state.putRecord(Table.PURGED_RANGES, FIRST_SEGMENT_KEY, new Segment(0, offsetNanos).encode());
            registerRecord(
                    state.getValue(HeaderField.CONFLICTS_LOST) + 1,
                    state.getContext().getWallMillis());
        }
    }

    /** Passes {@code callback} the detection time, in milliseconds, before which every record is at least {@code minAge} old. */
    void computeCutoff(Duration minAge, LongConsumer callback) {
        if (minAge.isZero()) {
            callback.accept(Long.MAX_VALUE);
            return;
        }
        var table = state.getCommitted().getTable(Table.PURGED_RANGES);
        var rows = loads.tryRead(
                state.getContext().getStorage(),
                () -> table.scanRecords(FIRST_SEGMENT_KEY, null, Integer.MAX_VALUE, Integer.MAX_VALUE));
        if (rows == null) {
            state.startTimer(LOAD_RETRY_INTERVAL.toNanos(), () -> computeCutoff(minAge, callback));
            return;
        }
        mergeSegments(rows);
        long sinceNanos = state.getClock().getNanos() - minAge.toNanos();
        callback.accept(TimeUnit.NANOSECONDS.toMillis(sinceNanos + findLowestOffset(rows, sinceNanos) + boundNanos));
    }

    /** Returns the lowest offset of the segments that may hold a record added after {@code sinceNanos}. */
    private long findLowestOffset(List<TableRecord> rows, long sinceNanos) {
        long elapsedNanos = state.getClock().getNanos();
        long lowestNanos = state.getContext().getWallNanos() - elapsedNanos;
        if (openSegment != null) {
            // Its row may be uncommitted.
            lowestNanos = Math.min(lowestNanos, openSegment.offsetNanos());
        }
        for (TableRecord row : rows.reversed()) {
            var segment = Segment.decode(row.value());
            lowestNanos = Math.min(lowestNanos, segment.offsetNanos());
            if (segment.startNanos() <= sinceNanos || Arrays.equals(row.key(), FIRST_SEGMENT_KEY)) {
                return lowestNanos;
            }
        }
        // Records from before cluster version 3 have no segment yet. The floor limit discounts the recent steps.
        return Math.min(lowestNanos, state.getClock().getFloorLimit().getNanos() - elapsedNanos);
    }

    private void mergeSegments(List<TableRecord> rows) {
        Segment previous = null;
        for (TableRecord row : rows) {
            var segment = Segment.decode(row.value());
            if (hasOffset(previous, segment.offsetNanos())) {
                state.deleteRecord(Table.PURGED_RANGES, row.key());
            } else {
                previous = segment;
            }
        }
    }

    private boolean hasOffset(@Nullable Segment segment, long offsetNanos) {
        return segment != null && Math.abs(segment.offsetNanos() - offsetNanos) <= boundNanos;
    }

    private static byte[] encodeSegmentKey(long firstSequence) {
        var writer = new ByteWriter();
        writer.writeByte(SEGMENT_KEY_PREFIX);
        writer.writeLong(firstSequence);
        return writer.toByteArray();
    }
}
