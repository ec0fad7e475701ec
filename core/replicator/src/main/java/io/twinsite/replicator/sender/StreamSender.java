package io.twinsite.replicator.sender;

import io.twinsite.model.Mutation;
import io.twinsite.replicator.api.ChangeSource;
import io.twinsite.replicator.api.ReplicatorStatus.StreamState;
import io.twinsite.replicator.api.ReplicatorStatus.StreamStatus;
import io.twinsite.replicator.link.Link;
import io.twinsite.replicator.wire.Message;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Tracks one partition's outbound stream across sessions: handshakes, acknowledgements and backlog. */
final class StreamSender {
    private static final long MIN_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final long MAX_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private static final long NOT_REFUSED = Long.MIN_VALUE;

    private final int partition;
    private final ChangeSource source;
    private final SenderContext context;
    private final StreamTimer timer;
    private final ContactMonitor contact;
    private final CommitTimes commitTimes = new CommitTimes();
    /** The last sequence that an earlier leader committed. The age of those is read from the log. */
    private final long inheritedSequence;

    private @Nullable OutboundSession session;
    /** The latest acknowledgement that arrived while the source was still verifying the target's position. */
    private Message.@Nullable Acknowledgement earlyAcknowledgement;

    /** Whether the node at {@link #remoteAddress} has closed a session, and has accepted none since. */
    private boolean isRefused;

    /** When the target first refused the backlog after {@link #checkpoint} for lack of disk space. */
    private long refusalStartNanos = NOT_REFUSED;

    /** The end of a backlog that was refused for so long that it is elided. A full target may lack room for the rest. */
    private long overdueSequence;

    private long leaderContactNanos;
    private long confirmedFrameNumber;
    private int remoteAddress;
    private long retryNanos;
    private long backoffNanos = MIN_BACKOFF_NANOS;
    private long checkpoint;
    private long releasedSequence;
    private long countedSequence;
    private long oldestSequence;
    private long oldestCreatedMillis;

    StreamSender(int partition, ChangeSource source, SenderContext context, StreamTimer timer, ContactMonitor contact) {
        this.partition = partition;
        this.source = source;
        this.context = context;
        this.timer = timer;
        this.inheritedSequence = source.getLastSequence();
        this.countedSequence = inheritedSequence;
        this.contact = contact;
        this.leaderContactNanos = contact.getRunningNanos();
        reportReachability();
    }

    ChangeSource getSource() {
        return source;
    }

    boolean usesLink(Link link) {
        return session != null && session.link == link;
    }

    /** Returns whether there is nothing to do until the next local write. */
    boolean isIdle() {
        return isStreaming() && countUnreleased() == 0;
    }

    boolean isStreaming() {
        return session != null && session.isStreaming();
    }

    /** Closes a session that {@code remoteLeader} makes useless, and returns whether to open one now. */
    boolean prepareSession(int remoteLeader, long nowNanos) {
        // An unknown leader is no reason to leave a session that may still work.
        if (remoteLeader != 0 && remoteLeader != remoteAddress) {
            closeSession();
            remoteAddress = remoteLeader;
            isRefused = false;
            retryNanos = nowNanos;
        } else if (session != null && session.isObsolete()) {
            closeSession();
        }
        return session == null && remoteLeader != 0 && nowNanos >= retryNanos;
    }

    void openSession(SendQueue queue, long nonce) {
        session = new OutboundSession(partition, source, context, queue, nonce);
        confirmedFrameNumber = session.link.getConfirmedFrameNumber();
        session.sendHandshake();
    }

    void closeSession() {
        if (session != null) {
            recordConfirmedFrames();
            session.close();
            session = null;
            earlyAcknowledgement = null;
        }
    }

    void reportReachability() {
        recordConfirmedFrames();
        source.setPeerReachability(contact.getReachability(leaderContactNanos));
    }

    private void recordConfirmedFrames() {
        if (session != null && !isRefused && session.link.getConfirmedFrameNumber() > confirmedFrameNumber) {
            confirmedFrameNumber = session.link.getConfirmedFrameNumber();
            leaderContactNanos = contact.getRunningNanos();
        }
    }

    /** Gives up the messages in transit if other streams may be waiting for their memory. */
    void closeSessionIfBlocking() {
        if (session != null && session.isBlockingOthers()) {
            closeSession();
        }
    }

    void scheduleSession() {
        if (session != null) {
            session.reportBranch();
            session.queue.scheduleSession(session);
        }
    }

    /** Records the mutations committed since the previous call, and returns their number. */
    long recordNewMutations(long nowNanos) {
        long previousSequence = countedSequence;
        countedSequence = source.getLastSequence();
        long mutationCount = countedSequence - previousSequence;
        if (mutationCount > 0) {
            commitTimes.recordCommit(countedSequence, nowNanos);
            timer.recordCommit(countedSequence);
        }
        if (session != null) {
            session.link.recordAppended(mutationCount);
        }
        return mutationCount;
    }

    void rewind() {
        if (session != null) {
            session.rewind();
        }
    }

    void handleMessage(Link link, Message.ToSource message, long nowNanos) {
        OutboundSession current = session;
        if (current == null || current.link != link) {
            return;
        }
        switch (message) {
            case Message.Acknowledgement acknowledgement -> handleAcknowledgement(current, acknowledgement);
            case Message.Opened opened -> handleOpened(current, opened, nowNanos);
            case Message.Closed closed -> {
                isRefused = true;
                if (closed.isDiskFull()) {
                    recordRefusal(nowNanos);
                }
                current.onClosedByTarget();
                retryLater(nowNanos);
            }
            case Message.BranchStored stored -> source.confirmBranch(stored.branchId());
            case Message.BodyRequest request -> current.setRequestedBodies(request.sequences());
        }
        scheduleSession();
    }

