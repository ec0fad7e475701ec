package io.twinsite.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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
import io.twinsite.raft.Message.VoteGranted;
import io.twinsite.raft.Message.VoteRequest;
import io.twinsite.raft.link.FrameHeader;
import io.twinsite.raft.link.ShardLoad;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class FrameTest {
    private static final RaftSettings SETTINGS = RaftSettings.createDefault(1_024);
    private static final long HISTORY_ID = 1L << 56;
    private static final long TERM = 7;
    private static final LogPosition POSITION = new LogPosition(6, 1_000_000);
    private static final MembershipRecord RECORD =
            new MembershipRecord(POSITION, new Membership(List.of(1, 2, 300), List.of(4), 2));
    private static final List<Message> MESSAGES = List.of(
            new Append(
                    POSITION,
                    5,
                    List.of(
                            new LogEntry(6, LogEntry.COMMAND, new byte[] {1, 2}),
                            new LogEntry(
                                    TERM,
                                    LogEntry.MEMBERSHIP,
                                    RECORD.membership().encode()))),
            new AppendAccepted(9, true),
            new AppendRejected(8, POSITION),
            new Commit(3),
            new LeaderQuery(),
            new Message.RetentionQuery(),
            new Message.RetentionLimit(13),
            new NotLeader(2),
            new VoteRequest(true, POSITION),
            new VoteGranted(true),
            new ReadProbe(11),
            new ReadConfirmed(12),
            new ReportRequest(),
            new ReportRequest(/* canEndReadmission= */ false),
            new Report(
                    POSITION,
                    MembershipHistory.UNKNOWN.addPending(List.of(RECORD)),
                    DiskState.BOOTSTRAPPING,
                    true,
                    false),
            new Admission(13),
            new SnapshotOffer(14, POSITION, RECORD, List.of()),
            new SnapshotOffer(14, POSITION, RECORD, List.of(new LogPosition(3, 9), new LogPosition(1, 8))),
            new SnapshotChunk(14, 2, SnapshotChunk.Kind.ENTRIES, new byte[] {3}),
            new SnapshotProgress(14, 3),
            new Message.EntryRequest(POSITION),
            new Message.RetainedLog(POSITION),
            new Message.EntryCopy(POSITION, new LogEntry(TERM, LogEntry.COMMAND, new byte[] {4})),
            new AdmittedProcesses(List.of(new AdmittedProcesses.Admitted(3, Long.MAX_VALUE, POSITION))),
            new Message.TermStarts(List.of(new LogPosition(3, 9), new LogPosition(1, 2))),
            new SnapshotAborted(14));
    private static final Frame FRAME = new Frame(
            new FrameHeader(1, 2, 3, 4, true, new ShardLoad(5, 60_000, true, false), false, 0, true),
            MESSAGES.stream()
                    .map(message -> new Envelope(1_023, HISTORY_ID, TERM, message))
                    .toList());

    private record Frame(FrameHeader header, List<Envelope> envelopes) {}

    @Test
    void decodesEveryMessageAsEncoded() {
        assertThat(decodeFrame(encodeFrame())).usingRecursiveComparison().isEqualTo(FRAME);
    }

    @Test
    void addsTwentyFourBytesToSingleEntry() {
        var writer = new ByteWriter();
        var entry = new LogEntry(TERM, LogEntry.COMMAND, new byte[1_000]);

        new Envelope(1_023, HISTORY_ID, TERM, new Append(POSITION, POSITION.index(), List.of(entry))).writeTo(writer);

        assertThat(writer.getSize()).isEqualTo(1_024);
    }

    @Test
    void rejectsUnknownVersions() {
        byte[] frame = encodeFrame();
        frame[0] = 9;
        byte[] state = PersistentState.INITIAL.encode();
        state[0] = 9;

        assertThatThrownBy(() -> decodeFrame(frame))
                .isInstanceOf(MalformedDataException.class)
                .hasMessageContaining("version=9");
        assertThatThrownBy(() -> PersistentState.decode(state))
                .isInstanceOf(MalformedDataException.class)
                .hasMessageContaining("version=9");
    }

    @Test
    void rejectsGroupIdBeyondLimit() {
        assertThatThrownBy(
                        () -> Envelope.readAll(new ByteReader(new byte[] {64, 1, 5}), RaftSettings.createDefault(64)))
                .isInstanceOf(MalformedDataException.class)
                .hasMessageContaining("groupId=64, groupIdLimit=64");
    }

    @Test
    void throwsOnlyMalformedDataExceptionForDamagedFrames() {
        var random = new SplittableRandom(1);
        byte[] original = encodeFrame();
        int rejectedCount = 0;

        for (int attempt = 0; attempt < 50_000; attempt++) {
            byte[] damaged = Arrays.copyOf(
                    original, random.nextBoolean() ? original.length : random.nextInt(1, original.length));
            for (int remaining = random.nextInt(4); remaining > 0; remaining--) {
                damaged[random.nextInt(damaged.length)] = (byte) random.nextInt();
            }
            try {
                decodeFrame(damaged);
            } catch (MalformedDataException expected) {
                rejectedCount++;
            }
        }

        assertThat(rejectedCount).isGreaterThan(25_000);
    }

    private static byte[] encodeFrame() {
        var writer = new ByteWriter();
        FRAME.header().writeTo(writer);
        FRAME.envelopes().forEach(envelope -> envelope.writeTo(writer));
        return writer.toByteArray();
    }

    private static Frame decodeFrame(byte[] bytes) {
        var reader = new ByteReader(bytes);
        return new Frame(FrameHeader.readFrom(reader), Envelope.readAll(reader, SETTINGS));
    }
}
