package io.twinsite.raft;

import io.twinsite.raft.Message.SnapshotChunk;
import io.twinsite.raft.Message.SnapshotOffer;
import io.twinsite.raft.Message.SnapshotProgress;
import io.twinsite.scheduler.WorkClass;
import org.jspecify.annotations.Nullable;

/** Sends one snapshot to one follower, a chunk at a time, within the shard's rate limit. */
final class SnapshotSender {
    final long snapshotId;
    final long snapshotIndex;
    private final Replica replica;
    private final RaftContext shard;
    private final Peer peer;
    private final SnapshotExport source;
    private @Nullable Message unacknowledgedMessage;
    private long sentChunkCount;
    private boolean isExhausted;
    private boolean hasExportFailed;
    private long retryMillis;
    private long stallMillis;

    SnapshotSender(Replica replica, Peer peer) {
        this.replica = replica;
        this.shard = replica.shard;
        this.peer = peer;
        this.snapshotId = shard.createSnapshotId();
        this.snapshotIndex = replica.stateMachine.getAppliedIndex();
        this.source = replica.stateMachine.exportSnapshot();
        shard.snapshotExports.acquire(1);
        sendMessage(new SnapshotOffer(
                snapshotId,
                replica.log.getPosition(snapshotIndex),
                replica.getCommittedRecord(),
                TermBoundaries.listBoundaries(replica)));
    }

    /**
     * Returns whether an export slot is free and the state is committed. It must not wait for the state machine to apply
     * entries that it buffers, because their completion may need this follower's acknowledgement.
     */
    static boolean canStart(Replica replica) {
        return replica.shard.snapshotExports.isAvailable()
                && !replica.isDamaged()
                && replica.getAppliedIndex() <= replica.getCommitIndex();
    }

    boolean isComplete() {
        return isExhausted && unacknowledgedMessage == null;
    }

    boolean isStalled() {
        return (unacknowledgedMessage != null || hasExportFailed) && shard.getNowMillis() >= stallMillis;
    }

    void onProgress(SnapshotProgress progress) {
        if (progress.snapshotId() == snapshotId && progress.receivedChunkCount() == sentChunkCount) {
            unacknowledgedMessage = null;
        }
    }

    void sendPending() {
        if (unacknowledgedMessage != null) {
            // A chunk may hold a document of any size, so the repetitions of all exports must not share one frame.
            if (shard.getNowMillis() >= retryMillis
                    && (unacknowledgedMessage instanceof SnapshotOffer || shard.snapshotBytes.isAvailable())) {
                transmitMessage(unacknowledgedMessage);
            }
        } else if (!isExhausted
                && !hasExportFailed
                && shard.snapshotBytes.isAvailable()
                && replica.log.requestSlice(WorkClass.CATCH_UP)
                && !isAwaitingLoad()) {
            byte[] chunk = replica.readChunk(source, shard.settings.snapshotChunkBytes());
            if (chunk != null && chunk.length == 0) {
                hasExportFailed = true;
                stallMillis = shard.getNowMillis() + shard.settings.electionTimeoutMillis();
                return;
            }
            isExhausted = chunk == null;
            byte[] data = chunk == null ? Replica.NO_PAYLOAD : chunk;
            sendMessage(new SnapshotChunk(snapshotId, sentChunkCount++, isExhausted, data));
        }
    }

    void close() {
        source.close();
        shard.snapshotExports.release(1);
    }

    // A chunk without content per retry interval keeps the receiver from aborting the import.
    private boolean isAwaitingLoad() {
        return source.isLoading() && shard.getNowMillis() < retryMillis;
    }

    private void sendMessage(Message message) {
        unacknowledgedMessage = message;
        stallMillis = shard.getNowMillis() + shard.settings.getStallTimeoutMillis();
        transmitMessage(message);
    }

    private void transmitMessage(Message message) {
        int intervalMillis = message instanceof SnapshotOffer
                ? shard.settings.getHeartbeatIntervalMillis()
                : shard.settings.electionTimeoutMillis();
        retryMillis = shard.getNowMillis() + intervalMillis;
        if (message instanceof SnapshotChunk chunk) {
            shard.snapshotBytes.acquire(chunk.data().length);
        }
        replica.send(peer, message);
    }
}
