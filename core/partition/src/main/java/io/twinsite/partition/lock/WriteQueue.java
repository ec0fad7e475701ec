package io.twinsite.partition.lock;

import io.twinsite.model.DocumentMetadata;
import io.twinsite.model.Key;
import io.twinsite.model.Mutation;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.document.BodyTransformer;
import io.twinsite.partition.proposal.LeaderState;
import io.twinsite.partition.shard.DrainBudget;
import io.twinsite.partition.shard.ReplyAddress;
import io.twinsite.partition.shard.ResourceLimits;
import io.twinsite.partition.state.HeaderField;
import io.twinsite.partition.state.Table;
import io.twinsite.scheduler.WorkClass;
import io.twinsite.storage.CorruptionException;
import io.twinsite.storage.PendingLoads;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One document's durable FIFO queue. Its entries are in storage; only the waiting clients' callbacks are in memory. */
final class WriteQueue {
    /** A range scan costs about as much as this many single reads. */
    private static final int MIN_READ_AHEAD_COUNT = 8;

    private static final int MAX_READ_AHEAD_COUNT = 32;
    private static final int MAX_READ_AHEAD_BYTES = 32 << 10;

    private final LeaderState state;
    private final ResourceLimits resourceLimits;
    private final Key key;
    private final LockRecord lockRecord;
    private final QueueWaiters waiters;
    private final RewriteCosts rewriteCosts;

    /** The encoded entries from the head on. An entry never changes while it is queued. */
    private final ArrayDeque<byte[]> readAheadValues = new ArrayDeque<>(0);

    /** The decoded head, once {@link #tryReadHead} has read it in this batch. */
    private @Nullable DeferredWrite decodedHead;

    /** No entry at this position or later needs the document's content. */
    private long editEndPosition;

    /** What the local writes since the queue last held none have added to its drain time. */
    private long localDrainNanos;

    /** A removed entry; {@code replyAddress} is null if no client waits for it. */
    record Head(
            long position, DeferredWrite write, @Nullable ReplyAddress replyAddress) {}

    /** The queue updates the positions and counts in {@code lockRecord}, which the caller stores. */
    WriteQueue(LeaderState state, Key key, LockRecord lockRecord) {
        this.state = state;
        this.key = key;
        this.lockRecord = lockRecord;
        this.rewriteCosts = new RewriteCosts(lockRecord);
        this.editEndPosition = lockRecord.localWriteCount > 0 ? lockRecord.tailPosition : 0;
        this.localDrainNanos = lockRecord.localWriteCount > 0 ? estimateDrainNanos() : 0;
        this.waiters = new QueueWaiters(state);
        this.resourceLimits = state.getContext().getResourceLimits();
        resourceLimits.getDrainBudget().updateQueue(0, estimateDrainNanos());
    }

    boolean mayHoldDelete() {
        return lockRecord.deleteEndPosition > lockRecord.headPosition;
    }

    boolean mayHoldEdit() {
        return editEndPosition > lockRecord.headPosition;
    }

    /** Returns the refusal of a local write that exceeds a limit, or null if it is queued. */
    Response.@Nullable Failure addLocalWrite(
            Request.Write request,
            long arrivalTimestamp,
            DocumentMetadata current,
            BodyTransformer transformer,
            @Nullable Consumer<Response> callback) {
        int chargedBytes = rewriteCosts.estimatePatchBytes(request, transformer);
        int rewriteBytes = rewriteCosts.estimateRewriteBytes(request, current, transformer);
        var address = state.getContext().getDeferredReplies().allocateAddress();
        var write = new DeferredWrite.Local(request, arrivalTimestamp, callback != null ? address : null, chargedBytes);
        byte[] value = DeferredWriteCodec.encodeValue(write);
        int costBytes = value.length + chargedBytes + rewriteBytes;
        localDrainNanos = lockRecord.localWriteCount == 0 ? 0 : localDrainNanos;
        var refusal = resourceLimits.checkDeferral(
                lockRecord.localWriteCount, estimateDrainNanos(), localDrainNanos, costBytes);
        if (refusal != null) {
            return refusal;
        }
        appendWrite(write, value, rewriteBytes);
        localDrainNanos += DrainBudget.estimateDrainNanos(1, costBytes);
        if (request.update().needsContent()) {
            editEndPosition = lockRecord.tailPosition;
        }
        if (callback != null) {
            waiters.addWaiter(lockRecord.tailPosition - 1, address, write, callback);
        }
        return null;
    }

    void addMutation(Mutation mutation) {
        var write = new DeferredWrite.Replicated(mutation);
        appendWrite(write, DeferredWriteCodec.encodeValue(write), 0);
    }

    QueueWaiters getWaiters() {
        return waiters;
    }

    /** Reads the head for {@link #removeHead}, or returns false while it is being loaded. */
    boolean tryReadHead(PendingLoads loads) {
        if (readAheadValues.isEmpty()) {
            return loads.tryRead(state.getContext().getStorage(), this::readHead) != null;
        }
        return true;
    }

