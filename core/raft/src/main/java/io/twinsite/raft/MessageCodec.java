package io.twinsite.raft;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.MalformedDataException;
import io.twinsite.raft.Message.Admission;
import io.twinsite.raft.Message.Append;
import io.twinsite.raft.Message.AppendAccepted;
import io.twinsite.raft.Message.AppendRejected;
import io.twinsite.raft.Message.Commit;
import io.twinsite.raft.Message.LeaderQuery;
import io.twinsite.raft.Message.NotLeader;
import io.twinsite.raft.Message.ReadConfirmed;
import io.twinsite.raft.Message.ReadProbe;
import io.twinsite.raft.Message.Report;
import io.twinsite.raft.Message.ReportRequest;
import io.twinsite.raft.Message.SnapshotAborted;
import io.twinsite.raft.Message.SnapshotChunk;
import io.twinsite.raft.Message.SnapshotOffer;
import io.twinsite.raft.Message.SnapshotProgress;
import io.twinsite.raft.Message.SnapshotRequest;
import io.twinsite.raft.Message.VoteGranted;
import io.twinsite.raft.Message.VoteRequest;
import java.util.ArrayList;
import java.util.List;

/** Encodes a {@link Message} as a type byte followed by its fields, with integers as varints. */
final class MessageCodec {
    private static final int APPEND = 1;
    private static final int APPEND_ACCEPTED = 2;
    private static final int APPEND_REJECTED = 3;
    private static final int COMMIT = 4;
    private static final int LEADER_QUERY = 5;
    private static final int NOT_LEADER = 6;
    private static final int VOTE_REQUEST = 7;
    private static final int VOTE_GRANTED = 8;
    private static final int READ_PROBE = 9;
    private static final int READ_CONFIRMED = 10;
    private static final int REPORT_REQUEST = 11;
    private static final int REPORT = 12;
    private static final int ADMISSION = 13;
    private static final int SNAPSHOT_OFFER = 14;
    private static final int SNAPSHOT_CHUNK = 15;
    private static final int SNAPSHOT_PROGRESS = 16;
    private static final int SNAPSHOT_ABORTED = 17;
    private static final int TERM_STARTS = 18;
    private static final int SNAPSHOT_OFFER_WITH_BOUNDARIES = 19;
    private static final int ENTRY_REQUEST = 20;
    private static final int ENTRY_COPY = 21;
    private static final int ADMITTED_PROCESSES = 22;
    private static final int RETAINED_LOG = 23;
    private static final int REPORT_REQUEST_AFTER_READMISSION = 24;
    private static final int RETENTION_QUERY = 25;
    private static final int RETENTION_LIMIT = 26;

    /** A request is encoded as the progress of this ID, which no snapshot has, so earlier releases ignore it. */
    private static final long REQUESTED_SNAPSHOT_ID = 0;

    /** Indexed by wire code. */
    private static final List<DiskState> DISK_STATES =
            List.of(DiskState.UNINITIALIZED, DiskState.BOOTSTRAPPING, DiskState.INITIALIZED);

    private static final List<SnapshotChunk.Kind> CHUNK_KINDS = List.of(SnapshotChunk.Kind.values());

    private MessageCodec() {}

