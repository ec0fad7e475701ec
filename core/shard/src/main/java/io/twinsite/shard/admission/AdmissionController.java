package io.twinsite.shard.admission;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.twinsite.model.ContentView;
import io.twinsite.model.Key;
import io.twinsite.model.LatencyHistogram;
import io.twinsite.model.Metadata;
import io.twinsite.partition.api.ErrorCode;
import io.twinsite.partition.api.QueueListener;
import io.twinsite.partition.api.ReadCallback;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.api.Response.Failure;
import io.twinsite.partition.api.SmallWrite;
import io.twinsite.partition.shard.StoreCounter;
import io.twinsite.scheduler.MemoryBudget;
import io.twinsite.scheduler.PressureLevel;
import io.twinsite.scheduler.WorkQueue;
import java.util.function.Consumer;

/**
 * Starts a shard's requests while it has time and capacity for them, queues the others, and refuses those that would wait
 * too long. A refused request has had no effect. Every response passes this class, which counts all refusals.
 */
public final class AdmissionController {
    /** Leaves a request time to commit before the SDKs' default timeout of 2.5 s. */
    static final long MAX_DELAY_NANOS = SECONDS.toNanos(1);

    /** Holds a few bodies of the maximum size. */
    static final long MIN_WAITING_BYTES = 128 << 20;

    private static final int WAITING_DIVISOR = 8;

    /** A release starts its key's earlier requests in one turn, which this bounds. */
    static final int MAX_REQUESTS_BEFORE_RELEASE = 64;

    static final Failure TOO_MANY_BEFORE_RELEASE = new Failure(
            ErrorCode.OVERLOADED,
            "too many requests wait ahead of the lock holder's: request_count exceeds limit="
                    + MAX_REQUESTS_BEFORE_RELEASE);

    // Under overload most requests are refused, so a refusal allocates no message.
    private static final Failure QUEUE_TOO_SLOW = new Failure(
            ErrorCode.OVERLOADED,
            "the request would wait too long: expected_delay_ms exceeds limit="
                    + NANOSECONDS.toMillis(DelayLimit.TARGET_DELAY_NANOS));
    private static final Failure EXPIRED = new Failure(
            ErrorCode.OVERLOADED,
            "the request has waited too long: delay_ms exceeds limit=" + NANOSECONDS.toMillis(MAX_DELAY_NANOS));
    static final Failure ABANDONED =
            new Failure(ErrorCode.OVERLOADED, "the client disconnected while its request waited");

    /** The shard behind the controller. */
    public interface Host extends LargeWriteRouter.Host {
        /** Returns false while the requests that have started use up a limit, and their commits will free it. */
        boolean hasCapacity();

        /** Returns whether {@code request} releases a lock, or will be redirected without any work. */
        boolean isUrgent(Request request);

        /** Starts loading the request's document, and returns whether {@code onLoaded} will run, on any thread. */
        boolean prefetchDocument(Request request, Runnable onLoaded);

        /** Starts to load the index slots of {@code key} into the processor's cache, and returns an arbitrary value. */
        long loadIndexSlots(Key key);

        /** Precedes a run of {@link #trySubmitWrite}, whose writes share one reading of the clocks. */
        default void beginWrites() {}

        default void endWrites() {}

        /** See {@link io.twinsite.partition.Partition#trySubmit}. */
        boolean trySubmitWrite(Key key, SmallWrite write, Consumer<Response> callback);

        /** Returns whether any request that has started awaits its commit. */
        boolean hasActiveRequests();

        /** Runs {@code action} as a later input of the shard. May be called from any thread. */
        void runLater(Runnable action);

        void countEvent(StoreCounter counter);
    }

    private final Host host;
    private final WorkQueue workQueue;
    private final PrefetchQueue prefetches;
    private final LargeWriteRouter largeWrites;
    private final FairQueue<PendingRequest> waitingRequests = new FairQueue<>();
    private final DelayLimit delayLimit = new DelayLimit();
    private final LatencyHistogram delays = new LatencyHistogram();
    private final Runnable startTask = this::startWaitingRequests;
    private final MemoryBudget waitingMemory;
    private final Failure queueTooLarge;
    private long requestCount;

    private long unansweredCount;
    private boolean isTaskQueued;
    private PressureLevel threadPressure = PressureLevel.NORMAL;

    @SuppressWarnings("UnusedVariable") // Keeps the JIT compiler from removing the loads.
    private long cacheLoadSink;

    /** A request that has not reached its partition. It runs once its document is in memory. */
    private final class PendingRequest implements Runnable {
        final Request request;
        final CountingCallback callback;
        final int sizeBytes;
        long enqueueNanos;

