package io.twinsite.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.ShardId;
import io.twinsite.raft.Message.Append;
import io.twinsite.raft.Message.AppendAccepted;
import io.twinsite.raft.Message.NotLeader;
import io.twinsite.raft.Message.Report;
import io.twinsite.raft.Message.VoteGranted;
import io.twinsite.raft.Message.VoteRequest;
import io.twinsite.raft.link.FrameHeader;
import io.twinsite.raft.link.ShardLoad;
import io.twinsite.scheduler.ShardScheduler;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Plays nodes 2 and 3 against a real node 1, for interleavings that random faults rarely produce. */
class MessageExchangeTest {
    private static final int GROUP = 0;
    private static final long HISTORY_ID = 1;
    private static final long REPORTED_TERM = 5;
    private static final RaftSettings SETTINGS = RaftSettings.createDefault(1);
    private static final Membership MEMBERSHIP = Membership.ofVoters(SimulatedCluster.INITIAL_VOTERS, 2);
    private static final Report EMPTY_REPORT = new Report(
            LogPosition.ZERO,
            new MembershipHistory(new MembershipRecord(LogPosition.ZERO, MEMBERSHIP), List.of()),
            DiskState.INITIALIZED,
            false,
            false);
    private static final Append FIRST_APPEND =
            new Append(LogPosition.ZERO, 0, List.of(new LogEntry(REPORTED_TERM, LogEntry.BARRIER, new byte[0])));

    private final SimulatedCluster cluster = new SimulatedCluster(new SplittableRandom(1), 0, SETTINGS);
    private final SimulatedLogStore logStore = new SimulatedLogStore();
    private final List<Message> replies = new ArrayList<>();
    private final Map<Integer, FrameHeader> lastHeaders = new HashMap<>();
    private final MultiRaft raft = new MultiRaft(
            1,
            ShardId.SINGLE,
            SETTINGS,
            cluster.loop,
            new ShardScheduler(cluster.loop::getMonotonicNanos),
            cluster.random,
            logStore,
            (nodeId, _, buffer, length) -> recordFrame(nodeId, buffer, length),
            new SimulatedNode(1, cluster));
    private long sequence;

    MessageExchangeTest() {
        logStore.putState(
                GROUP,
                new PersistentState(
                                HISTORY_ID,
                                0,
                                0,
                                true,
                                false,
                                MembershipHistory.UNKNOWN,
                                null,
                                List.of(),
                                AdmittedProcesses.NONE,
                                LogPosition.ZERO)
                        .encode());
        raft.bootstrapGroup(GROUP, MEMBERSHIP);
        syncLog();
        raft.tick();
        raft.flush();
    }

    @Test
    void votesOnlyAboveReportedTermAndOncePerTerm() {
        deliverReports();
        var request = new VoteRequest(false, LogPosition.ZERO);

        assertThat(exchangeMessage(2, REPORTED_TERM, request)).isEmpty();
        assertThat(exchangeMessage(2, REPORTED_TERM + 1, request)).containsExactly(new VoteGranted(false));
        assertThat(exchangeMessage(3, REPORTED_TERM + 1, request)).isEmpty();
    }

    @Test
    void ignoresReportAddressedToEarlierBoot() {
        exchangeMessage(2, REPORTED_TERM, EMPTY_REPORT);

        deliverMessage(3, lastHeaders.get(3).senderNonce() + 1, REPORTED_TERM, EMPTY_REPORT);

        assertThat(raft.getStatus(GROUP).isRecovering()).isTrue();
        assertThat(raft.getStatus(GROUP).awaitedNodes()).containsExactly(3);
    }

