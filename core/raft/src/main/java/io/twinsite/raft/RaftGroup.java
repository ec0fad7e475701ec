package io.twinsite.raft;

import io.twinsite.raft.Message.LeaderQuery;
import io.twinsite.raft.Message.NotLeader;
import io.twinsite.raft.Message.Report;
import io.twinsite.raft.Message.ReportRequest;
import io.twinsite.raft.Message.VoteGranted;
import io.twinsite.raft.Message.VoteRequest;
import io.twinsite.raft.flow.ApplyQueue;
import io.twinsite.scheduler.WorkClass;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Routes one group's messages, peer events and timers to its roles, and switches between them. */
final class RaftGroup implements ReplicatedLog {
    final Replica replica;
    final Recovery readmission;
    final Follower follower;
    final Election election;
    private final RaftContext shard;
    private final LocalRebuild localRebuild;
    private final LearnerEntries learnerEntries;
    private final RetentionTracker retentionTracker;
    private final SalvageRunner salvage;
    private final LossAcceptanceRunner lossAcceptance;
    private final Runnable progressListener = this::onLogProgress;
    private @Nullable Leader leader;
    private @Nullable Long firstFollowedMillis;

    /** The membership of a forced recovery that waits for an import or a salvage. */
    private @Nullable Membership forcedMembership;

    /** Whether a bootstrap is not yet durable. Until it is, its term must not reach another replica. */
    private boolean isAwaitingSync;

    private boolean hasBootstrappedSinceBoot;

    private boolean isHistoryUnconfirmed = true;

    /** The entries up to this index precede the latest restart of another replica, and cannot confirm the history. */
    private long unconfirmedIndex;

    RaftGroup(int groupId, RaftContext shard) {
        this.shard = shard;
        this.replica = new Replica(groupId, shard, shard.host.openStateMachine(groupId, this));
        this.readmission = new Recovery(replica, this::isAuthoritative);
        this.follower = new Follower(replica, readmission);
        this.localRebuild = new LocalRebuild(replica, follower.snapshots);
        this.election = new Election(replica, readmission, this::becomeLeader);
        this.learnerEntries = new LearnerEntries(replica, election, readmission);
        this.retentionTracker = new RetentionTracker(replica);
        this.salvage = new SalvageRunner(replica);
        this.lossAcceptance = new LossAcceptanceRunner(replica);
        follower.snapshots.resumeImport();
        markDirty();
    }

    @Override
    public byte[] allocatePayload(int length) {
        return replica.shard.payloads.takeBuffer(length);
    }

    @Override
    public long propose(byte[] buffer, int length) {
        Leader acquiredLeader = requireAcquiredLeader();
        // The operation that met the damage may have left half of its effects in the payload.
        return replica.isDamaged() ? 0 : acquiredLeader.appendEntry(LogEntry.COMMAND, buffer, length);
    }

    @Override
    public Supplier<ProposalOutcome> watchProposal(long index) {
        return new ProposalWatch(replica, index);
    }

    @Override
    public void requestReadIndex(ReadIndexCallback callback) {
        requireAcquiredLeader().reads.addRequest(replica.getCommitIndex(), callback);
        shard.rounds.requestRound();
        markDirty();
    }

    @Override
    public boolean isTransferringLeadership() {
        return leader != null && leader.transfer.isActive();
    }

    @Override
    public boolean isProofRequired() {
        return Bootstrap.isProofRequired(replica);
    }

    @Override
    public long getHistoryId() {
        return Bootstrap.isLegacyHistory(replica) ? 0 : replica.getHistoryId();
    }

    @Override
    public long getRecoveryEpoch() {
        return RecoveryEpochs.getEpoch(replica.getTerm());
    }

    @Override
    public long getMillisSinceFirstLeader() {
        return firstFollowedMillis == null ? 0 : shard.getNowMillis() - firstFollowedMillis;
    }

    @Override
    public boolean isHistoryUnconfirmed() {
        return isHistoryUnconfirmed;
    }

