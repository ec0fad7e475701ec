package io.twinsite.shard.admission;

import static io.twinsite.shard.admission.RequestSizes.estimateHeapBytes;
import static io.twinsite.shard.admission.RequestSizes.getBodyBytes;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.twinsite.model.Key;
import io.twinsite.partition.api.BodyScan;
import io.twinsite.partition.api.ErrorCode;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.api.Update;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.Predicate;

/**
 * Paces a shard's large writes. Each one occupies the peer connections and the write-ahead log until it commits, so
 * they start one after another and, while other requests arrive, with pauses between them (journal/large-bodies.md).
 * Requests for one key keep their order. A patch is as large as the body that it rewrites, which is parsed while it waits.
 * A put's body is compressed then.
 */
final class LargeWriteQueue {
    static final int MIN_LARGE_BODY_BYTES = 256 << 10;
    static final int MAX_WAITING_BYTES = 128 << 20;
    static final int PAUSE_PER_COMMIT_TIME = 4;

    /** A larger write waits for room in the engine, like the other site's. It could otherwise outrun its replication. */
    static final int MAX_SMALL_BODY_BYTES = 16 << 10;

    /** Writes that wait for room are refused once there has been none for this long. */
    static final long ROOM_TIMEOUT_NANOS = SECONDS.toNanos(2);

    private static final long ROOM_POLL_NANOS = MILLISECONDS.toNanos(10);
    private static final Response.Failure NO_ROOM = new Response.Failure(
            ErrorCode.OVERLOADED,
            "large writes arrive faster than the storage engine flushes them: wait_ms exceeds limit="
                    + NANOSECONDS.toMillis(ROOM_TIMEOUT_NANOS));

    private static final int WINDOW_BYTES = 1 << 20;
    private static final long MAX_PAUSE_NANOS = SECONDS.toNanos(4);

    /** The shard and its thread. */
    interface Host {
        void submitRequest(Request request, Consumer<Response> callback);

        /** Runs {@code action} when the changes so far to the partition of {@code key} have committed or failed. */
        void runAfterCommit(Key key, Runnable action);

        /** Runs {@code action} as a later input of the shard. */
        void runAfterDelay(long delayNanos, Runnable action);

        /** Returns false while the engine's remaining room is left to small writes. */
        default boolean hasEngineRoom() {
            return true;
        }

        /** Returns about the stored size of the document. */
        int estimateStoredBytes(Key key);

        /** Returns whether the large body of {@code request} is worth a {@link #scanBody} that compresses it. */
        default boolean shouldCompress(Request request) {
            return false;
        }

        /** Runs the {@link BodyScan} of a patch or a put in later turns, and then passes the write to submit to {@code onScanned}. */
        void scanBody(Request.Write write, Consumer<Request> onScanned);

        long getMonotonicNanos();
    }

    private record WaitingRequest(Request request, Consumer<Response> callback, int sizeBytes) {}

    private final Host host;
    private final int shardCount;
    private final IntSupplier waitingLimit;
    private final ArrayDeque<WaitingRequest> waitingRequests = new ArrayDeque<>();
    private final Map<Key, Integer> waitingCountsByKey = new HashMap<>();
    private int waitingBytes;
    private int windowUsedBytes;
    private boolean hasSeenSmallRequest;
    private boolean isScanningHead;
    private boolean isAwaitingRoom;

    /** Whether {@link #flushKey} has taken the request that is being scanned. */
    private boolean isScanObsolete;

    /** The pauses grow with {@code shardCount}, because all shards of a node share its write-ahead log. */
    LargeWriteQueue(Host host, int shardCount) {
        this(host, shardCount, () -> MAX_WAITING_BYTES);
    }

    /** {@code waitingLimit} returns how many bytes may now wait in this queue. */
    LargeWriteQueue(Host host, int shardCount, IntSupplier waitingLimit) {
        this.waitingLimit = waitingLimit;
        this.shardCount = shardCount;
        this.host = host;
    }

    static LargeWriteQueue createWithoutPauses(Host host, IntSupplier waitingLimit) {
        return new LargeWriteQueue(host, 0, waitingLimit);
    }

    int getWaitingBytes() {
        return waitingBytes;
    }

    boolean hasWaitingRequest(Key key) {
        return waitingBytes > 0 && waitingCountsByKey.containsKey(key);
    }

    void recordSmallRequest() {
        hasSeenSmallRequest = true;
    }

    /** Starts the waiting requests for {@code key} at once and in order, and refuses those beyond one turn's limit. */
    void flushKey(Key key) {
        if (!hasWaitingRequest(key)) {
            return;
        }
        Predicate<WaitingRequest> hasKey = waiting -> waiting.request().key().equals(key);
        List<WaitingRequest> requests = waitingRequests.stream().filter(hasKey).toList();
        isScanObsolete |= isScanningHead && hasKey.test(waitingRequests.getFirst());
        waitingRequests.removeIf(hasKey);
        for (int index = 0; index < requests.size(); index++) {
            WaitingRequest waiting = requests.get(index);
            if (index < AdmissionController.MAX_REQUESTS_BEFORE_RELEASE) {
                startRemovedRequest(waiting, waiting.request(), getBodyBytes(waiting.request()));
            } else {
                releaseWaitingBytes(waiting);
                waiting.callback().accept(AdmissionController.TOO_MANY_BEFORE_RELEASE);
            }
        }
        host.runAfterDelay(0, this::startWaitingRequests);
    }

