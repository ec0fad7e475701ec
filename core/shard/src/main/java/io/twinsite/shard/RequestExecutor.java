package io.twinsite.shard;

import io.twinsite.model.Attributes;
import io.twinsite.model.Key;
import io.twinsite.model.Limits;
import io.twinsite.partition.Partition;
import io.twinsite.partition.api.AttributeEdit;
import io.twinsite.partition.api.BodyScan;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.api.SmallWrite;
import io.twinsite.partition.api.Update;
import io.twinsite.partition.proposal.Replies;
import io.twinsite.partition.shard.ShardContext;
import io.twinsite.partition.shard.StoreCounter;
import io.twinsite.scheduler.Pressure;
import io.twinsite.scheduler.PressureLevel;
import io.twinsite.scheduler.PressureSource;
import io.twinsite.scheduler.WorkClass;
import io.twinsite.scheduler.WorkQueue;
import io.twinsite.shard.admission.AdmissionController;
import io.twinsite.shard.admission.RequestCallback;
import io.twinsite.shard.space.SpaceAdmission;
import io.twinsite.storage.DocumentTable;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Passes the requests that the {@link AdmissionController} starts to their partitions. */
final class RequestExecutor implements AdmissionController.Host {
    private final @Nullable Partition[] partitions;
    private final ShardContext context;
    private final Pressure pressure;
    private final SpaceAdmission spaceAdmission;
    private final Executor shardExecutor;
    private final WorkQueue workQueue;

    RequestExecutor(
            @Nullable Partition[] partitions,
            ShardContext context,
            SpaceAdmission spaceAdmission,
            Executor shardExecutor) {
        this.partitions = partitions;
        this.context = context;
        this.pressure = context.getScheduler().getPressure();
        this.spaceAdmission = spaceAdmission;
        this.shardExecutor = shardExecutor;
        this.workQueue = context.getScheduler().getQueue(WorkClass.CLIENT);
    }

    @Override
    public boolean hasCapacity() {
        return context.getResourceLimits().hasCapacity()
                && !pressure.getLevel(PressureSource.UNSYNCED).isAtLeast(PressureLevel.HIGH)
                && !pressure.getLevel(PressureSource.CLEANER).isAtLeast(PressureLevel.HIGH);
    }

    @Override
    public boolean isUrgent(Request request) {
        Partition partition = findPartition(request.key());
        return partition == null || !partition.isAcceptingRequests() || partition.isReleaseByHolder(request);
    }

    @Override
    public boolean isReleaseByHolder(Request request) {
        Partition partition = findPartition(request.key());
        return partition != null && partition.isReleaseByHolder(request);
    }

    @Override
    public boolean isBlocked(Key key) {
        Partition partition = findPartition(key);
        return partition != null && partition.isBlocked(key);
    }

    @Override
    public boolean prefetchDocument(Request request, Runnable onLoaded) {
        Partition partition = findPartition(request.key());
        if (partition == null || !partition.isAcceptingRequests() || !partition.needsRead(request)) {
            return false;
        }
        DocumentTable documents = getDocuments(request.key());
        return (request instanceof Request.Get get && get.omitsAttributes() && !partition.expiresSoon(get.key()))
                ? documents.prefetchContent(request.key(), onLoaded)
                : documents.prefetchDocument(request.key(), mayReadContent(request), onLoaded);
    }

    @Override
    public void submitRequest(Request request, Consumer<Response> callback) {
        if (callback instanceof RequestCallback followed) {
            followed.onExecutionStarted();
        }
        workQueue.beginWork();
        try {
            executeRequest(request, callback);
        } finally {
            workQueue.endWork();
        }
    }

    @Override
    public void beginWrites() {
        context.beginBatch();
    }

    @Override
    public void endWrites() {
        context.endBatch();
    }

    @Override
    public boolean trySubmitWrite(Key key, SmallWrite write, Consumer<Response> callback) {
        int partitionIndex = key.getPartition(partitions.length);
        Partition partition = partitions[partitionIndex];
        boolean isSubmitted = partition != null
                && partition.isLeader()
                && spaceAdmission.canAdmitData(partitionIndex)
                && partition.trySubmit(key, write, callback);
        if (isSubmitted && callback instanceof RequestCallback followed) {
            followed.onExecutedOnArrival();
        }
        return isSubmitted;
    }

