package io.twinsite.raft;

import io.twinsite.raft.GroupStatus.FollowerStatus;
import io.twinsite.raft.Message.Admission;
import io.twinsite.raft.Message.Append;
import io.twinsite.raft.Message.AppendAccepted;
import io.twinsite.raft.Message.AppendRejected;
import io.twinsite.raft.Message.Commit;
import io.twinsite.raft.Message.ReadConfirmed;
import io.twinsite.raft.Message.SnapshotAborted;
import io.twinsite.raft.Message.SnapshotProgress;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The leader's record of one other replica, and the sender that brings that replica up to date. */
final class FollowerProgress {
    /** In a busy group, the next append carries the commit index within this time, which saves a message. */
    private static final long COMMIT_MESSAGE_DELAY_MILLIS = 40;

    private enum State {
        /** Searches for the end of the common prefix with empty appends. */
        PROBING,
        /** Sends entries without waiting for acknowledgements. */
        REPLICATING,
        /** Sends a snapshot, or waits for an export slot. */
        SNAPSHOTTING,
        /** The leadership has ended, or the replica was removed. */
        CLOSED
    }

    final Peer peer;
    private final Replica replica;
    private final RaftContext shard;
    private final GroupLog log;
    private final AppendWindow window;
    private State state = State.REPLICATING;
    private @Nullable SnapshotSender snapshot;

    private long nextIndex;
    private long matchIndex;
    private long sentCommitIndex;
    private long confirmedReadRound;
    private boolean isProbeDue;
    private long probeMillis;
    private long lastProgressMillis;

    /** Whether the entries from {@link #nextIndex} on wait for the shard's spare work. See {@link RoundSender}. */
    private boolean isDeferring;

    /** The last index whose acknowledgement was requested as urgent. */
    private long urgentIndex;

    /** The index whose acknowledgement ends the present measurement of the peer's latency, or 0. */
    private long timedIndex;

    private long timedNanos;

    private boolean isRecovering;

    /** Whether the replica has requested a report, and has not shown since that it counts toward a quorum. */
    private boolean isAwaitingReport;

    /** The entry whose commit admits the recovering replica, or 0. It was appended after the replica's boot. */
    private long barrierIndex;

    private boolean isAdmissionSent;

    /** When the barrier's commit is overdue, or {@link Long#MAX_VALUE} once a confirmation was requested instead. */
    private long barrierDeadlineMillis;

    /** The barrier after whose append both other voters have confirmed the leadership. */
    private long confirmedBarrierIndex;

    /** Whether the snapshot replaces damaged state, so that an acknowledgement does not make it unnecessary. */
    private boolean isRepairing;

    /** A damaged replica repeats its request for as long as it needs a snapshot. */
    private long repairRequestExpiryMillis;

    private long minRepairIndex;

    /**
     * The index after which the replica will need entries: the end of its log or of its snapshot, or the base index
     * until it has answered. Unlike {@link #matchIndex}, it is an estimate, and outlasts the replica's restart.
     */
    private long storedIndex;

    FollowerProgress(Replica replica, Peer peer, FollowerSet followers) {
        this.replica = replica;
        this.shard = replica.shard;
        this.log = replica.log;
        this.peer = peer;
        this.window = new AppendWindow(log, peer, () -> followers.isSpareVoter(this), this::sendPending);
        // The last entry is the one that started the term or added this replica.
        this.nextIndex = log.getLastIndex();
        this.storedIndex = log.getBaseIndex();
        recordProgress();
    }

    long getMatchIndex() {
        return matchIndex;
    }

    /** Returns the index up to which this replica counts toward a quorum. */
    long getQuorumIndex() {
        return isRecovering ? 0 : matchIndex;
    }

    long getConfirmedReadRound() {
        return confirmedReadRound;
    }

    boolean isAvailable() {
        return peer.isReachable() && !isRecovering && !isAwaitingReport;
    }

    boolean isCaughtUp() {
        return isAvailable()
                && state == State.REPLICATING
                && !isRepairRequested()
                && (isDeferring || nextIndex > replica.getCommitIndex())
                && matchIndex
                        >= Math.max(
                                1,
                                replica.getMemberships().committed().position().index());
    }

    /** Returns whether a commit can depend on this replica. */
    boolean isKeepingUp() {
        return isCaughtUp() && (matchIndex == nextIndex - 1 || !isAcknowledgementOverdue());
    }