    @Override
    public void confirmHistory(long index) {
        // An entry of an earlier term may have come from an old disk.
        if (isHistoryUnconfirmed
                && index > unconfirmedIndex
                && getLeaderId() != 0
                && !readmission.isRecovering()
                && replica.log.getPosition(index).term() == replica.getTerm()) {
            isHistoryUnconfirmed = false;
        }
    }

    @Override
    public long getRecoveredIndex() {
        return replica.log.getRecoveredIndex();
    }

    @Override
    public long findEntryTerm(long index) {
        return index > replica.log.getBaseIndex() && index <= replica.log.getLastIndex()
                ? replica.log.getPosition(index).term()
                : 0;
    }

    @Override
    public byte @Nullable [] tryReadPayload(long index) {
        LogEntry entry = replica.log.tryReadEntry(index, WorkClass.CATCH_UP);
        if (entry == null) {
            return null;
        }
        return entry.type() == LogEntry.COMMAND ? entry.payload() : new byte[0];
    }

    @Override
    public void reportDamage(String cause) {
        replica.markStateUnreadable(cause);
    }

    @Override
    public boolean isDamaged() {
        return replica.isDamaged();
    }

    @Nullable
    Leader getLeader() {
        return leader;
    }

    int getLeaderId() {
        return leader != null ? shard.nodeId : follower.getLeaderId();
    }

    /** Returns whether the replica has no part in its group, and only answers requests. */
    boolean isRemoved() {
        return getLeaderId() == 0
                && !isMember()
                && !(replica.hasData() && replica.getMemberships().isKnown());
    }

    void markDirty() {
        shard.dirtyGroups.add(replica.groupId);
    }

    /** Returns whether the replica ignores all messages while it installs a snapshot or prepares a recovery. */
    boolean isSuspended() {
        return follower.snapshots.isFinishing() || salvage.isRunning() || lossAcceptance.isRunning();
    }

    boolean hasStableState() {
        return replica.hasStableState() && replica.hasData() && !follower.snapshots.isActive() && !isSuspended();
    }

    void receive(Peer sender, Envelope envelope) {
        if (follower.snapshots.isFinishing() && envelope.message() instanceof Message.Append) {
            follower.snapshots.reportFinishing(sender);
        } else if (follower.snapshots.isFinishing()
                && envelope.message() instanceof Message.SnapshotChunk chunk
                && envelope.term() == replica.getTerm()
                && sender.nodeId == follower.getLeaderId()) {
            follower.snapshots.onChunk(sender, chunk);
        }
        if (isAwaitingSync || isSuspended()) {
            return;
        }
        markDirty();
        if (replica.isForeignHistory(envelope.historyId())) {
            receiveForeignMessage(sender, envelope);
        } else {
            receiveMessage(sender, envelope.term(), envelope.message());
        }
    }

    /** Only reports pass between two histories, until this replica joins the sender's. */
    private void receiveForeignMessage(Peer sender, Envelope envelope) {
        Message message = envelope.message();
        if (replica.getHistoryId() == Replica.NO_HISTORY) {
            joinHistory(sender, envelope);
        } else if (message instanceof Report report) {
            recordReport(sender, envelope.historyId(), report);
            if (mustJoinHistory(envelope.term(), report)) {
                joinHistory(sender, envelope);
            }
        } else if (message instanceof ReportRequest) {
            readmission.sendReport(sender);
        } else if (message instanceof Message.Request) {
            replica.send(sender, new ReportRequest());
        }
    }

    private boolean mustJoinHistory(long term, Report report) {
        if (!report.isAuthoritative()) {
            return replica.isEmpty() && report.diskState() != DiskState.UNINITIALIZED;
        }
        // If both histories have a quorum, the higher term wins, as it does in routing and placement.
        return term > replica.getTerm() || (getLeaderId() == 0 && readmission.canAbandonHistory());
    }

    private void joinHistory(Peer sender, Envelope envelope) {
        resetReplica(() -> {
            election.forgetVote();
            replica.replaceHistory(envelope.historyId());
        });
        if (!salvage.isRunning()) {
            receiveMessage(sender, envelope.term(), envelope.message());
        }
    }