    @Override
    public boolean hasActiveRequests() {
        return context.getResourceLimits().hasActiveRequests();
    }

    @Override
    public long loadIndexSlots(Key key) {
        return findPartition(key) == null ? 0 : getDocuments(key).loadIndexSlots(key);
    }

    @Override
    public int estimateStoredBytes(Key key) {
        Partition partition = findPartition(key);
        return partition == null ? 0 : partition.estimateStoredBytes(key);
    }

    @Override
    public boolean hasEngineRoom() {
        return !context.getStorage().isNearPressure();
    }

    // A lock's queue stores the raw body, and a holder's write must not wait.
    @Override
    public boolean shouldCompress(Request request) {
        return request instanceof Request.Write write
                && write.update() instanceof Update.Put
                && !isBlocked(write.key());
    }

    @Override
    public void scanBody(Request.Write write, Consumer<Request> onScanned) {
        workQueue.addTask(() -> {
            Partition partition = findPartition(write.key());
            BodyScan scan = partition == null ? null : partition.startScan(write);
            if (scan == null) {
                onScanned.accept(write);
            } else {
                continueScan(scan, onScanned);
            }
        });
    }

    @Override
    public void runAfterCommit(Key key, Runnable action) {
        Partition partition = findPartition(key);
        if (partition == null) {
            action.run();
        } else {
            partition.runAfterCommit(action);
        }
    }

    @Override
    public void runAfterDelay(long delayNanos, Runnable action) {
        if (delayNanos == 0) {
            runLater(action);
        } else {
            context.getTimers().startTimer(delayNanos, action);
        }
    }

    @Override
    public void runLater(Runnable action) {
        shardExecutor.execute(action);
    }

    @Override
    public long getMonotonicNanos() {
        return context.getMonotonicNanos();
    }

    @Override
    public void countEvent(StoreCounter counter) {
        context.countEvent(counter);
    }

    DocumentTable getDocuments(Key key) {
        return context.getStorage()
                .getPartition(key.getPartition(partitions.length))
                .getDocuments();
    }

    // A scan runs in the short slices of background work, so that it delays other clients' requests little.
    private void continueScan(BodyScan scan, Consumer<Request> onScanned) {
        WorkQueue scanQueue = context.getScheduler().getQueue(WorkClass.MAINTENANCE);
        scanQueue.addTask(() -> {
            while (scanQueue.hasBudget()) {
                if (scan.runStep()) {
                    onScanned.accept(scan.getWrite());
                    return;
                }
                scanQueue.consumeBudget(BodyScan.STEP_BYTES);
            }
            continueScan(scan, onScanned);
        });
    }

    private void executeRequest(Request request, Consumer<Response> callback) {
        int partitionIndex = request.key().getPartition(partitions.length);
        Partition partition = partitions[partitionIndex];
        if (partition == null) {
            callback.accept(Replies.NOT_LEADER);
        } else if (partition.isAcceptingRequests() && !spaceAdmission.canAdmitRequest(partitionIndex, request)) {
            callback.accept(spaceAdmission.createRefusal(partitionIndex));
        } else {
            partition.submit(request, callback);
        }
    }

    private @Nullable Partition findPartition(Key key) {
        return partitions[key.getPartition(partitions.length)];
    }

    // The request is not yet validated, so its paths are not parsed.
    private boolean mayReadContent(Request request) {
        // A holder's write retains the content for the queued edits.
        if (!(request instanceof Request.Write write) || write.condition().hasLockToken()) {
            return true;
        }
        if (!(write.update() instanceof Update.Edit edit)) {
            return write.update().keepsContent();
        }
        // An import reads the user attributes if they may exceed the size limit together with the local ones.
        return edit.body() != null
                || edit.edits().isEmpty()
                || getDocuments(write.key()).estimateSizeBytes(write.key()) > Limits.MAX_ATTRIBUTE_BYTES / 4 * 3
                || !hasOnlyLocalPaths(edit.edits());
    }

    private static boolean hasOnlyLocalPaths(List<AttributeEdit> edits) {
        for (int index = 0; index < edits.size(); index++) {
            if (!Attributes.isLocalName(edits.get(index).path())) {
                return false;
            }
        }
        return true;
    }
}