    /** Returns the head that {@link #tryReadHead} has read. */
    DeferredWrite peekHead() {
        if (decodedHead == null) {
            decodedHead = DeferredWriteCodec.decodeValue(key, readAheadValues.element());
        }
        return decodedHead;
    }

    Head removeHead() {
        long oldDrainNanos = estimateDrainNanos();
        var write = peekHead();
        decodedHead = null;
        long position = lockRecord.headPosition++;
        state.deleteRecord(Table.QUEUES, DeferredWriteCodec.encodeKey(key, position));
        int sizeBytes = readAheadValues.remove().length + write.chargedBytes();
        state.getContext().getScheduler().getQueue(WorkClass.LOCK_DRAIN).consumeBudget(sizeBytes);
        updateCounts(write, -1, -sizeBytes);
        rewriteCosts.removeEntry(position, write);
        resourceLimits.getDrainBudget().updateQueue(oldDrainNanos, estimateDrainNanos());
        return new Head(position, write, waiters.removeWaiter(position, write));
    }

    /** Frees the entries that {@link #tryReadHead} has read ahead. Call it at the end of each batch. */
    void discardReadAhead() {
        readAheadValues.clear();
        decodedHead = null;
    }

    /** Ends the leadership. The queued writes are applied under the next leader. */
    void close() {
        resourceLimits.getDrainBudget().updateQueue(estimateDrainNanos(), 0);
        waiters.close();
    }

    private void appendWrite(DeferredWrite write, byte[] value, int rewriteBytes) {
        advanceBranchEnd(write);
        long oldDrainNanos = estimateDrainNanos();
        long position = lockRecord.tailPosition++;
        if (write.isDelete()) {
            lockRecord.deleteEndPosition = lockRecord.tailPosition;
        }
        state.putRecord(Table.QUEUES, DeferredWriteCodec.encodeKey(key, position), value);
        state.getContext().getScheduler().getQueue(WorkClass.LOCK_DRAIN).extendBudget(value.length);
        updateCounts(write, 1, value.length + write.chargedBytes());
        rewriteCosts.addEntry(position, write, value.length, rewriteBytes);
        resourceLimits.getDrainBudget().updateQueue(oldDrainNanos, estimateDrainNanos());
    }

    private byte[] readHead() {
        readAhead();
        if (readAheadValues.isEmpty()) {
            byte[] value = state.getRecord(Table.QUEUES, DeferredWriteCodec.encodeKey(key, lockRecord.headPosition));
            if (value == null) {
                throw new CorruptionException(
                        "a deferred write is missing: key=%s, position=%d".formatted(key, lockRecord.headPosition));
            }
            readAheadValues.add(value);
        }
        return readAheadValues.element();
    }

    /** Reads the next committed entries with one scan, if there are enough of them. */
    private void readAhead() {
        long maxCount = Math.min(lockRecord.getQueueLength(), MAX_READ_AHEAD_COUNT);
        byte[] expectedKey = DeferredWriteCodec.encodeKey(key, lockRecord.headPosition);
        // Positions restart with each queue, so until the head commits the table may hold an earlier queue's entries.
        if (maxCount < MIN_READ_AHEAD_COUNT || state.isRecordPending(Table.QUEUES, expectedKey)) {
            return;
        }
        byte[] endKey = DeferredWriteCodec.encodeKey(key, lockRecord.headPosition + maxCount);
        var table = state.getCommitted().getTable(Table.QUEUES);
        for (var row : table.scanRecords(expectedKey, endKey, (int) maxCount, MAX_READ_AHEAD_BYTES)) {
            if (!Arrays.equals(row.key(), expectedKey)) {
                return;
            }
            readAheadValues.add(row.value());
            expectedKey = DeferredWriteCodec.encodeKey(key, lockRecord.headPosition + readAheadValues.size());
        }
    }

    /**
     * A leadership that starts with a queue keeps the previous {@link HeaderField#BRANCH_END_TIMESTAMP}, so the partition's
     * first queued write sets it. A limited branch may follow a restore that has yet to be detected.
     */
    private void advanceBranchEnd(DeferredWrite write) {
        if (state.getValue(HeaderField.DEFERRED_COUNT) == 0 && state.getValue(HeaderField.BRANCH_LIMIT) == 0) {
            long arrivalLimit =
                    write instanceof DeferredWrite.Local local ? local.arrivalTimestamp() - 1 : Long.MAX_VALUE;
            state.setValueLazily(
                    HeaderField.BRANCH_END_TIMESTAMP, Math.min(arrivalLimit, state.getValue(HeaderField.HYBRID_CLOCK)));
        }
    }

    private long estimateDrainNanos() {
        return DrainBudget.estimateDrainNanos(
                lockRecord.getQueueLength(), lockRecord.queuedBytes + lockRecord.rewriteBytes);
    }

    private void updateCounts(DeferredWrite write, int delta, int deltaBytes) {
        lockRecord.queuedBytes = Math.max(0, lockRecord.queuedBytes + deltaBytes);
        state.addValue(HeaderField.DEFERRED_COUNT, delta);
        if (write instanceof DeferredWrite.Local) {
            lockRecord.localWriteCount += delta;
        }
    }
}
