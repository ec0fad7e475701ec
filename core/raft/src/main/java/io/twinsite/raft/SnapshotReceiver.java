package io.twinsite.raft;

import io.twinsite.raft.Message.SnapshotAborted;
import io.twinsite.raft.Message.SnapshotChunk;
import io.twinsite.raft.Message.SnapshotOffer;
import io.twinsite.raft.Message.SnapshotProgress;
import org.jspecify.annotations.Nullable;

/**
 * Imports a snapshot into a replica whose log the leader can no longer extend.
 *
 * <p>The log is discarded when the import begins. That is safe because the snapshot's last entry was committed without
 * this replica, and it makes an interrupted import equal to an empty replica that knows the committed position. The
 * state machine is discarded only once that is durable: an empty one beside the old log would count as a lost disk.
 *
 * <p>A damaged replica keeps its log, because commits may have counted on it. A leader offers a snapshot to a replica
 * with data only after its {@link StateVerification}.
 */
final class SnapshotReceiver {
    private static final class Transfer {
        final SnapshotOffer offer;
        final long term;
        final boolean isRepair;
        long receivedChunkCount;

        /** Null until the log is durably discarded. */
        @Nullable
        SnapshotImport target;

        Transfer(SnapshotOffer offer, long term, boolean isRepair) {
            this.isRepair = isRepair;
            this.offer = offer;
            this.term = term;
        }
    }

    private final Replica replica;
    private final RaftContext shard;
    private final Runnable onInstalled;
    private @Nullable Transfer transfer;
    private boolean isFinishing;
    private long lastProgressMillis;

    SnapshotReceiver(Replica replica, Runnable onInstalled) {
        this.replica = replica;
        this.shard = replica.shard;
        this.onInstalled = onInstalled;
    }

    /** Returns whether the state machine is making an import durable, during which it must not be called. */
    boolean isFinishing() {
        return isFinishing;
    }

    boolean isActive() {
        return transfer != null || isFinishing;
    }

    /** Returns whether a new import began. The leader repeats an offer that finds every import slot taken. */
    boolean onOffer(Peer leader, SnapshotOffer offer) {
        if (transfer != null
                && transfer.term == replica.getTerm()
                && transfer.offer.snapshotId() >= offer.snapshotId()) {
            replica.sendWhenDurable(
                    leader, new SnapshotProgress(transfer.offer.snapshotId(), transfer.receivedChunkCount));
            return false;
        }
        abortImport();
        if (!shard.snapshotImports.isAvailable()) {
            return false;
        }
        shard.snapshotImports.acquire(1);
        replica.adoptCommitted(offer.committed());
        if (!replica.isDamaged()) {
            replica.resetLog(LogPosition.ZERO);
        }
        var newTransfer = new Transfer(offer, replica.getTerm(), replica.isDamaged());
        transfer = newTransfer;
        lastProgressMillis = shard.getNowMillis();
        shard.durability.runWhenDurable(() -> {
            if (newTransfer.equals(transfer)) {
                newTransfer.target = replica.beginImport(offer.position().index());
            }
        });
        replica.sendWhenDurable(leader, new SnapshotProgress(offer.snapshotId(), 0));
        return true;
    }

    void onChunk(Peer leader, SnapshotChunk chunk) {
        Transfer current = transfer;
        if (current == null || current.term != replica.getTerm() || current.offer.snapshotId() != chunk.snapshotId()) {
            replica.send(leader, new SnapshotAborted(chunk.snapshotId()));
            return;
        }
        SnapshotImport target = current.target;
        if (target == null) {
            return;
        }
        if (chunk.chunkIndex() == current.receivedChunkCount) {
            current.receivedChunkCount++;
            lastProgressMillis = shard.getNowMillis();
            if (chunk.isLast()) {
                finishImport(target, current.offer.position());
            } else {
                target.writeChunk(chunk.data());
            }
        }
        replica.send(leader, new SnapshotProgress(chunk.snapshotId(), current.receivedChunkCount));
    }

    /** Aborts a stalled import, and returns whether one is still running. */
    boolean tick() {
        if (transfer != null && shard.getNowMillis() - lastProgressMillis >= shard.settings.getStallTimeoutMillis()) {
            abortImport();
        }
        return transfer != null;
    }

    void abortImport() {
        if (transfer == null) {
            return;
        }
        if (transfer.target != null) {
            transfer.target.abort();
        }
        boolean isRepair = transfer.isRepair;
        transfer = null;
        shard.snapshotImports.release(1);
        // A crash could still restore the state from before the import, which a later removal must not leave behind.
        if (!isRepair) {
            replica.discardData();
        }
    }

    private void finishImport(SnapshotImport target, LogPosition position) {
        transfer = null;
        isFinishing = true;
        // Releasing the slot now lets many imports share one flush of the engine.
        shard.snapshotImports.release(1);
        target.finish(() -> {
            isFinishing = false;
            replica.completeImport(position);
            onInstalled.run();
        });
    }
}