        PendingRequest(Request request, CountingCallback callback) {
            this.request = request;
            this.callback = callback;
            this.sizeBytes = RequestSizes.estimateHeapBytes(request);
        }

        @Override
        public void run() {
            largeWrites.submitRequest(request, callback);
        }
    }

    // This holds no request, because a write's callback may wait for a lock while its body is on disk.
    private final class CountingCallback implements RequestCallback, QueueListener, ReadCallback {
        private final Consumer<Response> callback;
        boolean isRedirected;

        CountingCallback(Consumer<Response> callback) {
            this.callback = callback;
        }

        @Override
        public void accept(Response response) {
            unansweredCount--;
            if (response instanceof Failure failure && failure.code() == ErrorCode.OVERLOADED) {
                host.countEvent(StoreCounter.OVERLOAD_REFUSALS);
            } else if (response instanceof Failure failure && failure.code() == ErrorCode.DISK_FULL) {
                host.countEvent(StoreCounter.DISK_FULL_REFUSALS);
            } else if (response instanceof Failure failure && failure.code() == ErrorCode.NOT_LEADER) {
                isRedirected = true;
            }
            callback.accept(response);
        }

        @Override
        public boolean tryCompleteRead(Metadata metadata, ContentView content) {
            boolean isAnswered = callback instanceof ReadCallback viewer && viewer.tryCompleteRead(metadata, content);
            unansweredCount -= isAnswered ? 1 : 0;
            return isAnswered;
        }

        @Override
        public void onQueued() {
            if (callback instanceof QueueListener listener) {
                listener.onQueued();
            }
        }

        @Override
        public boolean isAbandoned() {
            return callback instanceof RequestCallback followed && followed.isAbandoned();
        }

        @Override
        public void onExecutionStarted() {
            if (callback instanceof RequestCallback followed) {
                followed.onExecutionStarted();
            }
        }
    }

    public AdmissionController(Host host, WorkQueue workQueue, MemoryBudget shardMemory, int shardCount) {
        this.host = host;
        this.workQueue = workQueue;
        this.prefetches = new PrefetchQueue(host::prefetchDocument, host::runLater, host::getMonotonicNanos);
        this.largeWrites = new LargeWriteRouter(host, shardCount);
        waitingMemory = shardMemory.createChildWithLimit(
                "waiting_requests", Math.max(MIN_WAITING_BYTES, shardMemory.getLimitBytes() / WAITING_DIVISOR));
        queueTooLarge = new Failure(
                ErrorCode.OVERLOADED,
                "too many requests are waiting: waiting_bytes exceeds limit=" + waitingMemory.getLimitBytes());
        shardMemory.addSharedChild(
                "waiting_large_writes", LargeWriteQueue.MAX_WAITING_BYTES, largeWrites::getWaitingBytes);
        shardMemory.addSharedChild("waiting_for_loads", PrefetchQueue.MAX_WAITING_BYTES, prefetches::getWaitingBytes);
    }

    /** Requests for one key start in the order of their arrival. {@code callback} runs once. */
    public void submitRequest(Request request, Consumer<Response> callback) {
        requestCount++;
        unansweredCount++;
        var pending = new PendingRequest(request, new CountingCallback(callback));
        if (canStartNow()) {
            delayLimit.recordDirectArrival();
            startRequest(pending);
        } else if (host.isUrgent(request)) {
            // A late release would delay the writes in the lock's queue, and could let the holder's token expire.
            delayLimit.recordDirectArrival();
            flushKey(request.key());
            startRequest(pending);
        } else {
            enqueueRequest(pending);
        }
    }

    /** Like {@link #submitRequest} for each request. Keeps no reference to {@code batch}. */
    public void submitBatch(RequestBatch batch) {
        // No branch depends on these loads, so the processor overlaps their cache misses.
        for (int index = 0; index < batch.getRequestCount(); index++) {
            cacheLoadSink += host.loadIndexSlots(batch.getSlot(index).getKey());
        }
        for (int index = 0; index < batch.getRequestCount(); index++) {
            index = executeSmallWrites(batch, index);
            if (index < batch.getRequestCount()) {
                submitRequest(batch.getRequest(index), batch.getCallback(index));
            }
        }
    }

    public void tick() {
        long nowNanos = host.getMonotonicNanos();
        threadPressure = delayLimit.isOverloaded(nowNanos) ? PressureLevel.HIGH : PressureLevel.NORMAL;
        if (delayLimit.tryEndPeriod(waitingRequests.getRoundLength(), nowNanos) && !waitingRequests.isEmpty()) {
            waitingRequests
                    .removeOldest(pending -> nowNanos - pending.enqueueNanos > MAX_DELAY_NANOS)
                    .forEach(this::startOrRefuseRequest);
        }
    }