    @Test
    void acknowledgesOnlyAfterSync() {
        deliverReports();

        deliverMessage(2, lastHeaders.get(2).senderNonce(), REPORTED_TERM, FIRST_APPEND);

        assertThat(replies).isEmpty();
        // A queued acknowledgement would leave with the next heartbeat.
        lastHeaders.remove(2);
        cluster.loop.advanceTime(SETTINGS.getRetryIntervalMillis());
        raft.tick();
        raft.flush();
        assertThat(lastHeaders).containsKey(2);
        assertThat(replies).noneMatch(AppendAccepted.class::isInstance);
        replies.clear();
        syncLog();
        assertThat(replies).containsExactly(new AppendAccepted(1, false));
    }

    @Test
    void commitsEntryOfEarlierTermOnlyThroughEntryOfOwnTerm() {
        deliverReports();
        exchangeMessage(2, REPORTED_TERM, FIRST_APPEND);
        exchangeMessage(2, REPORTED_TERM, new NotLeader(1));
        exchangeMessage(3, REPORTED_TERM + 1, new VoteGranted(false));

        exchangeMessage(3, REPORTED_TERM + 1, new AppendAccepted(1, false));
        assertThat(raft.getStatus(GROUP).commitIndex()).isZero();
        exchangeMessage(3, REPORTED_TERM + 1, new AppendAccepted(2, false));
        assertThat(raft.getStatus(GROUP).commitIndex()).isEqualTo(2);
    }

    @Test
    void awaitsReportOfLearnerThatOnlyAnotherLogNames() {
        var record = new MembershipRecord(new LogPosition(REPORTED_TERM, 1), MEMBERSHIP.addLearner(4));
        var report = new Report(
                record.position(),
                EMPTY_REPORT.memberships().addPending(List.of(record)),
                DiskState.INITIALIZED,
                false,
                false);

        exchangeMessage(2, REPORTED_TERM, report);
        exchangeMessage(3, REPORTED_TERM, EMPTY_REPORT);

        assertThat(raft.getStatus(GROUP).awaitedNodes()).containsExactly(4);
    }

    @Test
    void doesNotCampaignWithOwnUncommittedRemoval() {
        deliverReports();
        var removal = new LogEntry(
                REPORTED_TERM, LogEntry.MEMBERSHIP, MEMBERSHIP.removeMember(1).encode());
        exchangeMessage(2, REPORTED_TERM, new Append(LogPosition.ZERO, 0, List.of(removal)));

        assertThat(exchangeMessage(2, REPORTED_TERM, new NotLeader(1))).isEmpty();
    }

    private void deliverReports() {
        exchangeMessage(2, REPORTED_TERM, EMPTY_REPORT);
        exchangeMessage(3, REPORTED_TERM - 1, EMPTY_REPORT);
    }

    private List<Message> exchangeMessage(int senderId, long term, Message message) {
        deliverMessage(senderId, lastHeaders.get(senderId).senderNonce(), term, message);
        syncLog();
        return replies;
    }

    private void deliverMessage(int senderId, long receiverNonce, long term, Message message) {
        var writer = new ByteWriter();
        sequence++;
        new FrameHeader(
                        senderId,
                        receiverNonce,
                        sequence,
                        lastHeaders.get(senderId).sequence(),
                        true,
                        ShardLoad.IDLE,
                        true,
                        0,
                        true)
                .writeTo(writer);
        new Envelope(GROUP, HISTORY_ID, term, message).writeTo(writer);
        replies.clear();
        raft.receive(senderId, ShardId.SINGLE, writer.getBuffer(), 0, writer.getSize());
        raft.flush();
    }

    private void syncLog() {
        raft.flush();
        while (logStore.needsSync()) {
            logStore.markDurable(logStore.getSubmittedBatch());
            raft.onBatchDurable(logStore.getSubmittedBatch());
            raft.flush();
        }
    }

    private void recordFrame(int receiverId, byte[] buffer, int length) {
        var reader = new ByteReader(buffer, 0, length);
        lastHeaders.put(receiverId, FrameHeader.readFrom(reader));
        Envelope.readAll(reader, SETTINGS).forEach(envelope -> replies.add(envelope.message()));
    }
}
