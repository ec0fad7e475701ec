package io.twinsite.partition.document;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.Key;
import io.twinsite.model.Version;
import io.twinsite.partition.proposal.LeaderState;
import io.twinsite.partition.state.Table;
import io.twinsite.storage.TableRecord;

/**
 * A row of {@link Table#RECEIVED_TOMBSTONES}, which schedules a purge. The row of a tombstone that is overwritten stays
 * until it is due.
 */
public record TombstoneRow(Key key, Version version) {
    private static final byte[] NO_BYTES = {};

    public static TombstoneRow decodeRow(TableRecord row) {
        var reader = new ByteReader(row.key());
        var retentionStart = Version.readFrom(reader);
        var version = row.value().length == 0 ? retentionStart : Version.readFrom(new ByteReader(row.value()));
        return new TombstoneRow(Key.readFrom(reader), version);
    }

    /** Returns whether the retention of {@code row} counts from an expiry. */
    public static boolean isOfExpiry(TableRecord row) {
        return row.value().length > 0;
    }

    /** The retention counts from the version's timestamp or from {@code startNanos}, whichever is later. */
    void putRow(LeaderState state, long startNanos) {
        var retentionStart = new Version(Math.max(version.timestamp(), startNanos), version.site());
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