    /** Returns the level of {@link io.twinsite.scheduler.PressureSource#THREAD} at the last tick. */
    public PressureLevel getThreadPressure() {
        return threadPressure;
    }

    /** Thread-safe. */
    public FairShare getFairShare() {
        return delayLimit.getShare();
    }

    public long getRequestCount() {
        return requestCount;
    }

    public boolean hasUnansweredRequests() {
        return unansweredCount > 0 || host.hasActiveRequests();
    }

    /** Returns the delays of the requests that were queued. Thread-safe. */
    public LatencyHistogram getDelays() {
        return delays;
    }

    private boolean canStartNow() {
        return waitingRequests.isEmpty() && hasCapacity() && workQueue.hasBudget();
    }

    /** Returns the index of the first request from {@code fromIndex} on that is no small write, or must wait or fail. */
    private int executeSmallWrites(RequestBatch batch, int fromIndex) {
        if (batch.getSlot(fromIndex).request != null || !waitingRequests.isEmpty()) {
            return fromIndex;
        }
        workQueue.beginWork();
        host.beginWrites();
        try {
            int index = fromIndex;
            while (index < batch.getRequestCount() && tryExecuteSmallWrite(batch.getSlot(index))) {
                index++;
            }
            return index;
        } finally {
            host.endWrites();
            workQueue.endWork();
        }
    }

    // Such a write is never refused, and counts as active until its response, so its callback needs no counting.
    private boolean tryExecuteSmallWrite(RequestBatch.Slot slot) {
        Key key = slot.getKey();
        if (slot.request != null
                || !canStartNow()
                || prefetches.hasWaitingRequest(key)
                || largeWrites.hasWaitingRequest(key)
                || !host.trySubmitWrite(key, slot.write, slot.getCallback())) {
            return false;
        }
        requestCount++;
        largeWrites.recordSmallRequest();
        delayLimit.recordDirectArrival();
        delayLimit.recordService();
        workQueue.consumeBudget(RequestSizes.estimateHeapBytes(slot.write));
        return true;
    }

    private boolean hasCapacity() {
        return host.hasCapacity() && !prefetches.isFull();
    }

    private void flushKey(Key key) {
        int index = 0;
        for (PendingRequest pending : waitingRequests.removeKey(key)) {
            if (index++ < MAX_REQUESTS_BEFORE_RELEASE || workQueue.hasBudget()) {
                startOrRefuseRequest(pending);
            } else {
                waitingMemory.releaseBytes(pending.sizeBytes);
                pending.callback.accept(TOO_MANY_BEFORE_RELEASE);
            }
        }
    }

    private void enqueueRequest(PendingRequest pending) {
        pending.enqueueNanos = host.getMonotonicNanos();
        if (waitingRequests.isEmpty()) {
            delayLimit.recordEmptyQueue(pending.enqueueNanos);
        }
        long position = waitingRequests.estimatePosition(pending.request.key());
        if (!delayLimit.tryAdmit(position, waitingRequests.getRoundLength(), pending.enqueueNanos)) {
            pending.callback.accept(QUEUE_TOO_SLOW);
        } else if (!waitingMemory.hasCapacityFor(pending.sizeBytes)) {
            pending.callback.accept(queueTooLarge);
        } else {
            waitingRequests.addElement(pending.request.key(), pending);
            waitingMemory.reserveBytes(pending.sizeBytes);
            queueTaskIfNeeded();
        }
    }

    private void queueTaskIfNeeded() {
        if (!isTaskQueued && !waitingRequests.isEmpty()) {
            isTaskQueued = true;
            workQueue.addTask(startTask);
        }
    }

    private void startWaitingRequests() {
        try {
            while (!waitingRequests.isEmpty() && hasCapacity() && workQueue.hasBudget()) {
                startOrRefuseRequest(waitingRequests.removeNext());
            }
        } finally {
            isTaskQueued = false;
            queueTaskIfNeeded();
        }
    }

    private void startOrRefuseRequest(PendingRequest pending) {
        waitingMemory.releaseBytes(pending.sizeBytes);
        long delayNanos = host.getMonotonicNanos() - pending.enqueueNanos;
        delays.recordNanos(delayNanos);
        if (delayNanos > MAX_DELAY_NANOS) {
            pending.callback.accept(EXPIRED);
        } else if (pending.callback.isAbandoned()) {
            pending.callback.accept(ABANDONED);
        } else {
            startRequest(pending);
        }
    }

    private void startRequest(PendingRequest pending) {
        workQueue.beginWork();
        try {
            prefetches.runWhenLoaded(pending.request, pending.sizeBytes, pending);
            if (!pending.callback.isRedirected) {
                delayLimit.recordService();
                workQueue.consumeBudget(pending.sizeBytes);
            }
        } finally {
            workQueue.endWork();
        }
    }
}
