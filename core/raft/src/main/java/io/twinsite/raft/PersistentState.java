package io.twinsite.raft;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.MalformedDataException;
import org.jspecify.annotations.Nullable;

/**
 * A group's state record. It holds no vote, because a restarted replica never votes in the term it recovers into.
 *
 * @param bootstrapTerm the term of the last {@link Bootstrap} entry that this replica began to write, or 0
 * @param isInitialized see {@link DiskState}
 * @param isClearPending whether a crash could still restore state machine contents that were discarded
 * @param memberships may list a pending entry that is not in the log, because the record is written first
 * @param damagedLogEnd see {@link Replica#getDamagedLogEnd}; an optional suffix, which releases before 0.2.0 ignore
 */
record PersistentState(
        long historyId,
        long term,
        long bootstrapTerm,
        boolean isInitialized,
        boolean isClearPending,
        MembershipHistory memberships,
        @Nullable LogPosition damagedLogEnd) {
    static final PersistentState INITIAL =
            new PersistentState(Replica.NO_HISTORY, 0, 0, false, false, MembershipHistory.UNKNOWN, null);
    private static final int FORMAT_VERSION = 2;

    byte[] encode() {
        var writer = new ByteWriter();
        writer.writeByte(FORMAT_VERSION);
        writer.writeLong(historyId);
        writer.writeVarLong(term);
        writer.writeVarLong(bootstrapTerm);
        writer.writeBoolean(isInitialized);
        writer.writeBoolean(isClearPending);
        memberships.writeTo(writer);
        if (damagedLogEnd != null) {
            damagedLogEnd.writeTo(writer);
        }
        return writer.toByteArray();
    }

    static PersistentState decode(byte[] bytes) {
        var reader = new ByteReader(bytes);
        int version = reader.readByte();
        if (version != FORMAT_VERSION) {
            throw new MalformedDataException(
                    "unknown Raft state format: version=%d, supportedVersion=%d".formatted(version, FORMAT_VERSION));
        }
        return new PersistentState(
                reader.readLong(),
                reader.readCounter(),
                reader.readCounter(),
                reader.readBoolean(),
                reader.readBoolean(),
                MembershipHistory.readFrom(reader),
                reader.hasRemaining() ? LogPosition.readFrom(reader) : null);
    }
}
