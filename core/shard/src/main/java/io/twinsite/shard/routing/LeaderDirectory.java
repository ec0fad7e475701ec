package io.twinsite.shard.routing;

import io.twinsite.model.MapRevision;
import io.twinsite.model.NodeClock;
import io.twinsite.model.Site;
import io.twinsite.raft.RecoveryEpochs;
import io.twinsite.shard.peer.NodeId;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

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

    /** A consistent copy of the local site's leaders. */
    public record LeaderMap(MapRevision revision, int[] leaders) {}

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
    private final RetainedNodes retainedNodes = new RetainedNodes(() -> listeners.forEach(Runnable::run));
    private final RevisionTracker revisions;
    private final AtomicInteger unknownLeaderCount;
    private final AtomicLong failoverCount = new AtomicLong();
    private volatile Set<Integer> availableNodes = Set.of();
    private volatile boolean acceptsClients = true;
    private int knownNodeCount;

    public LeaderDirectory(Site localSite, int partitionCount) {
        this.localSite = localSite;
        revisions = new RevisionTracker(localSite);
        unknownLeaderCount = new AtomicInteger(partitionCount);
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

    public MapRevision getRevision() {
        return revisions.getRevision();
    }

    /**
     * Returns the revision that clients see for the leaders of {@code revision}. It also rises when the last retained
     * node leaves the map, except in the first epoch, which only lasts until the site's leaders are known.
     */
    public MapRevision toClientRevision(MapRevision revision) {
        return revision.epoch() == MapRevision.FIRST_EPOCH
                ? revision
                : new MapRevision(revision.epoch(), 2 * revision.counter() + (retainedNodes.isEmpty() ? 1 : 0));
    }

    /** Counts the nodes that have lost their last partition without a handover. It rises after the revision does. */
    public long getFailoverCount() {
        return failoverCount.get();
    }

    public RetainedNodes getRetainedNodes() {
        return retainedNodes;
    }

    /** Returns whether a node of this site leads a partition or is retained. Any other node may have failed. */
    public boolean isServingClients(int nodeNumber) {
        return isLocalLeader(nodeNumber) || retainedNodes.containsNode(nodeNumber);
    }

    /** Returns the nodes of this site that are known to accept clients, whether or not they lead a partition. */
    public Set<Integer> getAvailableNodes() {
        return availableNodes;
    }

    /** While {@code acceptsClients} is false, this node leaves the cluster map together with its last leadership. */
    public void setAcceptsClients(boolean acceptsClients) {
        this.acceptsClients = acceptsClients;
    }

    boolean acceptsClients() {
        return acceptsClients;
    }

    public MapEpochs getEpochs() {
        return revisions.getEpochs();
    }

    /** Adopts the epochs that an earlier process of this node stored. */
    public void restoreEpochs(MapEpochs storedEpochs) {
        changeRevision(() -> revisions.mergeEpochs(storedEpochs));
    }

    public synchronized LeaderMap getLeaderMap() {
        int[] leaders = new int[localLeaders.length()];
        for (int partition = 0; partition < leaders.length; partition++) {
            leaders[partition] = localLeaders.get(partition);
        }
        return new LeaderMap(getRevision(), leaders);
    }

    /** Registers a non-blocking listener that runs on a shard thread after each change of the map. */
    public void addListener(Runnable listener) {
        listeners.add(listener);
    }

    /** Raises the revision for each new node, which may be a leader whose address was unknown. */
    public synchronized void recordKnownNodeCount(int nodeCount) {
        if (nodeCount > knownNodeCount) {
            changeRevision(() -> revisions.recordChange(nodeCount - knownNodeCount));
            knownNodeCount = nodeCount;
        }
    }

    /** Returns whether this changed the map, which lists a leader in any case. */
    synchronized boolean setNodeAvailable(int nodeNumber, boolean isAvailable) {
        if (availableNodes.contains(nodeNumber) == isAvailable) {
            return false;
        }
        var nodes = new HashSet<>(availableNodes);
        if (isAvailable) {
            nodes.add(nodeNumber);
        } else {
            nodes.remove(nodeNumber);
        }
        availableNodes = Set.copyOf(nodes);
        listeners.forEach(Runnable::run);
        return !isLocalLeader(nodeNumber);
    }

    /** Makes connected clients accept the current map. */
    public synchronized void requestEpoch() {
        revisions.requestEpoch();
    }

    boolean isComplete() {
        return unknownLeaderCount.get() == 0;
    }

    void receiveEpochs(NodeId sender, MapEpochs epochs) {
        changeRevision(() -> revisions.receiveEpochs(sender, epochs));
    }

    /** Returns whether an epoch was due, in which case the caller must announce the new one. */
    boolean startEpochIfDue(NodeClock clock) {
        if (!revisions.isEpochDue()) {
            return false;
        }
        changeRevision(() -> revisions.startEpoch(TimeUnit.NANOSECONDS.toMicros(clock.getWallNanos())));
        return true;
    }

    synchronized void recordLocalLeader(int partition, int nodeNumber, long term, long nowNanos) {
        if (!replacesClaim(term, localTerms[partition], nowNanos - localClaimNanos[partition])) {
            return;
        }
        // Following a delayed claim would send clients to a deposed leader.
        if (term < localTerms[partition] && recordChallenge(partition, nowNanos) < MIN_CHALLENGE_NANOS) {
            return;
        }
        localClaimNanos[partition] = nowNanos;
        localChallengeNanos[partition] = nowNanos;
        if (term != localTerms[partition] || nodeNumber != localLeaders.get(partition)) {
            int formerLeader = localLeaders.getAndSet(partition, nodeNumber);
            boolean isFailover = formerLeader != NO_LEADER && !isServingClients(formerLeader);
            if (formerLeader == NO_LEADER) {
                unknownLeaderCount.decrementAndGet();
            } else if (isFailover) {
                // It took no lease, so it has probably failed, and clients must cancel their requests to it now.
                setNodeAvailable(formerLeader, false);
            }
            long addedElectionCount =
                    RecoveryEpochs.getElectionCount(term) - RecoveryEpochs.getElectionCount(localTerms[partition]);
            localTerms[partition] = term;
            changeRevision(() -> revisions.recordChange(addedElectionCount));
            failoverCount.addAndGet(isFailover ? 1 : 0);
        }
    }

    synchronized void recordRemoteLeader(int partition, int nodeNumber, long term, long nowNanos) {
        if (replacesClaim(term, remoteTerms[partition], nowNanos - remoteClaimNanos[partition])) {
            remoteLeaders.set(partition, nodeNumber);
            remoteTerms[partition] = term;
            remoteClaimNanos[partition] = nowNanos;
        }
    }

    private synchronized boolean isLocalLeader(int nodeNumber) {
        return IntStream.range(0, localLeaders.length())
                .anyMatch(partition -> localLeaders.get(partition) == nodeNumber);
    }

    private synchronized void changeRevision(Runnable change) {
        MapRevision oldRevision = getRevision();
        change.run();
        if (getRevision().isNewerThan(oldRevision)) {
            listeners.forEach(Runnable::run);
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