    /** Withholds new entries until {@link #sendDeferredEntries} or {@link #expediteEntries}. */
    void deferEntries() {
        if (!isDeferring && matchIndex == nextIndex - 1) {
            recordProgress();
        }
        isDeferring = true;
        shard.deferringGroups.add(replica.groupId);
    }

    void sendDeferredEntries() {
        if (isDeferring) {
            sendAppends(/* isDeferred= */ true);
            isDeferring = false;
            if (peer.latency.needsSample(shard.getFlushNanos()) || !peer.currentWindow.isMostlyFree()) {
                requestAcknowledgement();
            }
        }
    }

    /** Sends the entries that the replica lacks, and asks it to acknowledge them and all earlier ones at once. */
    void expediteEntries() {
        if (state == State.REPLICATING && peer.isReachable()) {
            sendAppends(/* isDeferred= */ false);
            isDeferring = false;
            requestAcknowledgement();
        }
    }

    boolean isAcknowledgementOverdue() {
        return matchIndex < log.getLastIndex()
                && shard.getNowMillis() - lastProgressMillis >= shard.settings.getRetryIntervalMillis();
    }

    boolean needsEntries() {
        return peer.isReachable() && state != State.SNAPSHOTTING && matchIndex < log.getLastIndex();
    }

    boolean needsBarrier() {
        return isRecovering && barrierIndex == 0;
    }

    void setBarrierIndex(long index) {
        barrierIndex = index;
        isAdmissionSent = false;
        barrierDeadlineMillis = shard.getNowMillis() + shard.settings.getRetryIntervalMillis();
    }

    /**
     * Admits the replica by a read-index round if its barrier does not commit, as when the third voter's disk is full.
     * That round also proves that no replica had a higher term at this one's boot, and needs no disk space.
     */
    void confirmOverdueBarrier(ReadIndexQueue reads) {
        long index = barrierIndex;
        if (index > replica.getCommitIndex()
                && shard.getNowMillis() >= barrierDeadlineMillis
                && replica.getMemberships().hasOnlyThreeCandidates(replica.getTerm())) {
            barrierDeadlineMillis = Long.MAX_VALUE;
            reads.addRequest(0, isConfirmed -> {
                if (isConfirmed && replica.getMemberships().hasOnlyThreeCandidates(replica.getTerm())) {
                    confirmedBarrierIndex = index;
                }
            });
        }
    }

    /** Returns the highest index that may leave the cache without costing this replica a read from the log store. */
    long getEvictionLimit() {
        return state == State.REPLICATING && peer.isReachable() && log.isCached(nextIndex)
                ? nextIndex - 1
                : Long.MAX_VALUE;
    }

    /** Returns the highest index that may be compacted without causing a snapshot that {@code retention} avoids. */
    long getCompactionLimit(LogRetention retention) {
        boolean isRetained = switch (retention) {
            case ALL_MEMBERS -> true;
            case PROGRESSING_MEMBERS -> isProgressing();
            case NONE -> false;
        };
        return isRetained && storedIndex >= log.getBaseIndex() ? storedIndex : Long.MAX_VALUE;
    }

    /** Has a snapshot in progress carry its entries through {@code index}. Returns the limit on compaction until it has. */
    long releaseSnapshotEntries(long index) {
        return snapshot != null && snapshot.isAccepted() && index > storedIndex && snapshot.entries.requestRelease()
                ? storedIndex
                : Long.MAX_VALUE;
    }

    FollowerStatus getStatus() {
        return new FollowerStatus(
                peer.nodeId,
                matchIndex,
                peer.isReachable(),
                isRecovering,
                state == State.SNAPSHOTTING,
                isCaughtUp() && !isAcknowledgementOverdue());
    }

    void requestProbe() {
        isProbeDue = true;
    }

    void recordReportRequest() {
        isAwaitingReport = true;
        requestProbe();
    }

    void onPeerEvent(Peer.Event event) {
        switch (event) {
            case REACHABLE -> requestProbe();
            case UNREACHABLE -> {
                if (snapshot == null || !snapshot.isAccepted()) {
                    startProbing(nextIndex);
                }
            }
            case RESTARTED -> {
                matchIndex = 0;
                barrierIndex = 0;
                isRecovering = false;
                startProbing(nextIndex);
            }
            case FRAME_LOST -> {}
        }
    }

