package io.twinsite.raft;

import java.util.List;

/** A message between two replicas of a group. {@link Envelope} adds the group and the sender's history ID and term. */
sealed interface Message
        permits AdmittedProcesses,
                Message.Request,
                Message.ToLeader,
                Message.NotLeader,
                Message.VoteGranted,
                Message.Report,
                Message.TermStarts,
                Message.RetainedLog,
                Message.RetentionQuery,
                Message.RetentionLimit,
                Message.EntryCopy {
    /** A message that opens the receiver's replica if needed, and that is answered if its term is stale. */
    sealed interface Request extends Message {}

    /** A message that only the leader of its term sends. */
    sealed interface FromLeader extends Request {}

    /** A reply that matters only to the leader of its term. */
    sealed interface ToLeader extends Message {}

    /** Carries the entries after {@code previous}. Without entries, it probes whether the logs match there. */
    record Append(LogPosition previous, long commitIndex, List<LogEntry> entries) implements FromLeader {}

    /** States that the log is durable and equal to the leader's up to {@code matchIndex}. */
    record AppendAccepted(long matchIndex, boolean isRecovering) implements ToLeader {}

    /** Rejects the append after {@code previousIndex}. No entry after {@code hint} can match. */
    record AppendRejected(long previousIndex, LogPosition hint) implements ToLeader {}

    /** Carries a commit index that found no append to travel with. Has no reply. */
    record Commit(long commitIndex) implements FromLeader {}

    /** Asks the presumed leader to repeat whatever a lost frame may have held. */
    record LeaderQuery() implements Request {}

    /** States that the sender does not lead. A non-zero {@code successorId} campaigns at once. */
    record NotLeader(int successorId) implements Message {}

    /** Requests a vote in the envelope's term, or a pre-vote for the term after it. */
    record VoteRequest(boolean isPreVote, LogPosition last) implements Request {}

    record VoteGranted(boolean isPreVote) implements Message {}

    record ReadProbe(long round) implements FromLeader {}

    record ReadConfirmed(long round) implements ToLeader {}

    /** Asks for a report. {@code canEndReadmission} is false only for a readmitted sender. */
    record ReportRequest(boolean canEndReadmission) implements Request {
        ReportRequest() {
            this(/* canEndReadmission= */ true);
        }
    }

    /**
     * Describes the sender's durable log and memberships.
     *
     * @param isRecovering also set while the sender's memberships may lack that of a lost entry
     * @param isAuthoritative whether the sender leads, or its present process has just bootstrapped the group. An old
     *     disk cannot cause either.
     */
    record Report(
            LogPosition last,
            MembershipHistory memberships,
            DiskState diskState,
            boolean isRecovering,
            boolean isAuthoritative)
            implements Message {}

    /** Precedes a {@link Report}. See {@link TermBoundaries#listPositions}. */
    record TermStarts(List<LogPosition> positions) implements Message {}

    /** Asks for the entry after {@code last}. See {@link LearnerEntries}. */
    record EntryRequest(LogPosition last) implements Request {}

    record EntryCopy(LogPosition previous, LogEntry entry) implements Message {}

    /**
     * States that the sender's forced recovery kept its whole log, which ended at {@code last}.
     * It precedes the sender's other messages until its first election.
     */
    record RetainedLog(LogPosition last) implements Message {}

    /** Asks the leader for a {@link RetentionLimit}. */
    record RetentionQuery() implements Message {}

    /** States that no member needs an entry up to {@code index} from another replica's log. */
    record RetentionLimit(long index) implements Message {}

    /** States that an entry appended after the receiver's boot was committed without the receiver. */
    record Admission(long barrierIndex) implements FromLeader {}

    /**
     * Offers a snapshot at {@code position}, which may be before {@code committed}. IDs increase within a term.
     *
     * @param boundaries see {@link TermBoundaries#listBoundaries}
     */
    record SnapshotOffer(
            long snapshotId, LogPosition position, MembershipRecord committed, List<LogPosition> boundaries)
            implements FromLeader {}

    record SnapshotChunk(long snapshotId, long chunkIndex, Kind kind, byte[] data) implements FromLeader {
        enum Kind {
            /** A chunk of the {@link SnapshotExport}. */
            STATE,
            /** Follows the last chunk of state, and has no data. */
            END,
            /** See {@link SnapshotEntries}. */
            ENTRIES,
            /** Asks for a {@link SnapshotProgress}. It has no data, and does not count as a chunk. */
            PROBE
        }
    }

    record SnapshotProgress(long snapshotId, long receivedChunkCount) implements ToLeader {}

    record SnapshotAborted(long snapshotId) implements ToLeader {}

    /** Asks for a snapshot at {@code minIndex} or later, which replaces the sender's damaged state. */
    record SnapshotRequest(long minIndex) implements ToLeader {}
}