    StreamState getState(long nowNanos) {
        if (source.getControls().paused()) {
            return StreamState.PAUSED;
        }
        if (session == null) {
            return StreamState.NO_REMOTE_LEADER;
        }
        if (session.link.isStalled(nowNanos)) {
            return StreamState.LINK_STALLED;
        }
        return session.isStreaming() ? StreamState.STREAMING : StreamState.HANDSHAKING;
    }

    /** Returns the time since the session's link last confirmed a frame, or 0 without a session. */
    long getInactivityNanos(long nowNanos) {
        return session == null ? 0 : session.link.getInactivityNanos(nowNanos);
    }

    /** Returns the backlog's share of the retained bytes, assuming entries of equal size. */
    long estimateBacklogBytes() {
        long retainedCount = Math.max(1, countAfter(0));
        return Math.round(
                (double) source.getRetainedBytes() / (double) retainedCount * (double) countAfter(checkpoint));
    }

    long countUnreleased() {
        return countAfter(releasedSequence);
    }

    StreamStatus getStatus(long nowNanos) {
        long backlogCount = countAfter(checkpoint);
        long lagMillis = backlogCount == 0 ? 0 : computeLagMillis(backlogCount, nowNanos);
        return new StreamStatus(
                partition, getState(nowNanos), backlogCount, estimateBacklogBytes(), countUnreleased(), lagMillis);
    }

    private long countAfter(long sequence) {
        return source.getLastSequence() - Math.max(sequence, source.getTrimmedSequence());
    }

    private long computeLagMillis(long backlogCount, long nowNanos) {
        long sequence = source.getLastSequence() - backlogCount + 1;
        if (sequence > inheritedSequence) {
            return TimeUnit.NANOSECONDS.toMillis(commitTimes.getOldestAgeNanos(nowNanos));
        }
        updateOldestEntry();
        return oldestSequence == 0 ? 0 : Math.max(0, source.getClockMillis() - oldestCreatedMillis);
    }

    /** Reads the creation time of the oldest unacknowledged entry, if that is inherited and in memory. */
    void updateOldestEntry() {
        long sequence = Math.max(checkpoint, source.getTrimmedSequence()) + 1;
        if (sequence > inheritedSequence || sequence == oldestSequence) {
            return;
        }
        List<Mutation> page = source.tryRead(() -> source.readMutations(sequence, 1));
        if (page != null) {
            oldestSequence = sequence;
            oldestCreatedMillis = page.getFirst().createdMillis();
        }
    }

    private void handleOpened(OutboundSession current, Message.Opened opened, long nowNanos) {
        if (opened.nonce() != current.nonce || current.isStreaming()) {
            return;
        }
        isRefused = false;
        // Whatever preceded this message on the link belongs to an earlier session.
        earlyAcknowledgement = null;
        current.setRequestedBodies(List.of());
        source.verifyPosition(opened.position(), verified -> {
            if (session != current) {
                return;
            }
            if (verified) {
                startStreaming(current, opened.position().checkpoint());
            } else {
                retryLater(nowNanos);
            }
        });
    }

    private void startStreaming(OutboundSession current, long targetCheckpoint) {
        setCheckpoint(targetCheckpoint);
        commitTimes.removeThrough(checkpoint);
        timer.recordCheckpoint(checkpoint);
        releasedSequence = Math.min(releasedSequence, targetCheckpoint);
        backoffNanos = MIN_BACKOFF_NANOS;
        current.startStreaming(targetCheckpoint, overdueSequence);
        if (earlyAcknowledgement != null) {
            handleAcknowledgement(current, earlyAcknowledgement);
        }
        scheduleSession();
    }

    private void handleAcknowledgement(OutboundSession current, Message.Acknowledgement acknowledgement) {
        long acknowledged = acknowledgement.checkpoint();
        if (!current.isStreaming()) {
            earlyAcknowledgement = acknowledgement;
        } else if (acknowledged >= checkpoint && acknowledged <= source.getLastSequence() && !current.isObsolete()) {
            context.drainMonitor.recordDrained(acknowledged - checkpoint, current.acknowledgeBatches(acknowledged));
            setCheckpoint(acknowledged);
            commitTimes.removeThrough(checkpoint);
            timer.recordCheckpoint(checkpoint);
            releasedSequence = Math.min(acknowledgement.releasedSequence(), acknowledged);
            source.releaseMutations(releasedSequence);
        }
    }

    private void setCheckpoint(long newCheckpoint) {
        if (newCheckpoint != checkpoint) {
            refusalStartNanos = NOT_REFUSED;
        }
        checkpoint = newCheckpoint;
    }

    private void recordRefusal(long nowNanos) {
        if (countAfter(checkpoint) == 0) {
            refusalStartNanos = NOT_REFUSED;
        } else if (refusalStartNanos == NOT_REFUSED) {
            refusalStartNanos = nowNanos;
        } else if (context.drainMonitor.isOverdue(nowNanos - refusalStartNanos)) {
            overdueSequence = source.getLastSequence();
        }
    }

    private void retryLater(long nowNanos) {
        closeSession();
        retryNanos = nowNanos + backoffNanos;
        backoffNanos = Math.min(MAX_BACKOFF_NANOS, backoffNanos * 2);
    }
}