    static void writeMessage(ByteWriter writer, Message message) {
        switch (message) {
            case Append append -> writeAppend(writer, append);
            case AppendAccepted accepted -> {
                writeTypeAndCounter(writer, APPEND_ACCEPTED, accepted.matchIndex());
                writer.writeBoolean(accepted.isRecovering());
            }
            case Commit commit -> writeTypeAndCounter(writer, COMMIT, commit.commitIndex());
            case ReadProbe probe -> writeTypeAndCounter(writer, READ_PROBE, probe.round());
            case ReadConfirmed confirmed -> writeTypeAndCounter(writer, READ_CONFIRMED, confirmed.round());
            case AppendRejected rejected -> {
                writeTypeAndCounter(writer, APPEND_REJECTED, rejected.previousIndex());
                rejected.hint().writeTo(writer);
            }
            case LeaderQuery() -> writer.writeByte(LEADER_QUERY);
            case NotLeader notLeader -> writeTypeAndCounter(writer, NOT_LEADER, notLeader.successorId());
            case VoteRequest request -> {
                writer.writeByte(VOTE_REQUEST);
                writer.writeBoolean(request.isPreVote());
                request.last().writeTo(writer);
            }
            case VoteGranted granted -> {
                writer.writeByte(VOTE_GRANTED);
                writer.writeBoolean(granted.isPreVote());
            }
            case ReportRequest request ->
                writer.writeByte(request.canEndReadmission() ? REPORT_REQUEST : REPORT_REQUEST_AFTER_READMISSION);
            case Report report -> {
                writer.writeByte(REPORT);
                report.last().writeTo(writer);
                report.memberships().writeTo(writer);
                writer.writeByte(DISK_STATES.indexOf(report.diskState()));
                writer.writeBoolean(report.isRecovering());
                writer.writeBoolean(report.isAuthoritative());
            }
            case Admission admission -> writeTypeAndCounter(writer, ADMISSION, admission.barrierIndex());
            case SnapshotOffer offer -> {
                boolean hasBoundaries = !offer.boundaries().isEmpty();
                writeTypeAndCounter(
                        writer, hasBoundaries ? SNAPSHOT_OFFER_WITH_BOUNDARIES : SNAPSHOT_OFFER, offer.snapshotId());
                offer.position().writeTo(writer);
                offer.committed().writeTo(writer);
                if (hasBoundaries) {
                    LogPosition.writeList(writer, offer.boundaries());
                }
            }
            case SnapshotChunk chunk -> {
                writeTypeAndCounter(writer, SNAPSHOT_CHUNK, chunk.snapshotId());
                writer.writeVarLong(chunk.chunkIndex());
                writer.writeByte(CHUNK_KINDS.indexOf(chunk.kind()));
                writer.writeBytes(chunk.data());
            }
            case SnapshotProgress progress -> {
                writeTypeAndCounter(writer, SNAPSHOT_PROGRESS, progress.snapshotId());
                writer.writeVarLong(progress.receivedChunkCount());
            }
            case SnapshotRequest request -> {
                writeTypeAndCounter(writer, SNAPSHOT_PROGRESS, REQUESTED_SNAPSHOT_ID);
                writer.writeVarLong(request.minIndex());
            }
            case Message.TermStarts(List<LogPosition> positions) -> {
                writer.writeByte(TERM_STARTS);
                LogPosition.writeList(writer, positions);
            }
            case Message.EntryRequest(LogPosition last) -> {
                writer.writeByte(ENTRY_REQUEST);
                last.writeTo(writer);
            }
            case Message.EntryCopy(LogPosition previous, LogEntry entry) -> {
                writer.writeByte(ENTRY_COPY);
                previous.writeTo(writer);
                writeEntry(writer, entry);
            }
            case Message.RetainedLog(LogPosition last) -> {
                writer.writeByte(RETAINED_LOG);
                last.writeTo(writer);
            }
            case Message.RetentionQuery() -> writer.writeByte(RETENTION_QUERY);
            case Message.RetentionLimit(long index) -> writeTypeAndCounter(writer, RETENTION_LIMIT, index);
            case AdmittedProcesses processes -> {
                writer.writeByte(ADMITTED_PROCESSES);
                processes.writeTo(writer);
            }
            case SnapshotAborted aborted -> writeTypeAndCounter(writer, SNAPSHOT_ABORTED, aborted.snapshotId());
        }
    }

    /** Reads a message whose sender was in {@code term}. */
    static Message readMessage(ByteReader reader, long term, PayloadPool payloads) {
        int type = reader.readByte();
        return switch (type) {
            case APPEND -> readAppend(reader, term, payloads);
            case APPEND_ACCEPTED -> new AppendAccepted(reader.readCounter(), reader.readBoolean());
            case APPEND_REJECTED -> new AppendRejected(reader.readCounter(), LogPosition.readFrom(reader));
            case COMMIT -> new Commit(reader.readCounter());
            case LEADER_QUERY -> new LeaderQuery();
            case NOT_LEADER -> new NotLeader(reader.readVarInt());
            case VOTE_REQUEST -> new VoteRequest(reader.readBoolean(), LogPosition.readFrom(reader));
            case VOTE_GRANTED -> new VoteGranted(reader.readBoolean());
            case READ_PROBE -> new ReadProbe(reader.readCounter());
            case READ_CONFIRMED -> new ReadConfirmed(reader.readCounter());
            case REPORT_REQUEST -> new ReportRequest();
            case REPORT_REQUEST_AFTER_READMISSION -> new ReportRequest(/* canEndReadmission= */ false);
            case REPORT ->
                new Report(
                        LogPosition.readFrom(reader),
                        MembershipHistory.readFrom(reader),
                        readDiskState(reader),
                        reader.readBoolean(),
                        reader.readBoolean());
            case ADMISSION -> new Admission(reader.readCounter());
            case SNAPSHOT_OFFER, SNAPSHOT_OFFER_WITH_BOUNDARIES ->
                new SnapshotOffer(
                        reader.readCounter(),
                        LogPosition.readFrom(reader),
                        MembershipRecord.readFrom(reader),
                        type == SNAPSHOT_OFFER ? List.of() : LogPosition.readList(reader));
            case SNAPSHOT_CHUNK ->
                new SnapshotChunk(
                        reader.readCounter(), reader.readCounter(), readChunkKind(reader), reader.readBytes());
            case SNAPSHOT_PROGRESS -> readSnapshotProgress(reader);
            case TERM_STARTS -> new Message.TermStarts(LogPosition.readList(reader));
            case ENTRY_REQUEST -> new Message.EntryRequest(LogPosition.readFrom(reader));
            case ENTRY_COPY -> {
                LogPosition previous = LogPosition.readFrom(reader);
                yield new Message.EntryCopy(previous, readEntry(reader, previous.term(), term, payloads));
            }
            case RETAINED_LOG -> new Message.RetainedLog(LogPosition.readFrom(reader));
            case RETENTION_QUERY -> new Message.RetentionQuery();
            case RETENTION_LIMIT -> new Message.RetentionLimit(reader.readCounter());
            case ADMITTED_PROCESSES -> AdmittedProcesses.readFrom(reader);
            case SNAPSHOT_ABORTED -> new SnapshotAborted(reader.readCounter());
            default -> throw new MalformedDataException("unknown Raft message: type=" + type);
        };
    }