    void receive(Message.ToLeader message) {
        switch (message) {
            case AppendAccepted accepted -> onAccepted(accepted);
            case ReadConfirmed(long round) -> {
                confirmedReadRound = Math.max(confirmedReadRound, round);
                isAwaitingReport = false;
            }
            case AppendRejected rejected -> onRejected(rejected);
            case Message.SnapshotRequest(long minIndex) -> {
                if (!isRepairing) {
                    minRepairIndex = minIndex;
                    repairRequestExpiryMillis = shard.getNowMillis() + shard.settings.getSettleTimeMillis();
                }
            }
            case SnapshotProgress progress -> {
                if (snapshot != null) {
                    snapshot.onProgress(progress);
                    storedIndex = snapshot.entries.getLastSentIndex();
                } else if (state == State.PROBING) {
                    recordProgress();
                }
            }
            case SnapshotAborted(long snapshotId) -> {
                if (snapshot != null && snapshot.snapshotId == snapshotId) {
                    startProbing(snapshot.entries.getLastSentIndex() + 1);
                }
            }
        }
    }

    /** Runs the timers, and returns whether anything is outstanding. */
    boolean tick() {
        if (!peer.isReachable()) {
            if (snapshot != null && snapshot.mustBeAbandoned()) {
                startProbing(nextIndex);
            }
            return snapshot != null;
        }
        startRequestedRepair();
        boolean isAwaitingReply =
                state != State.REPLICATING || matchIndex < nextIndex - 1 || isRecovering || isAwaitingReport;
        if (isAwaitingReply && shard.getNowMillis() >= probeMillis) {
            // An empty append finds out whether entries were lost or are only slow, and duplicates nothing.
            isProbeDue = true;
            isAdmissionSent = false;
        }
        sendPending();
        boolean isCommitUnsent = state == State.REPLICATING && getDeliverableCommitIndex() > sentCommitIndex;
        if (isCommitUnsent && shard.getNowMillis() - lastProgressMillis >= COMMIT_MESSAGE_DELAY_MILLIS) {
            sentCommitIndex = getDeliverableCommitIndex();
            replica.send(peer, new Commit(sentCommitIndex));
        }
        return isAwaitingReply || isCommitUnsent || matchIndex < log.getLastIndex() || isRepairRequested();
    }

    void sendPending() {
        if (!peer.isReachable() || state == State.CLOSED) {
            return;
        }
        if (state == State.SNAPSHOTTING) {
            sendSnapshot();
        }
        if (state != State.SNAPSHOTTING && (!isDeferring || isProbeDue)) {
            sendAppends(/* isDeferred= */ false);
        }
        if (barrierIndex != 0
                && !isAdmissionSent
                && Math.min(matchIndex, Math.max(replica.getCommitIndex(), confirmedBarrierIndex)) >= barrierIndex) {
            isAdmissionSent = true;
            replica.send(peer, new Admission(barrierIndex));
        }
    }

    void close() {
        releaseResources();
        state = State.CLOSED;
    }

    private boolean isRepairRequested() {
        return shard.getNowMillis() < repairRequestExpiryMillis;
    }

    private boolean isProgressing() {
        long progressMillis = Math.max(lastProgressMillis, peer.catchUpSweep.getLastAdvanceMillis());
        return snapshot != null
                || (peer.isReachable()
                        && shard.getNowMillis() - progressMillis < shard.settings.getStallTimeoutMillis());
    }

    // A damaged replica receives entries until its snapshot can start, because commits may need it.
    private void startRequestedRepair() {
        if (state == State.REPLICATING
                && isRepairRequested()
                && replica.stateMachine.getAppliedIndex() >= minRepairIndex
                && SnapshotSender.canStart(replica)) {
            repairRequestExpiryMillis = 0;
            startSnapshot();
            isRepairing = true;
        }
    }

    private void releaseResources() {
        isRepairing = false;
        isDeferring = false;
        urgentIndex = 0;
        timedIndex = 0;
        window.releaseThrough(Long.MAX_VALUE);
        if (snapshot != null) {
            snapshot.close();
            snapshot = null;
        }
    }

