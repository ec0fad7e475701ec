package io.twinsite.raft;

import io.twinsite.raft.Message.SnapshotAborted;
import io.twinsite.raft.Message.SnapshotChunk;
import io.twinsite.raft.Message.SnapshotOffer;
import io.twinsite.raft.Message.SnapshotProgress;
import org.jspecify.annotations.Nullable;

/**
 * Imports a snapshot into a replica whose log the leader can no longer extend.
 *
 * <p>The log stays until the snapshot is durable, and the state machine stages the chunks. An interrupted transfer
 * therefore leaves the replica as it was.
 */
final class SnapshotReceiver {
    private static final class Transfer {
        final SnapshotOffer offer;
        final long term;

        long receivedChunkCount;

        /** The leader whose latest chunk is not yet acknowledged, because the host could not store the next one. */
        @Nullable
        Peer waitingLeader;

        /** Null until earlier writes are durable, because one of them may still clear the state machine. */
        @Nullable
        SnapshotImport target;

        Transfer(SnapshotOffer offer, long term) {
            this.offer = offer;
            this.term = term;
        }
    }

    private final Replica replica;
    private final RaftContext shard;
    private final Runnable onImportEnded;
    private @Nullable Transfer transfer;
    private @Nullable SnapshotProgress lastProgress;
    private boolean isFinishing;
    private long lastProgressMillis;

    SnapshotReceiver(Replica replica, Runnable onImportEnded) {
        this.replica = replica;
        this.shard = replica.shard;
        this.onImportEnded = onImportEnded;
    }

    /** Continues an import that a crash interrupted after its last chunk. Its position is unknown, so the log stays. */
    void resumeImport() {
        isFinishing = replica.resumeImport(isInstalled -> endImport(isInstalled, null));
    }

    /** Keeps a leader that probes during a long {@link SnapshotImport#finish} from compacting the entries after it. */
    void reportFinishing(Peer leader) {
        if (lastProgress != null) {
            replica.send(leader, lastProgress);
        }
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
        LogPosition position = offer.position();
        if (position.index() <= replica.log.getLastIndex() && !replica.log.hasEntry(position)) {
            // After a crash, a forced recovery could otherwise apply these uncommitted entries to the snapshot.
            var _ = replica.tryTruncateLog(position.index());
        }
        var newTransfer = new Transfer(offer, replica.getTerm());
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
                finishImport(target, current.offer);
            } else {
                target.writeChunk(chunk.data());
            }
        }
        lastProgress = new SnapshotProgress(chunk.snapshotId(), current.receivedChunkCount);
        current.waitingLeader = leader;
        acknowledgeChunk(current);
    }

    /** {@link StorageBackpressure} would drop an early chunk, which the leader repeats only after an election timeout. */
    private void acknowledgeChunk(Transfer current) {
        if (current.waitingLeader != null
                && (!current.equals(transfer) || shard.host.canImportSnapshot(replica.groupId))) {
            replica.send(
                    current.waitingLeader,
                    new SnapshotProgress(current.offer.snapshotId(), current.receivedChunkCount));
            current.waitingLeader = null;
        }
    }

    /** Aborts a stalled import, and returns whether one is still running. */
    boolean tick() {
        if (transfer != null && transfer.term == replica.getTerm()) {
            acknowledgeChunk(transfer);
        }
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
            replica.abandonImport();
        }

        transfer = null;
        shard.snapshotImports.release(1);
        // A crash could still restore the state from before the import, which a later removal must not leave behind.
        if (!replica.hasData()) {
            replica.discardData();
        }
    }

    private void finishImport(SnapshotImport target, SnapshotOffer offer) {
        transfer = null;
        isFinishing = true;
        // Releasing the slot now lets many imports share one flush of the engine.
        shard.snapshotImports.release(1);
        target.finish(isInstalled -> endImport(isInstalled, offer));
    }

    private void endImport(boolean isInstalled, @Nullable SnapshotOffer offer) {
        isFinishing = false;
        if (isInstalled) {
            replica.completeImport(offer == null ? null : offer.position());
            if (offer != null && !offer.boundaries().isEmpty()) {
                replica.saveTermStarts(offer.boundaries());
            }
        } else {
            replica.abandonImport();
        }
        onImportEnded.run();
    }
}
