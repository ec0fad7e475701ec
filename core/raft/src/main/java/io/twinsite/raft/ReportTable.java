package io.twinsite.raft;

import io.twinsite.raft.Message.Report;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The latest report of each other replica, and the conclusions that a replica draws from them. */
final class ReportTable {
    private record Entry(int nodeId, long historyId, Report report) {}

    private final Replica replica;
    private final Map<Integer, Entry> entries = new TreeMap<>();

    ReportTable(Replica replica) {
        this.replica = replica;
    }

    void putReport(int nodeId, long historyId, Report report) {
        entries.put(nodeId, new Entry(nodeId, historyId, report));
    }

    void removeReport(int nodeId) {
        entries.remove(nodeId);
    }

    void clearReports() {
        entries.clear();
    }

    boolean isReportedRecovering(int nodeId) {
        Entry entry = entries.get(nodeId);
        return entry != null && (entry.report().isRecovering() || replica.isForeignHistory(entry.historyId()));
    }

    /**
     * Returns the other members of the newest committed membership and of every later one in any log. Learners count,
     * because one of them may hold its own promotion and a vote that this replica has forgotten.
     */
    SortedSet<Integer> findRequiredNodes() {
        List<MembershipRecord> pendingRecords = streamOwnHistory()
                .flatMap(entry -> entry.report().memberships().pending().stream())
                .toList();
        SortedSet<Integer> nodeIds =
                replica.getMemberships().addPending(pendingRecords).getAllMembers();
        nodeIds.remove(replica.shard.nodeId);
        return nodeIds;
    }

    List<Integer> findMissingNodes() {
        return findRequiredNodes().stream()
                .filter(nodeId -> !entries.containsKey(nodeId))
                .toList();
    }

    /** Ignores the replicas that cannot campaign, because a floor that only they reach would block the group. */
    LogPosition computeLogFloor() {
        return streamOwnHistory()
                .filter(entry -> entry.report().memberships().getLatest().isVoter(entry.nodeId()))
                .filter(entry -> entry.report().diskState() != DiskState.UNINITIALIZED)
                .map(entry -> entry.report().last())
                .max(Comparator.naturalOrder())
                .orElse(LogPosition.ZERO);
    }

    /** Returns whether no reporter leads, or holds an entry after {@code position}. */
    boolean haveAllStoppedAt(LogPosition position) {
        return streamOwnHistory()
                .map(Entry::report)
                .noneMatch(report -> report.isAuthoritative() || report.last().isAfter(position));
    }

    /** Returns whether an initialized voter has reported a log that the local log can extend. */
    boolean hasVoterBehindLog() {
        return streamOwnHistory()
                .filter(entry -> replica.getMemberships().getLatest().isVoter(entry.nodeId()))
                .map(Entry::report)
                .anyMatch(report -> report.diskState() != DiskState.UNINITIALIZED
                        && report.last().index() >= replica.getMinSnapshotIndex()
                        && replica.log.getLastPosition().isAfter(report.last()));
    }

    /** Returns whether every member has reported, and none holds or knows of an entry. */
    boolean isGroupEmpty() {
        return replica.isEmpty()
                && findMissingNodes().isEmpty()
                && entries.values().stream()
                        .map(Entry::report)
                        .allMatch(report -> report.last().index() == 0
                                && report.memberships().isInitial());
    }

    /** Returns whether the group awaits its first leader since a {@link Bootstrap}. */
    boolean isGroupBootstrapping() {
        return replica.getDiskState() == DiskState.BOOTSTRAPPING
                || streamOwnHistory().anyMatch(entry -> entry.report().diskState() == DiskState.BOOTSTRAPPING);
    }

    /** Returns whether so many voters need a leader to rebuild them that the others cannot elect one. */
    boolean isMajorityLost() {
        Membership membership = replica.getMemberships().getLatest();
        return !replica.isEmpty() && !membership.isQuorum(nodeId -> !needsRebuild(nodeId));
    }

    /** Returns whether a voter has reported that it lost its disk. */
    boolean hasEmptiedVoter() {
        return replica.getMemberships().getLatest().voters().stream().anyMatch(this::needsRebuild);
    }

    /** Returns whether a member holds a history that started after this replica's. */
    boolean hasNewerHistory() {
        return entries.values().stream()
                .anyMatch(entry -> entry.historyId() > replica.getHistoryId()
                        && entry.report().diskState() != DiskState.UNINITIALIZED
                        && replica.getMemberships().hasMember(entry.nodeId()));
    }

    private boolean needsRebuild(int nodeId) {
        if (nodeId == replica.shard.nodeId) {
            return needsAdmission(replica.getDiskState());
        }
        Entry entry = entries.get(nodeId);
        return entry != null
                && (replica.isForeignHistory(entry.historyId())
                        || needsAdmission(entry.report().diskState()));
    }

    /**
     * Returns whether reports cannot end the recovery of a replica in {@code diskState}. They bound what one replica has
     * forgotten only if no other has forgotten it too, and two empty replicas would elect a stale third.
     */
    boolean needsAdmission(DiskState diskState) {
        return diskState == DiskState.UNINITIALIZED && !isGroupBootstrapping();
    }

    private Stream<Entry> streamOwnHistory() {
        return entries.values().stream().filter(entry -> !replica.isForeignHistory(entry.historyId()));
    }
}
