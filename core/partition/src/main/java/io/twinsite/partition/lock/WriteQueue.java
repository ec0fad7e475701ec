package io.twinsite.partition.lock;

import io.twinsite.model.Key;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.proposal.LeaderState;
import io.twinsite.partition.proposal.Replies;
import io.twinsite.partition.shard.AdmissionControl;
import io.twinsite.partition.shard.DrainBudget;
import io.twinsite.partition.state.HeaderField;
import io.twinsite.partition.state.Table;
import io.twinsite.storage.CorruptionException;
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
    private final AdmissionControl admission;
    private final Key key;
    private final LockRecord lockRecord;
    private final ArrayDeque<Waiter> waiters = new ArrayDeque<>(1);

    /** The encoded entries from the head on. An entry never changes while it is queued. */
    private final ArrayDeque<byte[]> readAheadValues = new ArrayDeque<>(0);

    private record Waiter(long position, Consumer<Response> callback) {}

    /** A removed entry; {@code callback} is null if no client waits for it at this leader. */
    record Head(
            long position, DeferredWrite write, @Nullable Consumer<Response> callback) {}

    /** The queue updates the positions and counts in {@code lockRecord}, which the caller stores. */
    WriteQueue(LeaderState state, Key key, LockRecord lockRecord) {
        this.state = state;
        this.key = key;
        this.lockRecord = lockRecord;
        this.admission = state.getContext().getAdmission();
        admission.getDrainBudget().addDrainNanos(estimateDrainNanos());
    }

    boolean mayHoldDelete() {
        return lockRecord.deleteEndPosition > lockRecord.headPosition;
    }

    /** Returns the refusal of a local write that exceeds a limit, or null if {@code write} is queued. */
    Response.@Nullable Failure addWrite(DeferredWrite write, @Nullable Consumer<Response> callback) {
        byte[] value = DeferredWriteCodec.encodeValue(write);
        if (write instanceof DeferredWrite.Local) {
            var refusal = admission.checkDeferral(lockRecord.localWriteCount, estimateDrainNanos(), value.length);
            if (refusal != null) {
                return refusal;
            }
        }
        long position = lockRecord.tailPosition++;
        if (write.isDelete()) {
            lockRecord.deleteEndPosition = lockRecord.tailPosition;
        }
        state.putRecord(Table.QUEUES, DeferredWriteCodec.encodeKey(key, position), value);
        state.getContext().getBackgroundQueue().extendBudget(value.length);
        updateCounts(write, 1, value.length);
        if (callback != null) {
            waiters.add(new Waiter(position, callback));
            admission.addDeferredReplies(1);
        }
        return null;
    }

    Head removeHead() {
        if (readAheadValues.isEmpty()) {
            readAhead();
        }
        long position = lockRecord.headPosition++;
        byte[] recordKey = DeferredWriteCodec.encodeKey(key, position);
        byte[] value = readAheadValues.isEmpty() ? state.getRecord(Table.QUEUES, recordKey) : readAheadValues.remove();
        if (value == null) {
            throw new CorruptionException("a deferred write is missing: key=%s, position=%d".formatted(key, position));
        }
        state.deleteRecord(Table.QUEUES, recordKey);
        state.getContext().getBackgroundQueue().consumeBudget(value.length);
        var write = DeferredWriteCodec.decodeValue(key, value);
        updateCounts(write, -1, -value.length);
        boolean hasWaiter = !waiters.isEmpty() && waiters.getFirst().position() == position;
        return new Head(position, write, hasWaiter ? removeWaiter() : null);
    }

    /** Frees the entries that {@link #removeHead} has read ahead. Call it at the end of each batch. */
    void discardReadAhead() {
        readAheadValues.clear();
    }

    /** Answers the waiting clients at the end of the leadership. Their writes land under the next leader. */
    void close() {
        admission.getDrainBudget().addDrainNanos(-estimateDrainNanos());
        while (!waiters.isEmpty()) {
            removeWaiter().accept(Replies.AMBIGUOUS);
        }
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

    private Consumer<Response> removeWaiter() {
        admission.addDeferredReplies(-1);
        return waiters.remove().callback();
    }

    private long estimateDrainNanos() {
        return DrainBudget.estimateDrainNanos(lockRecord.getQueueLength(), lockRecord.queuedBytes);
    }

    private void updateCounts(DeferredWrite write, int delta, int deltaBytes) {
        long countedBytes = Math.max(deltaBytes, -lockRecord.queuedBytes);
        lockRecord.queuedBytes += countedBytes;
        admission.getDrainBudget().addDrainNanos(DrainBudget.estimateDrainNanos(delta, countedBytes));
        state.addValue(HeaderField.DEFERRED_COUNT, delta);
        if (write instanceof DeferredWrite.Local) {
            lockRecord.localWriteCount += delta;
        }
    }
}
