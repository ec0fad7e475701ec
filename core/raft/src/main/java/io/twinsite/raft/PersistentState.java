package io.twinsite.raft;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.MalformedDataException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A group's state record. It holds no vote, because a restarted replica never votes in the term it recovers into.
 *
 * @param bootstrapTerm the term of the last {@link Bootstrap} entry that this replica began to write, or 0
 * @param isInitialized see {@link DiskState}
 * @param isClearPending whether a crash could still restore state machine contents that were discarded
 * @param memberships may list a pending entry that is not in the log, because the record is written first
 * @param damagedLogEnd see {@link Replica#getDamagedLogEnd}; an optional suffix, which releases before 0.2.0 ignore
 * @param termStarts {@link TermBoundaries#listBoundaries} at the last compaction or snapshot
 * @param localCommit see {@link Replica#getLastCommittedLogIndex}. The position in {@code memberships} may instead come from
 *     the report of another branch
 */
record PersistentState(
        long historyId,
        long term,
        long bootstrapTerm,
        boolean isInitialized,
        boolean isClearPending,
        MembershipHistory memberships,
        @Nullable LogPosition damagedLogEnd,
        List<LogPosition> termStarts,
        AdmittedProcesses admittedProcesses,
        LogPosition localCommit) {
    static final PersistentState INITIAL = new PersistentState(
            Replica.NO_HISTORY,
            0,
            0,
            false,
            false,
            MembershipHistory.UNKNOWN,
            null,
            List.of(),
            AdmittedProcesses.NONE,
            LogPosition.ZERO);
    private static final int FORMAT_VERSION = 2;
    private static final int FORMAT_VERSION_WITH_TERM_STARTS = 3;

    byte[] encode() {
        var writer = new ByteWriter();
        if (termStarts.isEmpty() && admittedProcesses.isEmpty()) {
            writer.writeByte(FORMAT_VERSION);
        } else {
            writer.writeByte(FORMAT_VERSION_WITH_TERM_STARTS);
            LogPosition.writeList(writer, termStarts);
            admittedProcesses.writeTo(writer);
            localCommit.writeTo(writer);
        }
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
        if (version != FORMAT_VERSION && version != FORMAT_VERSION_WITH_TERM_STARTS) {
            throw new MalformedDataException("unknown Raft state format: version=%d, supportedVersion=%d"
                    .formatted(version, FORMAT_VERSION_WITH_TERM_STARTS));
        }
        List<LogPosition> termStarts = version == FORMAT_VERSION ? List.of() : LogPosition.readList(reader);
        var admittedProcesses = version == FORMAT_VERSION ? AdmittedProcesses.NONE : AdmittedProcesses.readFrom(reader);
        LogPosition localCommit = version == FORMAT_VERSION ? LogPosition.ZERO : LogPosition.readFrom(reader);
        return new PersistentState(
                reader.readLong(),
                reader.readCounter(),
                reader.readCounter(),
                reader.readBoolean(),
                reader.readBoolean(),
                MembershipHistory.readFrom(reader),
                reader.hasRemaining() ? LogPosition.readFrom(reader) : null,
                termStarts,
                admittedProcesses,
                localCommit);
    }
}
