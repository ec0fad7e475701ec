package io.twinsite.node.routing;

import io.twinsite.model.Site;
import io.twinsite.raft.RecoveryEpochs;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicIntegerArray;

/**
 * The last known leader of every partition at both sites. Thread-safe; a node's shards share one instance.
 *
 * <p>An entry is a routing hint: a stale one costs a redirect, never a wrong answer.
 */
public final class LeaderDirectory {
    public static final int NO_LEADER = 0;

    // A restored or wiped partition restarts at lower terms, so a claim that is no longer repeated must expire.
    private static final long CLAIM_EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** Shorter than the interval between announcements, and longer than a burst of delayed ones. */
    private static final long MIN_CHALLENGE_NANOS = TimeUnit.SECONDS.toNanos(1);

    /**
     * A consistent copy of the local site's leaders.
     *
     * @param revision the number of elections and of known nodes, on which nodes agree without a coordinator
     */
    public record LeaderMap(long revision, int[] leaders) {}

    private final Site localSite;
    private final AtomicIntegerArray localLeaders;
    private final AtomicIntegerArray remoteLeaders;
    private final long[] localTerms;
    private final long[] remoteTerms;
    private final long[] localClaimNanos;
    private final long[] remoteClaimNanos;

    /** When a lower term first found the local claim expired, or else the time of that claim. */
    private final long[] localChallengeNanos;

    private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
    private volatile long revision;
    private int knownNodeCount;

    public LeaderDirectory(Site localSite, int partitionCount) {
        this.localSite = localSite;
        localLeaders = new AtomicIntegerArray(partitionCount);
        remoteLeaders = new AtomicIntegerArray(partitionCount);
        localTerms = new long[partitionCount];
        remoteTerms = new long[partitionCount];
        localClaimNanos = new long[partitionCount];
        remoteClaimNanos = new long[partitionCount];
        localChallengeNanos = new long[partitionCount];
    }

    /** Returns the leader's node number, or {@link #NO_LEADER} if none has been announced. */
    public int getLeader(Site site, int partition) {
        return (site == localSite ? localLeaders : remoteLeaders).get(partition);
    }

    public long getRevision() {
        return revision;
    }

    public synchronized LeaderMap getLeaderMap() {
        int[] leaders = new int[localLeaders.length()];
        for (int partition = 0; partition < leaders.length; partition++) {
            leaders[partition] = localLeaders.get(partition);
        }
        return new LeaderMap(revision, leaders);
    }

    /** Registers a non-blocking listener that runs on a shard thread after each change of the revision. */
    public void addListener(Runnable listener) {
        listeners.add(listener);
    }

    /** Raises the revision for each new node, which may be a leader whose address was unknown. */
    public synchronized void recordKnownNodeCount(int nodeCount) {
        if (nodeCount > knownNodeCount) {
            revision += nodeCount - knownNodeCount;
            knownNodeCount = nodeCount;
            listeners.forEach(Runnable::run);
        }
    }

    synchronized void recordLocalLeader(int partition, int nodeNumber, long term, long nowNanos) {
        if (!replacesClaim(term, localTerms[partition], nowNanos - localClaimNanos[partition])) {
            return;
        }
        // Following a delayed claim and then the leader again would leave this revision above the other nodes' for
        // good.
        if (term < localTerms[partition] && recordChallenge(partition, nowNanos) < MIN_CHALLENGE_NANOS) {
            return;
        }
        localClaimNanos[partition] = nowNanos;
        localChallengeNanos[partition] = nowNanos;
        if (term != localTerms[partition] || nodeNumber != localLeaders.get(partition)) {
            localLeaders.set(partition, nodeNumber);
            revision += Math.max(
                    1, RecoveryEpochs.getElectionCount(term) - RecoveryEpochs.getElectionCount(localTerms[partition]));
            localTerms[partition] = term;
            listeners.forEach(Runnable::run);
        }
    }

    synchronized void recordRemoteLeader(int partition, int nodeNumber, long term, long nowNanos) {
        if (replacesClaim(term, remoteTerms[partition], nowNanos - remoteClaimNanos[partition])) {
            remoteLeaders.set(partition, nodeNumber);
            remoteTerms[partition] = term;
            remoteClaimNanos[partition] = nowNanos;
        }
    }

    /** Returns the nanoseconds since a lower term first found the claim of {@code partition} expired. */
    private long recordChallenge(int partition, long nowNanos) {
        if (localChallengeNanos[partition] == localClaimNanos[partition]) {
            localChallengeNanos[partition] = nowNanos;
        }
        return nowNanos - localChallengeNanos[partition];
    }

    private static boolean replacesClaim(long term, long claimedTerm, long claimAgeNanos) {
        return term >= claimedTerm || claimAgeNanos > CLAIM_EXPIRY_NANOS;
    }
}
