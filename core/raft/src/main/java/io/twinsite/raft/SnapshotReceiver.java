package io.twinsite.raft;

import io.twinsite.raft.Message.SnapshotAborted;
import io.twinsite.raft.Message.SnapshotChunk;
import io.twinsite.raft.Message.SnapshotOffer;
import io.twinsite.raft.Message.SnapshotProgress;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Imports a snapshot into a replica whose log the leader can no longer extend.
 *
 * <p>The log stays until the snapshot is durable, and the state machine stages the chunks. An interrupted transfer
 * therefore leaves the replica as it was, unless the leader had to send {@link SnapshotEntries}.
 */
final class SnapshotReceiver {
    private static final class Transfer {
        final SnapshotOffer offer;
        final long term;
        final Peer leader;
        long receivedChunkCount;

        /** The index of the snapshot, or of the last entry that has followed it. */
        long lastIndex;

        /** The next chunk, while the host cannot store it. */
        @Nullable
        SnapshotChunk waitingChunk;

        /** Null until earlier writes are durable, because one of them may still clear the state machine. */
        @Nullable
        SnapshotImport target;

        Transfer(SnapshotOffer offer, long term, Peer leader) {
            this.offer = offer;
            this.leader = leader;
            this.lastIndex = offer.position().index();
            this.term = term;
        }
    }

    private final Replica replica;
    private final RaftContext shard;
    private final Runnable onImportEnded;
    private @Nullable Transfer transfer;
    /** The complete transfer whose state is being installed. */
    private @Nullable Transfer finishingTransfer;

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
        if (finishingTransfer != null) {
            replica.send(leader, describeProgress(finishingTransfer));
        }
    }

    /** Returns whether the state machine is making an import durable, during which it must not be called. */
    boolean isFinishing() {
        return isFinishing;
    }

    boolean isActive() {
        return transfer != null || isFinishing;
    }

    /** Returns whether a new import began. The leader repeats an offer that finds no import slot or no space. */
    boolean onOffer(Peer leader, SnapshotOffer offer) {
        if (transfer != null
                && transfer.term == replica.getTerm()
                && transfer.offer.snapshotId() >= offer.snapshotId()) {
            replica.sendWhenDurable(leader, describeProgress(transfer));
            return false;
        }
        abortImport();
        if (!shard.snapshotImports.isAvailable()
                || !leader.snapshotImports.isAvailable()
                || !shard.host.canAcceptSnapshotOffer(replica.groupId, (int) shard.snapshotImports.getUsedAmount())) {
            return false;
        }
        shard.snapshotImports.acquire(1);
        leader.snapshotImports.acquire(1);
        replica.adoptCommitted(offer.committed());
        LogPosition position = offer.position();
        if (position.index() <= replica.log.getLastIndex() && !replica.log.hasEntry(position)) {
            // After a crash, a forced recovery could otherwise apply these uncommitted entries to the snapshot.
            var _ = replica.tryTruncateLog(position.index());
        }
        var newTransfer = new Transfer(offer, replica.getTerm(), leader);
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
        Transfer current = isFinishing ? finishingTransfer : transfer;
        if (current == null || current.term != replica.getTerm() || current.offer.snapshotId() != chunk.snapshotId()) {
            replica.send(leader, new SnapshotAborted(chunk.snapshotId()));
        } else if (current.target == null || current.waitingChunk != null) {
            return;
        } else if (chunk.kind() == SnapshotChunk.Kind.PROBE || chunk.chunkIndex() != current.receivedChunkCount) {
            lastProgressMillis = shard.getNowMillis();
            replica.send(leader, describeProgress(current));
        } else if (shard.host.canImportSnapshot(replica.groupId)) {
            storeChunk(current, chunk);
        } else if (!isFinishing && chunk.data().length <= 2L * shard.settings.snapshotChunkBytes()) {
            // A larger one counts as lost, so that the waiting chunks take little memory.
            current.waitingChunk = chunk;
        }
    }

    private void storeChunk(Transfer current, SnapshotChunk chunk) {
        SnapshotImport target = Objects.requireNonNull(current.target);
        current.waitingChunk = null;
        current.receivedChunkCount++;
        lastProgressMillis = shard.getNowMillis();
        replica.send(current.leader, describeProgress(current));
        switch (chunk.kind()) {
            case STATE -> target.writeChunk(chunk.data());
            case END -> finishImport(current, target);
            case ENTRIES -> storeEntries(current, chunk.data());
            case PROBE -> throw new IllegalArgumentException("a probe is not stored: snapshotId=" + chunk.snapshotId());
        }
    }

    private void storeEntries(Transfer current, byte[] chunk) {
        if (!replica.log.hasEntry(current.offer.position())) {
            replica.restartLogAfterSnapshot(current.offer.position());
            replica.saveTermStarts(current.offer.boundaries());
        }
        current.lastIndex = SnapshotEntries.storeChunk(replica, current.lastIndex, chunk);
    }

    private static SnapshotProgress describeProgress(Transfer current) {
        return new SnapshotProgress(current.offer.snapshotId(), current.receivedChunkCount);
    }

    /** Aborts a stalled import, and returns whether one is still running. */
    boolean tick() {
        if (transfer != null) {
            shard.loadPolicy.recordCatchUp(shard.getNowMillis());
        }
        if (transfer != null
                && transfer.waitingChunk != null
                && transfer.term == replica.getTerm()
                && shard.host.canImportSnapshot(replica.groupId)) {
            storeChunk(transfer, transfer.waitingChunk);
        }
        if (transfer != null && shard.getNowMillis() - lastProgressMillis >= shard.settings.getStallTimeoutMillis()) {
            abortImport();
        }
        return isActive();
    }

    void abortImport() {
        if (transfer == null) {
            return;
        }
        if (transfer.target != null) {
            transfer.target.abort();
            replica.abandonImport();
        }

        releaseSlot(transfer);
        // A crash could still restore the state from before the import, which a later removal must not leave behind.
        if (!replica.hasData()) {
            replica.discardData();
        }
    }

    private void finishImport(Transfer current, SnapshotImport target) {
        isFinishing = true;
        finishingTransfer = current;
        // Releasing the slot now lets many imports share one flush of the engine.
        releaseSlot(current);
        target.finish(isInstalled -> endImport(isInstalled, current.offer));
    }

    private void releaseSlot(Transfer current) {
        transfer = null;
        shard.snapshotImports.release(1);
        current.leader.snapshotImports.release(1);
    }

    private void endImport(boolean isInstalled, @Nullable SnapshotOffer offer) {
        isFinishing = false;
        finishingTransfer = null;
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
