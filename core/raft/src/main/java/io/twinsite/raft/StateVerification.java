package io.twinsite.raft;

import io.twinsite.scheduler.WorkClass;
import org.jspecify.annotations.Nullable;

/**
 * Reads a leader's whole state before a snapshot replaces a follower's. Until cluster version 2 is active, an import
 * discards the follower's state first, and that may hold the last intact copy of a record that is damaged on the leader.
 */
final class StateVerification {
    private static final int CHUNK_BYTES = 128 << 10;

    private final Replica replica;
    private final RaftContext shard;
    private @Nullable SnapshotExport export;
    private long retryMillis;

    StateVerification(Replica replica) {
        this.replica = replica;
        this.shard = replica.shard;
    }

    /** Reads the next chunks, and returns true once all were intact. Damage makes it start again later. */
    boolean verifyNextChunks() {
        SnapshotExport current = export;
        if (current == null) {
            if (shard.getNowMillis() < retryMillis || !SnapshotSender.canStart(replica)) {
                return false;
            }
            current = replica.stateMachine.exportSnapshot();
            export = current;
            shard.snapshotExports.acquire(1);
        }
        while (replica.log.requestSlice(WorkClass.CATCH_UP)) {
            byte[] chunk = replica.readChunk(current, CHUNK_BYTES);
            if (chunk == null || chunk.length == 0) {
                retryMillis = chunk == null ? 0 : shard.getNowMillis() + shard.settings.getRetryIntervalMillis();
                releaseExport();
                return chunk == null;
            }
        }
        return false;
    }

    void releaseExport() {
        if (export != null) {
            export.close();
            export = null;
            shard.snapshotExports.release(1);
        }
    }
}