    private void receiveMessage(Peer sender, long term, Message message) {
        if (term > replica.getTerm()) {
            advanceTerm(term, message);
        }
        if (salvage.isRunning()) {
            return;
        }
        boolean isValidInAnyTerm = message instanceof ReportRequest
                || ((message instanceof Report
                                || message instanceof Message.TermStarts
                                || message instanceof AdmittedProcesses)
                        && RecoveryEpochs.isSameEpoch(term, replica.getTerm()));
        if (term == replica.getTerm() || isValidInAnyTerm) {
            dispatchMessage(sender, message);
            if (leader == null) {
                readmission.restartIfSuperseded();
            }
            if (!salvage.isRunning()) {
                onLogProgress();
            }
        } else if (message instanceof Message.Request) {
            describeLeadership(sender);
        }
    }

    void onPeerEvent(Peer peer, Peer.Event event) {
        if (leader != null) {
            leader.onPeerEvent(peer, event);
        } else if (event == Peer.Event.REACHABLE) {
            readmission.expediteRequests();
        } else if (peer.nodeId == follower.getLeaderId() && event == Peer.Event.FRAME_LOST) {
            follower.queryLeader();
        } else if (peer.nodeId == follower.getLeaderId()) {
            forgetLeader(0);
        }
        markDirty();
    }

    /** Runs the timers, and returns whether the group needs further ticks. */
    boolean tick() {
        salvage.tick();
        lossAcceptance.tick();
        continueForcedRecovery();
        if (isAwaitingSync || isSuspended()) {
            return true;
        }
        if (replica.hasApplicableEntries() && !tryDelayApply()) {
            onLogProgress();
            markDirty();
        }
        if (leader != null && leader.mustStepDown()) {
            forgetLeader(0);
        }
        if (leader != null) {
            return leader.tick();
        }
        if (replica.isDamaged() && !replica.hasData() && !follower.snapshots.isActive()) {
            replica.discardData();
        }
        localRebuild.tick();
        boolean hasLeader = follower.getLeaderId() != 0;
        boolean needsReports = hasLeader ? readmission.isRecovering() || replica.isMembershipUncertain() : !isRemoved();
        if (needsReports) {
            readmission.requestReports();
        }
        if (!hasLeader) {
            election.tick();
        }
        return follower.tick() || needsReports;
    }

    void flush() {
        if (leader != null && replica.isDamaged() && leader.isAcquired()) {
            forgetLeader(0);
        }
        if (leader != null) {
            leader.flush();
            int successorId = leader.getReadySuccessorId();
            if (successorId != 0) {
                forgetLeader(successorId);
            }
        }
        follower.flush();
        replica.saveFirstCommitOfTerm();
        replica.log.watchDurability(progressListener);
    }

    void compactLog(long durableIndex, LogRetention retention) {
        if (replica.isMembershipUncertain() || salvage.isRunning()) {
            return;
        }
        replica.saveTermStarts(TermBoundaries.listBoundaries(replica));
        // Without a leader to replace the state, the unapplied entries may be the last copy.
        if (replica.isDamaged()
                && retention == LogRetention.NONE
                && leader == null
                && follower.getLeaderId() != 0
                && !follower.snapshots.isActive()) {
            replica.log.compactThrough(replica.getCommitIndex());
        }
        long index = Math.min(durableIndex, Math.min(replica.getAppliedIndex(), replica.getCommitIndex()));
        if (leader != null) {
            index = leader.limitCompaction(index, retention);
        } else if (retention == LogRetention.ALL_MEMBERS) {
            index = retentionTracker.limitCompaction(index, follower.getLeaderId());
        }
        replica.log.compactThrough(index);
    }

    void forceRecovery(List<Integer> survivors) {
        forcedMembership = Bootstrap.createMembership(replica, survivors);
        continueForcedRecovery();
        markDirty();
    }

    private void continueForcedRecovery() {
        Membership membership = forcedMembership;
        if (membership == null || isSuspended()) {
            return;
        }
        leaveRoles();
        replica.recordRetainedLog();
        if (replica.isDamaged()) {
            salvage.saveWrites(() -> lossAcceptance.acceptLoss(() -> startEpoch(membership)));
        } else {
            startEpoch(membership);
        }
    }

