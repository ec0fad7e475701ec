package io.twinsite.raft;

import io.twinsite.raft.Message.Report;
import io.twinsite.raft.Message.ReportRequest;
import java.util.List;
import java.util.SortedSet;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The restarted-replica rule. An old copy of a disk looks like a good one, so after every boot a replica neither votes
 * nor counts toward a quorum until a leader admits it, or until every other replica has reported. Reports do not
 * suffice for a replica that knows that it has lost its data.
 *
 * <p>Frames carry the receiver's boot nonce, so every report and admission seen here was made after this boot.
 * verification/models/restarted-replica checks the rule, and shows what breaks without each of its conditions.
 */
final class Recovery {
    private static final int EMPTY_GROUP_POLLS_PER_TIMEOUT = 4;
    private static final int DISCOVERY_TIMEOUT_COUNT = 10;

    final ReportTable reports;
    final ForkDetector forks;
    private final Replica replica;
    private final RaftContext shard;
    private final BooleanSupplier isAuthoritative;
    private final long discoveryDeadlineMillis;
    private final LogPosition bootLogEnd;
    private boolean isRecovering = true;
    private boolean isBootTermEnded;
    private long nextRequestMillis;

    /** The highest term in which this replica may have voted before its boot. */
    private long termFloor;

    /** No entry after this position can have been committed with an acknowledgement that this replica has forgotten. */
    private LogPosition logFloor = LogPosition.ZERO;

    /** The last recovery covers these admissions, or {@link #restartIfSuperseded} has checked them. */
    private AdmittedProcesses checkedProcesses = AdmittedProcesses.NONE;

    Recovery(Replica replica, BooleanSupplier isAuthoritative) {
        this.replica = replica;
        this.shard = replica.shard;
        this.discoveryDeadlineMillis =
                shard.getNowMillis() + (long) DISCOVERY_TIMEOUT_COUNT * shard.settings.electionTimeoutMillis();
        this.bootLogEnd = replica.log.getLastPosition();
        this.forks = new ForkDetector(replica);
        this.reports = new ReportTable(replica);
        this.isAuthoritative = isAuthoritative;
    }

    boolean isRecovering() {
        return isRecovering;
    }

    boolean permitsVote(long term, LogPosition candidateLast) {
        return !isRecovering && term > termFloor && !logFloor.isAfter(candidateLast);
    }

    /**
     * Returns whether all replicas have reported that the term of the last local entry ended with that entry. The entry
     * precedes the boot, so its leader's report follows that leader's election.
     */
    boolean isLastTermEnded() {
        return isBootTermEnded && bootLogEnd.equals(replica.log.getLastPosition());
    }

    /** Ends recovery without a log floor, because the local log is known to be complete. */
    void trustDisk() {
        endReadmission(LogPosition.ZERO);
        reports.clearReports();
    }

    /** Restarts recovery as an empty replica. Call it before discarding the data. */
    void markDiskUnverified() {
        replica.setInitialized(false);
        replica.setAdmittedProcesses(AdmittedProcesses.NONE);
        restartReadmission();
    }

    /** Recovers again, as after a boot, if a leader has since admitted another process under this node's ID. */
    void restartIfSuperseded() {
        AdmittedProcesses processes = replica.getAdmittedProcesses();
        if (isRecovering || processes.equals(checkedProcesses)) {
            return;
        }
        var admitted = processes.findProcess(shard.nodeId);
        if (admitted != null
                && admitted.bootNonce() != shard.bootNonce
                && RecoveryEpochs.isSameEpoch(admitted.barrier().term(), replica.getTerm())
                && !admitted.equals(checkedProcesses.findProcess(shard.nodeId))) {
            restartReadmission();
        }
        checkedProcesses = processes;
    }

    void restartReadmission() {
        isRecovering = true;
        reports.clearReports();
        expediteRequests();
    }

    void expediteRequests() {
        nextRequestMillis = 0;
    }

    /** Leaves time for an ordinary election, which needs no reports. */
    void postponeRequests() {
        if (!isRecovering) {
            reports.clearReports();
            nextRequestMillis = shard.getNowMillis() + shard.settings.electionTimeoutMillis();
        }
    }

    /**
     * Polls the other replicas. A replica without a leader also polls after recovery, which tells it of its removal, of
     * a leader that it cannot see, and of a log floor that no log reaches any more.
     */
    void requestReports() {
        if (shard.getNowMillis() >= nextRequestMillis) {
            // An empty group is started by a report that arrives once the host has found no node with a replica.
            nextRequestMillis = shard.getNowMillis()
                    + (reports.isGroupEmpty()
                            ? shard.settings.electionTimeoutMillis() / EMPTY_GROUP_POLLS_PER_TIMEOUT
                            : shard.settings.electionTimeoutMillis());
            var request = new ReportRequest(isRecovering || replica.isMembershipUncertain());
            for (int nodeId : reports.findRequiredNodes()) {
                replica.send(shard.peers.openPeer(nodeId), request);
            }
        }
    }

