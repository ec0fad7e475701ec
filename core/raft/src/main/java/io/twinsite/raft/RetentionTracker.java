package io.twinsite.raft;

/**
 * Tells a follower how far it may compact under {@link LogRetention#ALL_MEMBERS}. It asks the leader only when a
 * compaction would pass the previous answer: about once per turnover of the log store while no member is behind.
 */
final class RetentionTracker {
    private final Replica replica;

    /** In {@link #limitTerm}, no member needed an entry up to this index. */
    private long limitIndex;

    private long limitTerm;
    private long nextQueryMillis;

    RetentionTracker(Replica replica) {
        this.replica = replica;
    }

    /** Returns the highest index up to {@code index} that may be compacted now. {@code leaderId} is 0 if unknown. */
    long limitCompaction(long index, int leaderId) {
        RaftContext shard = replica.shard;
        long knownLimit = Math.max(limitTerm == replica.getTerm() ? limitIndex : 0, replica.log.getBaseIndex());
        if (index > knownLimit && leaderId != 0 && shard.getNowMillis() >= nextQueryMillis) {
            nextQueryMillis = shard.getNowMillis() + shard.settings.electionTimeoutMillis();
            replica.send(shard.peers.openPeer(leaderId), new Message.RetentionQuery());
        }
        return Math.min(index, knownLimit);
    }

    void recordLimit(long index) {
        limitIndex = index;
        limitTerm = replica.getTerm();
    }
}