    private void startEpoch(Membership membership) {
        forcedMembership = null;
        Bootstrap.startEpoch(replica, membership);
        markHistoryUnconfirmed();
        completeBootstrap();
    }

    private boolean isAuthoritative() {
        return leader != null || (hasBootstrappedSinceBoot && replica.getDiskState() == DiskState.BOOTSTRAPPING);
    }

    private void completeBootstrap() {
        hasBootstrappedSinceBoot = true;
        readmission.trustDisk();
        election.schedulePreVote();
        isAwaitingSync = true;
        long bootstrapTerm = replica.getTerm();
        shard.durability.runWhenDurable(() -> isAwaitingSync = replica.getTerm() != bootstrapTerm);
    }

    private void dispatchMessage(Peer sender, Message message) {
        switch (message) {
            case Message.FromLeader fromLeader -> onLeaderMessage(sender, fromLeader);
            case Message.ToLeader toLeader -> {
                if (leader != null) {
                    leader.receive(sender, toLeader);
                }
            }
            case LeaderQuery() -> describeLeadership(sender);
            case NotLeader(int successorId) -> {
                if (sender.nodeId == follower.getLeaderId()) {
                    forgetLeader(successorId);
                }
            }
            case VoteRequest request -> onVoteRequest(sender, request);
            case VoteGranted granted -> {
                readmission.reports.removeReport(sender.nodeId); // It may predate the end of the voter's recovery.
                election.onVoteGranted(sender, granted);
            }
            case ReportRequest request -> onReportRequest(sender, request);
            case Report report -> onReport(sender, report);
            case Message.TermStarts(List<LogPosition> positions) -> readmission.forks.checkBoundaries(positions);
            case Message.RetainedLog _ -> {}
            case Message.RetentionQuery() -> {
                if (leader != null) {
                    replica.send(
                            sender, new Message.RetentionLimit(leader.getCompactionLimit(LogRetention.ALL_MEMBERS)));
                }
            }
            case Message.RetentionLimit(long index) -> retentionTracker.recordLimit(index);
            case AdmittedProcesses processes -> replica.mergeAdmittedProcesses(processes);
            case Message.EntryRequest request -> learnerEntries.onRequest(sender, request);
            case Message.EntryCopy copy -> {
                if (getLeaderId() == 0) {
                    learnerEntries.onCopy(sender, copy);
                }
            }
        }
    }

    private void onReportRequest(Peer sender, ReportRequest request) {
        if (leader != null && leader.isAcquired()) {
            leader.sendConfirmedReport(sender);
            return;
        }
        if (request.canEndReadmission()) {
            // The report may let a voter with an old disk elect a log that lacks committed entries.
            markHistoryUnconfirmed();
        }
        election.onReportRequested();
        readmission.sendReport(sender);
        if (leader != null) {
            leader.requestProbe(sender);
        }
    }

    private void recordFirstLeader() {
        if (firstFollowedMillis == null) {
            firstFollowedMillis = shard.getNowMillis();
        }
    }

    private void markHistoryUnconfirmed() {
        isHistoryUnconfirmed = true;
        unconfirmedIndex = replica.log.getLastIndex();
    }

    private void onLeaderMessage(Peer sender, Message.FromLeader message) {
        if (leader != null) {
            throw new IllegalStateException("two leaders in one term: groupId=%d, term=%d, otherLeaderId=%d"
                    .formatted(replica.groupId, replica.getTerm(), sender.nodeId));
        }
        boolean isForked = readmission.forks.checkLeaderMessage(message);
        if (!isForked && readmission.forks.needsSalvage(message)) {
            // The replica keeps its data and its part in the quorum. The leader repeats the message.
            leaveRoles();
            salvage.saveWrites(readmission.forks::markLogSalvaged);
        } else if (replica.getMemberships().isKnown() && !isForked) {
            election.onLeaderKnown();
            recordFirstLeader();
            follower.receive(sender, message);
        } else {
            // Invariant: a replica that holds data knows whom to ask whether it has been removed.
            // A forked replica needs the membership of the leader's branch.
            replica.send(sender, new ReportRequest());
        }
    }