    void sendReport(Peer peer) {
        MembershipHistory memberships = replica.getMemberships().withCommitted(replica.getCommittedRecord());
        LogPosition unmatchedEnd = findUnmatchedLogEnd();
        if (replica.getCommitIndex() > 0) {
            replica.sendWhenDurable(peer, new Message.TermStarts(TermBoundaries.listPositions(replica)));
        }
        replica.sendWhenDurable(
                peer,
                new Report(
                        unmatchedEnd == null ? replica.log.getLastPosition() : unmatchedEnd,
                        memberships,
                        unmatchedEnd == null ? replica.getDiskState() : DiskState.INITIALIZED,
                        isRecovering || replica.isMembershipUncertain(),
                        isAuthoritative.getAsBoolean()));
    }

    /**
     * Returns how far this voter's log reached before damage took its end, unless another voter has reported a log that
     * reaches as far. The others must not elect a shorter log, because an old disk may have forgotten its acknowledgements.
     */
    @Nullable
    LogPosition findUnmatchedLogEnd() {
        LogPosition end = replica.getDamagedLogEnd();
        if (end == null || !replica.getMemberships().getLatest().isVoter(shard.nodeId)) {
            return null;
        }
        LogPosition floor = reports.computeLogFloor();
        if (replica.getAppliedIndex() > Math.max(end.index(), floor.index())) {
            // The term of the last applied entry was lost with it, and is at most the current one.
            return new LogPosition(replica.getTerm(), replica.getAppliedIndex());
        }
        return end.isAfter(floor) ? end : null;
    }

    /** Handles a report. Unless it is of another history, this replica has already adopted its term. */
    void onReport(int senderId, long historyId, Report report) {
        SortedSet<Integer> previouslyRequired = reports.findRequiredNodes();
        reports.putReport(senderId, historyId, report);
        // One disk may hold a history's first entry until another commits. If it is lost, the group must still be
        // empty.
        boolean isFirstBoot = (report.diskState() == DiskState.BOOTSTRAPPING
                        || report.memberships().committed().position().index() == 1)
                && RecoveryEpochs.getEpoch(replica.getTerm()) == 0
                && replica.getMemberships().isKnown();
        if (!isFirstBoot && !replica.isForeignHistory(historyId) && isOfCurrentEpoch(report.memberships())) {
            replica.adoptCommitted(report.memberships().committed());
            if (replica.isMembershipUncertain() && !report.isRecovering()) {
                replica.recoverLostMemberships(
                        report.last(), report.memberships().pending());
            }
        }
        List<Integer> missingNodes = reports.findMissingNodes();
        if (!previouslyRequired.containsAll(missingNodes)) {
            expediteRequests();
        }
        if (!missingNodes.isEmpty() || !isOfCurrentEpoch(replica.getMemberships())) {
            return;
        }
        isBootTermEnded = reports.haveAllStoppedAt(bootLogEnd);
        LogPosition floor = reports.computeLogFloor();
        if (isRecovering && canRecoverByReports()) {
            endReadmission(floor);
        } else if (!isRecovering && logFloor.isAfter(floor)) {
            // Any complete set of reports gives a valid floor, and the entries of the old one may be overwritten.
            logFloor = floor;
        }
    }

    /**
     * Returns whether this replica is recovering and has nobody to ask. Its disk may predate the members that joined it
     * since, so it stays blocked until a leader admits it or an operator forces a recovery.
     */
    boolean isBlockedAsSoleMember() {
        return isRecovering
                && isOfCurrentEpoch(replica.getMemberships())
                && reports.findRequiredNodes().isEmpty();
    }

    /** Returns whether the group is at its first boot, and this replica is the one to start it. */
    boolean mustStartHistory() {
        MembershipHistory memberships = replica.getMemberships();
        return memberships.isKnown()
                && Bootstrap.selectFirstLeader(memberships.getLatest()) == shard.nodeId
                && reports.isGroupEmpty()
                && shard.host.findPossibleReplicaNodes(replica.groupId).isEmpty();
    }

    /** Returns whether this replica has nothing to lose, or evidence that its history cannot elect a leader. */
    boolean canAbandonHistory() {
        return replica.getDiskState() == DiskState.UNINITIALIZED
                || !replica.getMemberships().hasMember(shard.nodeId)
                || isBlockedAsSoleMember()
                || reports.isMajorityLost()
                || (isRecovering && reports.hasNewerHistory());
    }

    private boolean canRecoverByReports() {
        return !reports.needsAdmission(replica.getDiskState())
                && !isBlockedAsSoleMember()
                && !reports.hasNewerHistory()
                && !isAwaitingDiscovery();
    }

    /** An emptied voter may have forgotten a move, whose new members need time to connect to this node. */
    private boolean isAwaitingDiscovery() {
        return shard.getNowMillis() < discoveryDeadlineMillis
                && reports.hasEmptiedVoter()
                && !reports.isGroupBootstrapping();
    }

    private boolean isOfCurrentEpoch(MembershipHistory memberships) {
        return memberships.isKnown()
                && RecoveryEpochs.isSameEpoch(memberships.committed().position().term(), replica.getTerm());
    }

    private void endReadmission(LogPosition floor) {
        replica.setInitialized(true);
        isRecovering = false;
        checkedProcesses = replica.getAdmittedProcesses();
        termFloor = replica.getTerm();
        logFloor = floor;
    }
}
