package io.twinsite.raft;

import io.twinsite.raft.Message.SnapshotChunk;
import io.twinsite.raft.Message.SnapshotOffer;
import io.twinsite.raft.Message.SnapshotProgress;
import io.twinsite.scheduler.WorkClass;
import org.jspecify.annotations.Nullable;

/**
 * Sends one snapshot to one follower, a chunk at a time, within the peer's window. After a lost message or connection, it
 * continues at the first chunk that the follower lacks.
 */
final class SnapshotSender {
    final long snapshotId;

    final SnapshotEntries entries;

    private final Replica replica;
    private final RaftContext shard;
    private final Peer peer;
    private final SnapshotExport source;

    private @Nullable Message unacknowledgedMessage;
    private long sentChunkCount;
    private int inflightBytes;
    private boolean isExhausted;
    private boolean hasExportFailed;
    private boolean isProbing;
    private boolean isWaitingForWindow;
    private boolean isEntryChunkDue;
    private boolean isClosed;
    private long retryMillis;
    private long stallMillis;

    SnapshotSender(Replica replica, Peer peer) {
        this.replica = replica;
        this.shard = replica.shard;
        this.peer = peer;
        this.snapshotId = shard.createSnapshotId();
        long snapshotIndex = replica.stateMachine.getAppliedIndex();
        this.entries = new SnapshotEntries(replica, snapshotIndex);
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

    /** Entries continue during the follower's install, whose end it reports with {@link Message.SnapshotAborted}. */
    boolean isComplete() {
        return isExhausted && unacknowledgedMessage == null && !entries.isStreaming();
    }

    /** Returns whether the follower has stopped answering, or has yet to accept a snapshot that the log no longer follows. */
    boolean mustBeAbandoned() {
        return shard.getNowMillis() >= stallMillis
                || (unacknowledgedMessage instanceof SnapshotOffer && entries.isOvertaken());
    }

    boolean isAccepted() {
        return !(unacknowledgedMessage instanceof SnapshotOffer);
    }

    void onProgress(SnapshotProgress progress) {
        if (progress.snapshotId() != snapshotId || hasExportFailed) {
            return;
        }
        if (progress.receivedChunkCount() == sentChunkCount) {
            unacknowledgedMessage = null;
            isProbing = false;
            releaseWindow();
            stallMillis = shard.getNowMillis() + shard.settings.getStallTimeoutMillis();
        } else if (isProbing && unacknowledgedMessage != null) {
            // The probe followed the chunk on the same connection, so the chunk is lost.
            transmitMessage(unacknowledgedMessage);
        }
    }

    void sendPending() {
        if (hasExportFailed) {
            return;
        }
        if (unacknowledgedMessage == null && hasContent() && requestWindow()) {
            sendNextChunk();
        }
        if (shard.getNowMillis() < retryMillis || hasExportFailed) {
            return;
        }
        if (unacknowledgedMessage instanceof SnapshotOffer offer) {
            transmitMessage(offer);
        } else {
            // This also keeps the import alive while the export waits for the disk or the window.
            transmitMessage(
                    new SnapshotChunk(snapshotId, sentChunkCount, SnapshotChunk.Kind.PROBE, Replica.NO_PAYLOAD));
            isProbing = true;
        }
    }

    void close() {
        isClosed = true;
        releaseWindow();
        if (!isExhausted) {
            closeSource();
        }
    }

    private boolean hasContent() {
        return entries.hasUnsentEntries() || (!isExhausted && !source.isLoading());
    }

    private boolean requestWindow() {
        if (peer.snapshotWindow.getFreeBytes() > 0) {
            return replica.log.requestSlice(WorkClass.CATCH_UP);
        }
        if (!isWaitingForWindow) {
            isWaitingForWindow = true;
            peer.snapshotWindow.addWaiter(this::resumeSending);
        }
        return false;
    }

    private void resumeSending() {
        isWaitingForWindow = false;
        if (!isClosed && peer.isReachable()) {
            sendPending();
        }
    }

    // Entries and state alternate, unless the entries are a whole chunk behind.
    private void sendNextChunk() {
        int targetBytes = shard.settings.snapshotChunkBytes();
        boolean hasState = !isExhausted && !source.isLoading();
        byte[] encodedEntries = isEntryChunkDue || !hasState ? entries.readChunk(targetBytes) : Replica.NO_PAYLOAD;
        if (encodedEntries.length > 0) {
            isEntryChunkDue = encodedEntries.length >= targetBytes;
            sendChunk(SnapshotChunk.Kind.ENTRIES, encodedEntries);
        } else if (hasState) {
            isEntryChunkDue = true;
            sendState(replica.readChunk(source, targetBytes));
        }
    }

    private void sendState(byte @Nullable [] chunk) {
        if (chunk == null) {
            isExhausted = true;
            closeSource();
            sendChunk(SnapshotChunk.Kind.END, Replica.NO_PAYLOAD);
        } else if (chunk.length == 0) {
            hasExportFailed = true;
            stallMillis = shard.getNowMillis() + shard.settings.electionTimeoutMillis();
        } else {
            sendChunk(SnapshotChunk.Kind.STATE, chunk);
        }
    }

    private void closeSource() {
        source.close();
        shard.snapshotExports.release(1);
    }

    private void sendChunk(SnapshotChunk.Kind kind, byte[] data) {
        inflightBytes = data.length;
        peer.snapshotWindow.acquire(inflightBytes);
        sendMessage(new SnapshotChunk(snapshotId, sentChunkCount++, kind, data));
    }

    private void releaseWindow() {
        peer.snapshotWindow.release(inflightBytes);
        inflightBytes = 0;
    }

    private void sendMessage(Message message) {
        unacknowledgedMessage = message;
        stallMillis = shard.getNowMillis() + shard.settings.getStallTimeoutMillis();
        transmitMessage(message);
    }

    private void transmitMessage(Message message) {
        int intervalMillis = message instanceof SnapshotOffer
                ? shard.settings.getHeartbeatIntervalMillis()
                : shard.settings.getRetryIntervalMillis();
        retryMillis = shard.getNowMillis() + intervalMillis;
        isProbing = false;
        replica.send(peer, message);
    }
}