    void submitRequest(Request request, Consumer<Response> callback) {
        int bodyBytes = estimateBodyBytes(request);
        boolean needsScan = needsScan(request, bodyBytes);
        if (!needsScan && canStart(bodyBytes) && !hasWaitingRequest(request.key())) {
            startRequest(request, callback, bodyBytes);
            return;
        }
        enqueueRequest(new WaitingRequest(request, callback, Math.max(bodyBytes, estimateHeapBytes(request))));
        if (needsScan || lacksRoom(bodyBytes)) {
            startWaitingRequests();
        }
    }

    private void enqueueRequest(WaitingRequest waiting) {
        if (waitingBytes + waiting.sizeBytes() > waitingLimit.getAsInt()) {
            String message = "too many large writes are waiting: waiting_bytes=%d, limit=%d"
                    .formatted(waitingBytes, waitingLimit.getAsInt());
            waiting.callback().accept(new Response.Failure(ErrorCode.OVERLOADED, message));
            return;
        }
        waitingRequests.add(waiting);
        waitingBytes += waiting.sizeBytes();
        waitingCountsByKey.merge(waiting.request().key(), 1, Integer::sum);
    }

    private void startRequest(Request request, Consumer<Response> callback, int bodyBytes) {
        host.submitRequest(request, callback);
        if (bodyBytes < MIN_LARGE_BODY_BYTES) {
            recordSmallRequest();
            return;
        }
        windowUsedBytes += bodyBytes;
        long startNanos = host.getMonotonicNanos();
        host.runAfterCommit(
                request.key(), () -> host.runAfterDelay(computePauseNanos(startNanos), () -> releaseWindow(bodyBytes)));
    }

    private long computePauseNanos(long startNanos) {
        long commitNanos = host.getMonotonicNanos() - startNanos;
        return hasSeenSmallRequest ? Math.min(MAX_PAUSE_NANOS, commitNanos * PAUSE_PER_COMMIT_TIME * shardCount) : 0;
    }

    private void releaseWindow(int bodyBytes) {
        windowUsedBytes -= bodyBytes;
        hasSeenSmallRequest = false;
        startWaitingRequests();
    }

    private void startWaitingRequests() {
        while (!isScanningHead && !waitingRequests.isEmpty()) {
            Request request = waitingRequests.getFirst().request();
            int bodyBytes = estimateBodyBytes(request);
            if (!canStart(bodyBytes)) {
                if (!isAwaitingRoom && lacksRoom(bodyBytes)) {
                    awaitRoom(host.getMonotonicNanos() + ROOM_TIMEOUT_NANOS);
                }
                return;
            }
            if (needsScan(request, bodyBytes)) {
                isScanningHead = true;
                host.scanBody((Request.Write) request, scannedRequest -> {
                    isScanningHead = false;
                    if (isScanObsolete) {
                        isScanObsolete = false;
                    } else {
                        startHead(scannedRequest, bodyBytes);
                    }
                    startWaitingRequests();
                });
            } else {
                startHead(request, bodyBytes);
            }
        }
    }

    private void awaitRoom(long deadlineNanos) {
        isAwaitingRoom = true;
        host.runAfterDelay(ROOM_POLL_NANOS, () -> {
            if (host.hasEngineRoom()) {
                isAwaitingRoom = false;
                startWaitingRequests();
                return;
            }
            while (host.getMonotonicNanos() >= deadlineNanos && !isScanningHead && !waitingRequests.isEmpty()) {
                WaitingRequest waiting = waitingRequests.removeFirst();
                releaseWaitingBytes(waiting);
                waiting.callback().accept(NO_ROOM);
            }
            awaitRoom(deadlineNanos);
        });
    }

    private void startHead(Request request, int bodyBytes) {
        startRemovedRequest(waitingRequests.removeFirst(), request, bodyBytes);
    }

    private void releaseWaitingBytes(WaitingRequest waiting) {
        waitingBytes -= waiting.sizeBytes();
        waitingCountsByKey.computeIfPresent(waiting.request().key(), (_, count) -> count == 1 ? null : count - 1);
    }

    private void startRemovedRequest(WaitingRequest waiting, Request request, int bodyBytes) {
        releaseWaitingBytes(waiting);
        if (waiting.callback() instanceof RequestCallback callback && callback.isAbandoned()) {
            callback.accept(AdmissionController.ABANDONED);
        } else {
            startRequest(request, waiting.callback(), bodyBytes);
        }
    }

    private boolean canStart(int bodyBytes) {
        return (windowUsedBytes < WINDOW_BYTES || bodyBytes < MIN_LARGE_BODY_BYTES) && !lacksRoom(bodyBytes);
    }

    // A queue without pauses holds writes with a lock's deadline.
    private boolean lacksRoom(int bodyBytes) {
        return bodyBytes > MAX_SMALL_BODY_BYTES && shardCount > 0 && !host.hasEngineRoom();
    }

    private int estimateBodyBytes(Request request) {
        return getBodyBytes(request) + (isPatch(request) ? host.estimateStoredBytes(request.key()) : 0);
    }

    private boolean needsScan(Request request, int bodyBytes) {
        return bodyBytes >= MIN_LARGE_BODY_BYTES && (isPatch(request) || host.shouldCompress(request));
    }

    static boolean isPatch(Request request) {
        return request instanceof Request.Write write && write.update() instanceof Update.Patch;
    }
}
