package io.twinsite.partition.document;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.Key;
import io.twinsite.model.Version;
import io.twinsite.partition.proposal.LeaderState;
import io.twinsite.partition.state.Table;
import io.twinsite.storage.TableRecord;
import java.util.concurrent.TimeUnit;

/**
 * A row of {@link Table#RECEIVED_TOMBSTONES}, which schedules a purge. The row of a tombstone that is overwritten stays
 * until it is due.
 */
public record TombstoneRow(Key key, Version version) {
    private static final byte[] NO_BYTES = {};
    private static final long MAX_ARRIVAL_DELAY_NANOS = TimeUnit.MINUTES.toNanos(1);

    public static TombstoneRow decodeRow(TableRecord row) {
        var reader = new ByteReader(row.key());
        var retentionStart = Version.readFrom(reader);
        var version = row.value().length == 0 ? retentionStart : Version.readFrom(new ByteReader(row.value()));
        return new TombstoneRow(Key.readFrom(reader), version);
    }

    /** Returns whether the retention of {@code row} counts from an expiry or a late arrival. */
    public static boolean isOfExpiry(TableRecord row) {
        return row.value().length > 0;
    }

    /**
     * The retention counts from the version's timestamp or from {@code expiryNanos}, whichever is later. If both are long
     * past it counts from now, so that a migrated tombstone raises no purge floor during its migration (rule 13).
     */
    void putRow(LeaderState state, long expiryNanos) {
        long startNanos = Math.max(version.timestamp(), expiryNanos);
        long nowNanos = state.getClock().getFloorLimit().getNanos();
        var retentionStart =
                new Version(nowNanos - startNanos > MAX_ARRIVAL_DELAY_NANOS ? nowNanos : startNanos, version.site());
        var writer = new ByteWriter();
        retentionStart.writeTo(writer);
        key.writeTo(writer);
        state.putRecord(
                Table.RECEIVED_TOMBSTONES,
                writer.toByteArray(),
                retentionStart.equals(version) ? NO_BYTES : encodeVersion());
    }

    private byte[] encodeVersion() {
        var writer = new ByteWriter();
        version.writeTo(writer);
        return writer.toByteArray();
    }
}
