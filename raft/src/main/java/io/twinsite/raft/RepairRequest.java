package io.twinsite.raft;

import org.jspecify.annotations.Nullable;

/**
 * A damaged follower's request for a snapshot, as its leader tracks it. An import discards what is still intact on the
 * follower, so the leader first reads its own state to the end.
 */
final class RepairRequest {
    private final Replica replica;
    private final RaftContext shard;
    private @Nullable SnapshotExport verification;
    private long minIndex;
    private long expiryMillis;

    RepairRequest(Replica replica) {
        this.replica = replica;
        this.shard = replica.shard;
    }

    /** Records a request, which the follower repeats for as long as it needs a snapshot. */
    void renewRequest(long minSnapshotIndex) {
        minIndex = minSnapshotIndex;
        expiryMillis = shard.getNowMillis() + shard.settings.getSettleTimeMillis();
    }

    boolean isPending() {
        return shard.getNowMillis() < expiryMillis;
    }

    /** Reads one more chunk of the leader's state. Returns true, and ends the request, once all were intact. */
    boolean verifyNextChunk() {
        if (!isPending()) {
            releaseExport();
            return false;
        }
        if (verification == null) {
            if (!SnapshotSender.canStart(replica) || replica.stateMachine.getAppliedIndex() < minIndex) {
                return false;
            }
            verification = replica.stateMachine.exportSnapshot();
            shard.snapshotExports.acquire(1);
        }
        byte[] chunk = replica.readChunk(verification);
        if (chunk == null || chunk.length == 0) {
            releaseExport();
            expiryMillis = 0;
        }
        return chunk == null;
    }

    void releaseExport() {
        if (verification != null) {
            verification.close();
            verification = null;
            shard.snapshotExports.release(1);
        }
    }
}
