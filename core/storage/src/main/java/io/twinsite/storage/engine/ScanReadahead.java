package io.twinsite.storage.engine;

import io.twinsite.model.ByteWriter;
import io.twinsite.storage.RecordScan;
import io.twinsite.storage.StorageException;
import java.util.ArrayDeque;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Reads the batches of a snapshot's scan on a background thread, a few ahead of the shard that sends them. */
final class ScanReadahead implements AutoCloseable {
    private static final int MAX_QUEUED_BATCH_COUNT = 8;

    /** Above this many bytes in all of a shard's queues, a scan reads a batch only if it has none. */
    private static final long MAX_SHARED_BYTES = 8 << 20;

    /** Above this many, that batch must not exceed the target size. */
    private static final long MAX_SHARED_BYTES_FOR_LARGE_RECORD = 24 << 20;

    private record Batch(ByteWriter records, int reservedBytes) {}

    private final RecordScan scan;
    private final Executor threads;
    private final AtomicLong sharedBytes;
    private final ArrayDeque<Batch> batches = new ArrayDeque<>();
    private int targetBytes;
    private boolean isRunning;
    private boolean isClosed;
    private @Nullable Throwable failure;

    ScanReadahead(RecordScan scan, Executor threads, AtomicLong sharedBytes) {
        this.scan = scan;
        this.threads = threads;
        this.sharedBytes = sharedBytes;
    }

    synchronized boolean isExhausted() {
        return !isRunning && batches.isEmpty() && !scan.hasNextBatch();
    }

    /** Returns whether {@link #pollBatch} would return null, and continues a read that had to wait for memory. */
    synchronized boolean isLoading() {
        if (targetBytes == 0 || !batches.isEmpty()) {
            return false;
        }
        startReading();
        return batches.isEmpty() && failure == null && !isExhausted();
    }

    /** Returns the next batch's concatenated records, or null while they are being read. Throws what the scan threw. */
    synchronized @Nullable ByteWriter pollBatch(int newTargetBytes) {
        targetBytes = newTargetBytes;
        if (batches.isEmpty()) {
            startReading();
        }
        Batch batch = batches.poll();
        if (batch == null && failure != null) {
            throw failure instanceof RuntimeException exception
                    ? exception
                    : StorageException.wrapFailure("cannot read a snapshot", failure);
        }
        if (batch == null) {
            return null;
        }
        sharedBytes.addAndGet(-batch.reservedBytes());
        startReading();
        return batch.records();
    }

    /** Reads the next batch on this thread. Must not follow {@link #pollBatch}. */
    ByteWriter readBatch(int batchBytes) {
        var records = new ByteWriter(Math.max(scan.estimateNextRecordBytes(), Math.min(batchBytes, 1 << 20)));
        scan.readBatch(batchBytes, record -> record.writeTo(records));
        return records;
    }

    @Override
    public synchronized void close() {
        isClosed = true;
        batches.forEach(batch -> sharedBytes.addAndGet(-batch.reservedBytes()));
        batches.clear();
        scan.close();
    }

    private void startReading() {
        if (isRunning || isClosed || failure != null || !scan.hasNextBatch() || !canRead(targetBytes)) {
            return;
        }
        isRunning = true;
        try {
            threads.execute(this::readNextBatch);
        } catch (RejectedExecutionException _) {
            // The next call of isLoading repeats it.
            isRunning = false;
        }
    }

    // One task reads one batch, so that the scans take turns on the threads.
    private void readNextBatch() {
        int reservedBytes = 0;
        try {
            reservedBytes = reserveBytes(scan.estimateNextRecordBytes());
            endRead(reservedBytes == 0 ? null : new Batch(readBatch(getTargetBytes()), reservedBytes), null);
        } catch (RuntimeException | Error cause) {
            sharedBytes.addAndGet(-reservedBytes);
            endRead(null, cause);
        }
    }

    private synchronized int getTargetBytes() {
        return targetBytes;
    }

    /** Returns 0 if the next batch must wait for memory. */
    private synchronized int reserveBytes(int recordBytes) {
        int batchBytes = Math.max(targetBytes, recordBytes);
        synchronized (sharedBytes) {
            if (!canRead(batchBytes)) {
                return 0;
            }
            sharedBytes.addAndGet(batchBytes);
        }
        return batchBytes;
    }

    private boolean canRead(int batchBytes) {
        return batches.isEmpty()
                ? batchBytes <= targetBytes || sharedBytes.get() < MAX_SHARED_BYTES_FOR_LARGE_RECORD
                : batches.size() < MAX_QUEUED_BATCH_COUNT && sharedBytes.get() + batchBytes <= MAX_SHARED_BYTES;
    }

    private synchronized void endRead(@Nullable Batch batch, @Nullable Throwable cause) {
        isRunning = false;
        failure = cause;
        if (batch != null && isClosed) {
            sharedBytes.addAndGet(-batch.reservedBytes());
        } else if (batch != null) {
            batches.add(batch);
            startReading();
        }
    }
}