    private void onAccepted(AppendAccepted accepted) {
        long index = accepted.matchIndex();
        if (isRepairing || index > log.getLastIndex() || (state != State.REPLICATING && index < log.getBaseIndex())) {
            return;
        }
        isRecovering = accepted.isRecovering();
        isAwaitingReport = false;
        if (!isRecovering) {
            barrierIndex = 0;
        }
        if (state != State.REPLICATING) {
            releaseResources();
            state = State.REPLICATING;
            matchIndex = index;
            nextIndex = index + 1;
            recordProgress();
        } else if (index > matchIndex) {
            matchIndex = index;
            nextIndex = Math.max(nextIndex, index + 1);
            window.releaseThrough(index);
            recordProgress();
            if (timedIndex != 0 && index >= timedIndex) {
                timedIndex = 0;
                peer.latency.recordSample(timedNanos, shard.getMonotonicNanos());
            }
        }
        storedIndex = matchIndex;
    }

    private void onRejected(AppendRejected rejected) {
        if (state == State.SNAPSHOTTING || (state == State.PROBING && rejected.previousIndex() != nextIndex - 1)) {
            return;
        }
        // Unlike in plain Raft, a follower may lose acknowledged entries, so the match index may decrease.
        long possibleMatch = log.findPossibleMatch(rejected.hint());
        matchIndex = Math.clamp(possibleMatch, 0, matchIndex);
        storedIndex = Math.min(storedIndex, possibleMatch);
        startProbing(possibleMatch + 1);
        if (possibleMatch < log.getBaseIndex()) {
            startSnapshot();
        }
    }

    private void startProbing(long index) {
        releaseResources();
        state = State.PROBING;
        nextIndex = index;
        sentCommitIndex = 0;
        isProbeDue = true;
        recordProgress();
    }

    private void startSnapshot() {
        startProbing(nextIndex);
        state = State.SNAPSHOTTING;
    }

    private void sendAppends(boolean isDeferred) {
        if (nextIndex <= log.getBaseIndex()) {
            startProbing(log.getBaseIndex() + 1);
        }
        while (state == State.REPLICATING && nextIndex <= log.getLastIndex()) {
            if (nextIndex <= log.getUnreadableIndex()) {
                startSnapshot();
                return;
            }
            List<LogEntry> entries = window.acquireEntries(nextIndex);
            if (entries.isEmpty()) {
                break;
            }
            if (matchIndex == nextIndex - 1) {
                recordProgress();
            }
            if (!isDeferring && nextIndex <= replica.getCommitIndex()) {
                peer.recordCatchUp();
            }
            sendAppend(entries);
            if (!isDeferred) {
                requestAcknowledgement();
            }
        }
        if (isProbeDue) {
            isProbeDue = false;
            probeMillis = shard.getNowMillis() + shard.settings.getRetryIntervalMillis();
            sendAppend(List.of());
            peer.requestAcknowledgement(replica.groupId);
        }
    }

    private void requestAcknowledgement() {
        long sentIndex = nextIndex - 1;
        if (state == State.REPLICATING && sentIndex > Math.max(matchIndex, urgentIndex)) {
            urgentIndex = sentIndex;
            peer.requestAcknowledgement(replica.groupId);
            if (timedIndex == 0) {
                timedIndex = sentIndex;
                timedNanos = shard.getFlushNanos();
            }
        }
    }

    private void sendAppend(List<LogEntry> entries) {
        // A commit index beyond the follower's log would make it treat deferred entries as a catch-up.
        long commitIndex = isDeferring ? getDeliverableCommitIndex() : replica.getCommitIndex();
        replica.send(peer, new Append(log.getPosition(nextIndex - 1), commitIndex, entries));
        nextIndex += entries.size();
        sentCommitIndex = Math.min(commitIndex, nextIndex - 1);
    }

    private void sendSnapshot() {
        if (snapshot == null) {
            if (SnapshotSender.canStart(replica)) {
                snapshot = new SnapshotSender(replica, peer);
                storedIndex = snapshot.entries.getLastSentIndex();
            }
        } else if (snapshot.isComplete() || snapshot.mustBeAbandoned()) {
            startProbing(snapshot.entries.getLastSentIndex() + 1);
        } else {
            snapshot.sendPending();
        }
    }

    private long getDeliverableCommitIndex() {
        return Math.min(replica.getCommitIndex(), nextIndex - 1);
    }

    private void recordProgress() {
        lastProgressMillis = shard.getNowMillis();
        probeMillis = lastProgressMillis + shard.settings.getRetryIntervalMillis();
    }
}
