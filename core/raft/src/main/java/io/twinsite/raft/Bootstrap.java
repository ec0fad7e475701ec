package io.twinsite.raft;

import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Starts a group from one replica's log, at its first boot or in a forced recovery. That replica appends a membership
 * entry and declares it committed. No other replica has the entry, so none can be the next leader.
 */
final class Bootstrap {
    private static final int HISTORY_ID_RANDOM_BITS = 16;

    /** Marks the histories that release 0.2.0 or a later one started. */
    private static final long PROOF_REQUIRED_FLAG = 1L << 62;

    private Bootstrap() {}

    /** Returns the initial member that starts the history of an empty group. */
    static int selectFirstLeader(Membership membership) {
        return membership.preferredLeader() != 0
                ? membership.preferredLeader()
                : membership.voters().getFirst();
    }

    /** See {@link ReplicatedLog#isProofRequired}. */
    static boolean isProofRequired(Replica replica) {
        return !isLegacyHistory(replica) || RecoveryEpochs.getEpoch(replica.getTerm()) != 0;
    }

    static boolean isLegacyHistory(Replica replica) {
        return (replica.getHistoryId() & PROOF_REQUIRED_FLAG) == 0;
    }

    static Membership createMembership(Replica replica, List<Integer> survivors) {
        int nodeId = replica.shard.nodeId;
        if (!survivors.contains(nodeId)) {
            throw new IllegalArgumentException(
                    "survivors must contain the local node: nodeId=%d, survivors=%s".formatted(nodeId, survivors));
        }
        int preferredLeader = replica.getMemberships().getLatest().preferredLeader();
        return Membership.ofVoters(survivors, survivors.contains(preferredLeader) ? preferredLeader : 0);
    }

    /** Starts a history whose ID tells it from every earlier one, although it repeats their terms and indexes. */
    static void startHistory(Replica replica) {
        replica.setHistoryId(createHistoryId(replica.shard));
        appendFirstEntry(
                replica, replica.getTerm() + 1, replica.getMemberships().getLatest());
    }

    /** Starts a recovery epoch on the replica whose log an operator has declared authoritative. */
    static void startEpoch(Replica replica, Membership membership) {
        GroupLog log = replica.log;
        long appliedIndex = replica.getAppliedIndex();
        // Where the engine is ahead of the known commit index, it is durable and the log may differ from it.
        if (appliedIndex > log.getLastIndex()) {
            replica.resetLog(new LogPosition(replica.getTerm(), appliedIndex));
        } else if (appliedIndex > replica.getCommitIndex()) {
            replica.advanceCommitIndex(appliedIndex);
            log.compactThrough(appliedIndex);
        }
        if (replica.getHistoryId() == Replica.NO_HISTORY) {
            replica.setHistoryId(createHistoryId(replica.shard));
        }
        long wallSeconds = TimeUnit.MILLISECONDS.toSeconds(replica.shard.getWallMillis());
        appendFirstEntry(
                replica,
                RecoveryEpochs.createFirstTerm(replica.getTerm(), wallSeconds, replica.shard.nodeId),
                membership);
    }

    private static long createHistoryId(RaftContext shard) {
        return PROOF_REQUIRED_FLAG
                | (shard.getWallMillis() << HISTORY_ID_RANDOM_BITS)
                | shard.random.nextInt(1, 1 << HISTORY_ID_RANDOM_BITS);
    }

    private static void appendFirstEntry(Replica replica, long term, Membership membership) {
        long index = replica.log.getLastIndex() + 1;
        replica.setBootstrapTerm(term);
        replica.appendEntry(index, new LogEntry(term, LogEntry.MEMBERSHIP, membership.encode()));
        replica.advanceCommitIndex(index);
        replica.setTerm(term);
    }
}