    private void onVoteRequest(Peer candidate, VoteRequest request) {
        if (leader != null) {
            describeLeadership(candidate);
        } else if (readmission.isRecovering()) {
            // After the loss of a disk, the candidate may be the only member that this replica knows of.
            replica.send(candidate, new ReportRequest());
        } else if (follower.getLeaderId() == 0) {
            election.onVoteRequest(candidate, request);
        }
    }

    private void onReport(Peer sender, Report report) {
        if (leader != null) {
            return;
        }
        if (mustLeaveBranch(report.memberships())) {
            resetReplica(() -> replica.adoptCommitted(report.memberships().committed()));
            return;
        }
        recordReport(sender, replica.getHistoryId(), report);
        // A new learner is in no membership of its own log yet, so only its leader can declare it removed.
        boolean mayDeclareRemoval = follower.getLeaderId() == 0 || follower.getLeaderId() == sender.nodeId;
        boolean isExcluded =
                report.memberships().isKnown() && !report.memberships().hasMember(shard.nodeId);
        boolean isRemoval = mayDeclareRemoval && isExcluded && !isMember();
        if (isRemoval && readmission.forks.hasLaterBranch()) {
            resetReplica(() -> {});
        } else if (isRemoval && replica.hasLogOfEarlierEpoch()) {
            resetReplica(() -> {}, /* isRetainedBySurvivor= */ true);
        } else if (isRemoval) {
            forgetLeader(0);
            discardData();
        } else if (follower.getLeaderId() == 0) {
            discardSupersededPromotion(sender.nodeId, report);
            learnerEntries.onReport(sender, report);
        }
    }

    /** A branch yields to one that has committed an entry in the present term, or a later one that excludes the replica. */
    private boolean mustLeaveBranch(MembershipHistory reported) {
        LogPosition committed = reported.committed().position();
        // A replica that a forced recovery has emptied still reports its position in the abandoned epoch.
        if (!RecoveryEpochs.isSameEpoch(committed.term(), replica.getTerm())) {
            return false;
        }
        readmission.forks.checkPositions(List.of(committed));
        return readmission.forks.isTermOfLaterBranch(committed.term())
                && (committed.term() == replica.getTerm() || !reported.hasMember(shard.nodeId));
    }

    /**
     * A learner with entries of a later term cannot campaign, and refuses the vote that a log with its promotion may need.
     * Its log holds everything committed before that term, so a promotion that it lacks can be discarded, as that term's
     * leader would have done.
     */
    private void discardSupersededPromotion(int senderId, Report report) {
        MembershipHistory reported = report.memberships();
        if (report.last().term() <= replica.log.getLastPosition().term()
                || reported.getLatest().isVoter(senderId)) {
            return;
        }
        for (MembershipRecord record : replica.getMemberships().pending()) {
            boolean isSuperseded =
                    record.position().isAfter(reported.committed().position())
                            && !reported.pending().contains(record);
            if (isSuperseded
                    && record.membership().isVoter(senderId)
                    && replica.tryTruncateLog(record.position().index())) {
                election.abandonCampaign(); // Its votes were granted to the longer log.
                return;
            }
        }
    }

    private void recordReport(Peer sender, long historyId, Report report) {
        boolean wasRecovering = readmission.isRecovering();
        readmission.onReport(sender.nodeId, historyId, report);
        if (readmission.mustStartHistory()) {
            Bootstrap.startHistory(replica);
            completeBootstrap();
        } else if (wasRecovering && !readmission.isRecovering()) {
            election.scheduleFirstPreVote();
            follower.queryLeader();
        }
    }

    private void describeLeadership(Peer peer) {
        if (leader == null) {
            replica.send(peer, new NotLeader(0));
        } else if (!leader.requestProbe(peer)) {
            readmission.sendReport(peer);
        }
    }