    private static Message readSnapshotProgress(ByteReader reader) {
        long snapshotId = reader.readCounter();
        long counter = reader.readCounter();
        return snapshotId == REQUESTED_SNAPSHOT_ID
                ? new SnapshotRequest(counter)
                : new SnapshotProgress(snapshotId, counter);
    }

    private static DiskState readDiskState(ByteReader reader) {
        int code = reader.readByte();
        if (code >= DISK_STATES.size()) {
            throw new MalformedDataException("unknown disk state: code=" + code);
        }
        return DISK_STATES.get(code);
    }

    private static void writeTypeAndCounter(ByteWriter writer, int type, long counter) {
        writer.writeByte(type);
        writer.writeVarLong(counter);
    }

    private static void writeAppend(ByteWriter writer, Append append) {
        writeTypeAndCounter(writer, APPEND, append.commitIndex());
        append.previous().writeTo(writer);
        writer.writeVarLong(append.entries().size());
        for (int index = 0; index < append.entries().size(); index++) {
            writeEntry(writer, append.entries().get(index));
        }
    }

    private static void writeEntry(ByteWriter writer, LogEntry entry) {
        writer.writeVarLong(entry.term());
        writer.writeByte(entry.type());
        writer.writeBytes(entry.buffer(), 0, entry.length());
    }

    private static Append readAppend(ByteReader reader, long term, PayloadPool payloads) {
        long commitIndex = reader.readCounter();
        LogPosition previous = LogPosition.readFrom(reader);
        int entryCount = reader.readCount();
        if (entryCount == 1) {
            return new Append(previous, commitIndex, List.of(readEntry(reader, previous.term(), term, payloads)));
        }
        var entries = new ArrayList<LogEntry>();
        long previousTerm = previous.term();
        while (entries.size() < entryCount) {
            entries.add(readEntry(reader, previousTerm, term, payloads));
            previousTerm = entries.getLast().term();
        }
        return new Append(previous, commitIndex, entries);
    }

    private static LogEntry readEntry(ByteReader reader, long minTerm, long maxTerm, PayloadPool payloads) {
        long term = reader.readCounter();
        int type = reader.readByte();
        int length = reader.readCount();
        byte[] buffer = payloads.takeBuffer(length);
        System.arraycopy(reader.getBuffer(), reader.skipBytes(length), buffer, 0, length);
        var entry = new LogEntry(term, type, buffer, length);
        validateEntry(entry, minTerm, maxTerm);
        return entry;
    }

    private static void validateEntry(LogEntry entry, long minTerm, long maxTerm) {
        if (entry.term() < minTerm || entry.term() > maxTerm) {
            throw new MalformedDataException(
                    "entry term must be in [%d, %d]: term=%d".formatted(minTerm, maxTerm, entry.term()));
        }
        switch (entry.type()) {
            case LogEntry.COMMAND -> {}
            case LogEntry.BARRIER -> {
                var _ = AdmittedProcesses.decodeBarrier(entry.payload());
            }
            case LogEntry.MEMBERSHIP -> {
                if (Membership.decode(entry.payload()).voters().isEmpty()) {
                    throw new MalformedDataException("membership entry has no voters: term=" + entry.term());
                }
            }
            default -> throw new MalformedDataException("unknown log entry: type=" + entry.type());
        }
    }

    private static SnapshotChunk.Kind readChunkKind(ByteReader reader) {
        int code = reader.readByte();
        if (code >= CHUNK_KINDS.size()) {
            throw new MalformedDataException("unknown kind of snapshot chunk: code=" + code);
        }
        return CHUNK_KINDS.get(code);
    }
}
