package io.twinsite.shard.admission;

import io.twinsite.model.Key;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Selects the {@link LargeWriteQueue} of a request, so that no lock's deadline depends on the pauses between other keys'
 * large writes. Invariant: a key has waiting requests in at most one queue, so they keep their order.
 */
final class LargeWriteRouter {
    /** Each scan holds a body. A further holder's patch is parsed in one step instead. */
    private static final int MAX_HOLDER_SCAN_COUNT = 4;

    /** The queues share one limit, but other keys' writes leave this much to those of a locked document. */
    private static final int MIN_BLOCKED_KEY_BYTES = 24 << 20;

    /** The shard and its locks. */
    interface Host extends LargeWriteQueue.Host {
        /** Returns whether {@code request} carries the token of its document's lock. */
        boolean isReleaseByHolder(Request request);

        /** Returns whether the document is locked or has a queue. */
        boolean isBlocked(Key key);
    }

    private final Host host;
    private final LargeWriteQueue pacedQueue;

    /** Has no pauses, because its writes have yet to join a lock's queue. */
    private final LargeWriteQueue blockedKeyQueue;

    /** Each starts with a holder's patch that is being scanned. */
    private final Map<Key, LargeWriteQueue> holderQueues = new HashMap<>();

    LargeWriteRouter(Host host, int shardCount) {
        this.host = host;
        this.pacedQueue = new LargeWriteQueue(host, shardCount, this::getPacedLimit);
        this.blockedKeyQueue = LargeWriteQueue.createWithoutPauses(host, this::getBlockedKeyLimit);
    }

    void submitRequest(Request request, Consumer<Response> callback) {
        Key key = request.key();
        if (!holderQueues.isEmpty()) {
            holderQueues.entrySet().removeIf(entry -> !entry.getValue().hasWaitingRequest(entry.getKey()));
        }
        LargeWriteQueue holderQueue = holderQueues.get(key);
        if (holderQueue != null) {
            holderQueue.submitRequest(request, callback);
        } else if (host.isReleaseByHolder(request)) {
            submitRelease(request, callback);
        } else if (blockedKeyQueue.hasWaitingRequest(key) || host.isBlocked(key)) {
            // Requests that arrived before the lock was granted may still wait behind other keys' pauses.
            pacedQueue.flushKey(key);
            blockedKeyQueue.submitRequest(request, callback);
        } else {
            pacedQueue.submitRequest(request, callback);
        }
    }

    boolean hasWaitingRequest(Key key) {
        LargeWriteQueue holderQueue = holderQueues.get(key);
        return pacedQueue.hasWaitingRequest(key)
                || blockedKeyQueue.hasWaitingRequest(key)
                || (holderQueue != null && holderQueue.hasWaitingRequest(key));
    }

    /** Signals a request that has started without {@link #submitRequest}. */
    void recordSmallRequest() {
        pacedQueue.recordSmallRequest();
    }

    long getWaitingBytes() {
        return (long) pacedQueue.getWaitingBytes() + blockedKeyQueue.getWaitingBytes();
    }

    private int getPacedLimit() {
        return LargeWriteQueue.MAX_WAITING_BYTES - blockedKeyQueue.getWaitingBytes();
    }

    private int getBlockedKeyLimit() {
        return Math.max(MIN_BLOCKED_KEY_BYTES, LargeWriteQueue.MAX_WAITING_BYTES - pacedQueue.getWaitingBytes());
    }

    // The key's earlier writes join the lock's queue first, so that they lose to the holder instead of overwriting it.
    private void submitRelease(Request request, Consumer<Response> callback) {
        pacedQueue.flushKey(request.key());
        blockedKeyQueue.flushKey(request.key());
        if (!LargeWriteQueue.isPatch(request) || holderQueues.size() >= MAX_HOLDER_SCAN_COUNT) {
            host.submitRequest(request, callback);
            return;
        }
        var holderQueue = LargeWriteQueue.createWithoutPauses(host, () -> 2 * MIN_BLOCKED_KEY_BYTES);
        holderQueue.submitRequest(request, callback);
        holderQueues.put(request.key(), holderQueue);
    }
}
