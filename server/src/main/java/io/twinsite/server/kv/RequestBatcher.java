package io.twinsite.server.kv;

import io.netty.util.concurrent.EventExecutor;
import io.twinsite.scheduler.MemoryBudget;
import io.twinsite.shard.admission.RequestBatch;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Collects the requests that one event loop reads in one poll of its sockets, and passes them to each shard as a batch.
 * Confined to that loop, except that a batch returns from the thread of its shard.
 */
final class RequestBatcher {
    private final KvBackend backend;
    private final EventExecutor eventLoop;
    private final @Nullable RequestBatch[] openBatches;
    private final ArrayDeque<RequestBatch> idleBatches = new ArrayDeque<>();
    private final MemoryBudget idleMemory;
    private final Runnable submitTask = this::submitOpenBatches;
    private boolean isSubmitScheduled;

    /** A new batch grows with its requests, so only the idle ones need a limit, which is {@code idleMemory}. */
    RequestBatcher(KvBackend backend, EventExecutor eventLoop, MemoryBudget idleMemory) {
        this.idleMemory = idleMemory;
        this.backend = backend;
        this.eventLoop = eventLoop;
        openBatches = new RequestBatch[backend.getShardCount()];
    }

    /** Returns a batch with room for one request for {@code partition}, whose callback must be a {@link KvCall}. */
    RequestBatch getOpenBatch(int partition) {
        int shardIndex = partition % openBatches.length;
        RequestBatch batch = openBatches[shardIndex];
        if (batch != null && !batch.isFull()) {
            return batch;
        }
        submitOpenBatch(shardIndex);
        if (!isSubmitScheduled) {
            isSubmitScheduled = true;
            eventLoop.execute(submitTask);
        }
        batch = takeBatch();
        openBatches[shardIndex] = batch;
        return batch;
    }

    // The other shards get their batches first, so that they work while this one does.
    private void submitOpenBatches() {
        isSubmitScheduled = false;
        for (int shardIndex = 0; shardIndex < openBatches.length; shardIndex++) {
            if (openBatches[shardIndex] != null
                    && !backend.getShardExecutor(shardIndex).inEventLoop()) {
                submitOpenBatch(shardIndex);
            }
        }
        for (int shardIndex = 0; shardIndex < openBatches.length; shardIndex++) {
            submitOpenBatch(shardIndex);
        }
    }

    private void submitOpenBatch(int shardIndex) {
        RequestBatch batch = openBatches[shardIndex];
        if (batch == null) {
            return;
        }
        openBatches[shardIndex] = null;
        EventExecutor shardExecutor = backend.getShardExecutor(shardIndex);
        if (shardExecutor.inEventLoop()) {
            executeBatch(shardIndex, batch);
        } else {
            backend.executeBeforeRound(shardIndex, () -> executeBatch(shardIndex, batch));
        }
    }

    private void executeBatch(int shardIndex, RequestBatch batch) {
        KvCall.releaseQueuedBytes(batch);
        backend.submitBatch(shardIndex, batch);
        batch.clear();
        returnBatch(batch);
    }

    private synchronized RequestBatch takeBatch() {
        if (idleBatches.isEmpty()) {
            return new RequestBatch();
        }
        idleMemory.releaseBytes(RequestBatch.MAX_RETAINED_BYTES);
        return idleBatches.removeLast();
    }

    private synchronized void returnBatch(RequestBatch batch) {
        if (idleMemory.hasCapacity()) {
            idleMemory.reserveBytes(RequestBatch.MAX_RETAINED_BYTES);
            idleBatches.addLast(batch);
        }
    }
}