    private void advanceTerm(long term, Message message) {
        forgetLeader(0);
        election.abandonCampaign();
        if (RecoveryEpochs.isSameEpoch(term, replica.getTerm())) {
            replica.setTerm(term);
            return;
        }
        boolean isRetained = message instanceof Message.RetainedLog(LogPosition last) && replica.isContainedIn(last);
        if (isRetained && hasStableState() && replica.isLogIntact()) {
            // The survivor's disk would otherwise hold the only copy of the conflict log until the rebuild ends.
            forcedMembership = null;
            readmission.restartReadmission();
            markHistoryUnconfirmed();
            replica.setTerm(term);
        } else {
            // A forced recovery elsewhere may have dropped entries that this replica has applied.
            resetReplica(() -> replica.setTerm(term), isRetained);
        }
    }

    /** Discards the data, and then runs {@code onDiscarded}, once the writes that only this replica may hold are saved. */
    private void resetReplica(Runnable onDiscarded) {
        resetReplica(onDiscarded, /* isRetainedBySurvivor= */ false);
    }

    private void resetReplica(Runnable onDiscarded, boolean isRetainedBySurvivor) {
        leaveRoles();
        salvage.saveWrites(
                () -> {
                    forcedMembership = null; // It was planned for the discarded data.
                    readmission.markDiskUnverified();
                    readmission.forks.forgetFork();
                    discardData();
                    markHistoryUnconfirmed();
                    onDiscarded.run();
                },
                isRetainedBySurvivor);
    }

    private void leaveRoles() {
        forgetLeader(0);
        election.abandonCampaign();
        follower.snapshots.abortImport();
    }

    private void discardData() {
        follower.snapshots.abortImport();
        if (replica.hasData() || replica.isDamaged()) {
            replica.discardData();
        }
    }

    private void becomeLeader() {
        follower.snapshots.abortImport();
        leader = new Leader(replica, readmission);
    }

    /** Steps down or stops following. {@code successorId} is the node that the leader hands over to, or 0. */
    private void forgetLeader(int successorId) {
        if (getLeaderId() == 0) {
            return;
        }
        Leader formerLeader = leader;
        leader = null;
        if (formerLeader != null) {
            formerLeader.stepDown(successorId);
        } else {
            follower.stopFollowing();
        }
        readmission.postponeRequests();
        election.onLeaderLost(successorId);
    }

    /** Commits, applies and evicts whatever the last message or log batch made possible. */
    private void onLogProgress() {
        if (leader != null) {
            leader.onLogProgress();
            if (leader != null && leader.isAcquired()) {
                recordFirstLeader();
            }
        } else if (!tryDelayApply()) {
            applyAsFollower();
        }
    }

    private boolean tryDelayApply() {
        boolean isDelayed = leader == null && replica.mayDelayApply();
        if (isDelayed) {
            shard.applyQueue.addGroup(replica.groupId, shard.getNowMillis());
        }
        return isDelayed;
    }

    /** Applies the entries that waited in the {@link ApplyQueue}. */
    void applyDelayedEntries() {
        if (leader == null && !isAwaitingSync) {
            applyAsFollower();
        }
    }

    /** Continues a replay, a salvage or a follower's catch-up that waited for a time slice. */
    void resumeReading() {
        salvage.tick();
        if (isAwaitingSync || isSuspended()) {
            return;
        }
        onLogProgress();
        if (leader != null) {
            leader.resumeReading();
        }
        markDirty();
    }

    private void applyAsFollower() {
        replica.applyCommittedEntries(replica.log.getDurableIndex(), WorkClass.CATCH_UP);
        boolean isReplayBehind = replica.hasApplicableEntries() && !shard.cacheBytes.isAvailable();
        replica.log.evictThrough(isReplayBehind ? replica.getCommitIndex() : replica.getAppliedIndex());
    }

    private boolean isMember() {
        return replica.getMemberships().hasMember(shard.nodeId);
    }

    private Leader requireAcquiredLeader() {
        if (leader == null || !leader.isAcquired()) {
            throw new IllegalStateException(
                    "replica does not lead: groupId=%d, leaderId=%d".formatted(replica.groupId, getLeaderId()));
        }
        return leader;
    }
}
