package io.twinsite.partition.conflict;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.HybridClock;
import io.twinsite.model.Key;
import io.twinsite.model.Site;
import io.twinsite.model.Version;
import io.twinsite.partition.proposal.LeaderState;
import io.twinsite.partition.shard.ShardContext;
import io.twinsite.partition.state.AppliedState;
import io.twinsite.partition.state.HeaderField;
import io.twinsite.partition.state.Table;
import io.twinsite.storage.PendingLoads;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The timestamps up to which a purge or a recovery may have erased verdicts. A partition has one floor per site. A
 * version from the future gets a floor for its key alone, so that it hides no verdict on another key (rule 8).
 */
public final class VerdictFloors {
    private static final int ROWS_PER_PASS = 128;
    private static final Duration LOAD_RETRY_INTERVAL = Duration.ofMillis(100);
    private static final byte[] FIRST_ROW_KEY = {};

    private final LeaderState state;
    private final PendingLoads loads = new PendingLoads();
    private byte[] cursor = FIRST_ROW_KEY;

    VerdictFloors(LeaderState state) {
        this.state = state;
    }

    /** Records that the verdicts on the writes to {@code key} up to {@code version}, from its site, may be erased. */
    public static void raiseFloor(LeaderState state, Key key, Version version) {
        var context = state.getContext();
        if (version.timestamp() <= state.getValue(getField(context, version.site()))) {
            return;
        }
        boolean isFuture = HybridClock.isBeyondBound(
                version.timestamp(),
                state.getClock().getFloorLimit().getNanos(),
                context.getSettings().clockSkewBound().toNanos());
        if (!isFuture) {
            state.raiseValue(getField(context, version.site()), version.timestamp());
            return;
        }
        byte[] rowKey = encodeRowKey(key, version.site());
        if (!coversVersion(state.getRecord(Table.KEY_VERDICT_FLOORS, rowKey), version)) {
            var writer = new ByteWriter();
            version.writeTo(writer);
            state.putRecord(Table.KEY_VERDICT_FLOORS, rowKey, writer.toByteArray());
        }
    }

    /** Returns whether a committed floor covers the write {@code version} to {@code key}. */
    public static boolean isBelowFloor(AppliedState state, Key key, Version version) {
        return version.timestamp() <= state.getHeader().getValue(getField(state.getContext(), version.site()))
                || coversVersion(
                        state.getTable(Table.KEY_VERDICT_FLOORS).getRecord(encodeRowKey(key, version.site())), version);
    }

    /** Moves some of the keys' floors that are older than the tombstone retention into the partition's. */
    void mergeExpiredFloors() {
        var context = state.getContext();
        long cutoffNanos = state.getClock().getFloorLimit().getTombstoneCutoffNanos();
        var table = state.getCommitted().getTable(Table.KEY_VERDICT_FLOORS);
        var rows = loads.tryRead(
                context.getStorage(), () -> table.scanRecords(cursor, null, ROWS_PER_PASS, Integer.MAX_VALUE));
        if (rows == null) {
            state.startTimer(LOAD_RETRY_INTERVAL.toNanos(), this::mergeExpiredFloors);
            return;
        }
        for (var row : rows) {
            var floor = Version.readFrom(new ByteReader(row.value()));
            if (floor.timestamp() < cutoffNanos && !state.isRecordPending(Table.KEY_VERDICT_FLOORS, row.key())) {
                state.raiseValue(getField(context, floor.site()), floor.timestamp());
                state.deleteRecord(Table.KEY_VERDICT_FLOORS, row.key());
            }
        }
        cursor = rows.size() == ROWS_PER_PASS ? rows.getLast().getSuccessorKey() : FIRST_ROW_KEY;
    }

    private static boolean coversVersion(byte @Nullable [] encodedFloor, Version version) {
        return encodedFloor != null && !version.isNewerThan(Version.readFrom(new ByteReader(encodedFloor)));
    }

    private static HeaderField.Timestamp getField(ShardContext context, Site origin) {
        return origin == context.getSite() ? HeaderField.LOCAL_VERDICT_FLOOR : HeaderField.INBOUND_VERDICT_FLOOR;
    }

    private static byte[] encodeRowKey(Key key, Site origin) {
        var writer = new ByteWriter();
        writer.writeByte(origin.getId());
        key.writeTo(writer);
        return writer.toByteArray();
    }
}
