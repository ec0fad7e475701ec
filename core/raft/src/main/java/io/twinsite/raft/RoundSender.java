package io.twinsite.raft;

import io.twinsite.raft.Message.ReadProbe;
import io.twinsite.scheduler.RoundSchedule;
import org.jspecify.annotations.Nullable;

/**
 * Sends a leader's new entries and read probes. One follower completes a quorum of three, so a busy shard sends them at
 * once only to the faster, <em>prompt</em> follower. The <em>spare</em> follower gets the entries with the shard's
 * spare work, as soon as the round is late, or at once if the round is latency-bound. This decides only when messages are sent, never what they prove.
 */
final class RoundSender {
    private static final long MAX_FAST_FOLLOWER_NANOS = 2 * RoundSchedule.PERIOD_NANOS;

    private final Replica replica;
    private final RaftContext shard;
    private final FollowerSet followers;
    private final ReadIndexQueue reads;

    /** The last index that a round has covered. */
    private long sentIndex;

    private long lastRoundNanos;

    /** The follower on which the oldest incomplete round depends, or null if none has a deadline. */
    private @Nullable FollowerProgress awaitedFollower;

    private long awaitedRoundNanos;
    private long awaitedIndex;
    private long awaitedReadRound;

    RoundSender(Replica replica, FollowerSet followers, ReadIndexQueue reads) {
        this.replica = replica;
        this.shard = replica.shard;
        this.followers = followers;
        this.reads = reads;
        this.sentIndex = replica.log.getLastIndex();
    }

    boolean hasNewEntries() {
        return sentIndex < replica.log.getLastIndex();
    }

    /** Call it before the followers send their pending entries. */
    void startRound(boolean includesReads, boolean needsAllFollowers) {
        FollowerProgress prompt = needsAllFollowers ? null : selectPromptFollower();
        var probe = includesReads ? new ReadProbe(reads.startRound()) : null;
        // A latency-bound round keeps its deadline, by which the schedule detects overlapping requests.
        boolean isForAllFollowers = prompt == null || (shard.rounds.isLatencyBound() && !hasSlowFollower());
        for (FollowerProgress voter : followers.getVoters()) {
            if (isForAllFollowers || voter == prompt) {
                sendPromptly(voter, probe);
            } else if (hasNewEntries()) {
                voter.deferEntries();
            }
        }
        sentIndex = replica.log.getLastIndex();
        lastRoundNanos = shard.getFlushNanos();
        if (prompt != null) {
            shard.rounds.recordFollowerLatency(prompt.peer.latency.getAverageNanos());
            if (awaitedFollower == null) {
                awaitRound(prompt);
            }
        }
    }

    /** Ends the wait for a round that is complete, and starts the wait for the later ones. */
    void checkProgress(long confirmedReadRound) {
        FollowerProgress follower = awaitedFollower;
        if (follower == null || replica.getCommitIndex() < awaitedIndex || confirmedReadRound < awaitedReadRound) {
            return;
        }
        if (replica.getCommitIndex() < sentIndex || confirmedReadRound < reads.getStartedRound()) {
            awaitRound(follower);
        } else {
            stopWaiting();
        }
    }

    /** Gives the spare follower everything that is outstanding. */
    void onRoundLate() {
        FollowerProgress follower = awaitedFollower;
        // Otherwise the leader's own sync is late.
        if (follower != null
                && (follower.getMatchIndex() < awaitedIndex || follower.getConfirmedReadRound() < awaitedReadRound)) {
            follower.peer.latency.recordLateness(shard.getFlushNanos());
        }
        stopWaiting();
        shard.lateRoundTimes.recordNanos(shard.getFlushNanos() - awaitedRoundNanos);
        var probe = reads.isEmpty() ? null : new ReadProbe(reads.getStartedRound());
        for (FollowerProgress voter : followers.getVoters()) {
            sendPromptly(voter, voter == follower ? null : probe);
        }
    }

    void stopWaiting() {
        awaitedFollower = null;
        shard.roundDeadlines.clearDeadline(replica.groupId);
    }

    // A slow follower would rarely answer first, and is often slow because it has no time for more frames.
    private boolean hasSlowFollower() {
        for (FollowerProgress voter : followers.getVoters()) {
            if (voter.peer.latency.getAverageNanos() > MAX_FAST_FOLLOWER_NANOS) {
                return true;
            }
        }
        return false;
    }

    private void sendPromptly(FollowerProgress voter, @Nullable ReadProbe probe) {
        if (replica.getCommitIndex() < replica.log.getLastIndex()) {
            voter.expediteEntries();
        }
        if (probe != null && voter.peer.isReachable()) {
            replica.send(voter.peer, probe);
        }
    }

    private void awaitRound(FollowerProgress follower) {
        awaitedFollower = follower;
        awaitedRoundNanos = lastRoundNanos;
        awaitedIndex = replica.getCommitIndex() < sentIndex ? sentIndex : 0;
        awaitedReadRound = reads.isEmpty() ? 0 : reads.getStartedRound();
        shard.roundDeadlines.setDeadline(replica.groupId, lastRoundNanos + follower.peer.latency.getLatenessNanos());
    }

    /** Returns null if every follower must be prompt. */
    private @Nullable FollowerProgress selectPromptFollower() {
        FollowerProgress[] voters = followers.getVoters();
        if (!shard.rounds.isBusy() || voters.length != 2 || !voters[0].isKeepingUp() || !voters[1].isKeepingUp()) {
            return null;
        }
        int order = voters[0].peer.latency.compareRank(voters[1].peer.latency);
        int promptIndex = order < 0 || (order == 0 && voters[0].peer.nodeId < voters[1].peer.nodeId) ? 0 : 1;
        // The two followers commit without a leader whose own disk is slow.
        return shard.durability.latency.isMuchSlowerThan(voters[1 - promptIndex].peer.latency)
                ? null
                : voters[promptIndex];
    }
}
