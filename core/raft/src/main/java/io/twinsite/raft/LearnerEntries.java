package io.twinsite.raft;

import io.twinsite.raft.Message.EntryCopy;
import io.twinsite.raft.Message.EntryRequest;
import io.twinsite.scheduler.WorkClass;

/**
 * Extends a leaderless voter's log from a learner's. Restarted voters elect no log that is shorter than a damaged one, and
 * a learner, which cannot lead, may have the only intact copy of the difference. A copy replaces no entry and is not
 * acknowledged, so the log remains a prefix of that of its last term's leader.
 */
final class LearnerEntries {
    private final Replica replica;
    private final Election election;
    private final Recovery readmission;

    LearnerEntries(Replica replica, Election election, Recovery readmission) {
        this.replica = replica;
        this.election = election;
        this.readmission = readmission;
    }

    void onReport(Peer sender, Message.Report report) {
        if (!report.memberships().getLatest().isVoter(sender.nodeId)
                && report.last().isAfter(replica.log.getLastPosition())) {
            requestEntry(sender);
        }
    }

    void onRequest(Peer voter, EntryRequest request) {
        GroupLog log = replica.log;
        LogPosition previous = request.last();
        if (previous.index() >= log.getBaseIndex() && previous.index() < log.getLastIndex() && log.hasEntry(previous)) {
            // The voter repeats a request for an entry that is still loading.
            LogEntry entry = log.tryReadEntry(previous.index() + 1, WorkClass.CATCH_UP);
            if (entry != null) {
                replica.send(voter, new EntryCopy(previous, entry));
            }
        }
    }

    void onCopy(Peer learner, EntryCopy copy) {
        LogEntry entry = copy.entry();
        // A voter must not hold its own uncommitted removal, which a leader never sends to it either.
        boolean isOwnRemoval = entry.type() == LogEntry.MEMBERSHIP
                && !Membership.decode(entry.payload()).isVoter(replica.shard.nodeId);
        if (needsEntries() && !isOwnRemoval && copy.previous().equals(replica.log.getLastPosition())) {
            replica.appendEntry(copy.previous().index() + 1, entry);
            requestEntry(learner);
        }
    }

    private void requestEntry(Peer learner) {
        if (needsEntries()) {
            replica.send(learner, new EntryRequest(replica.log.getLastPosition()));
        }
    }

    private boolean needsEntries() {
        return !readmission.isRecovering()
                && !election.isLogComplete()
                && replica.hasStableState()
                && replica.getMemberships().getLatest().isVoter(replica.shard.nodeId)
                && replica.shard.host.canStoreEntries(replica.groupId, true);
    }
}
