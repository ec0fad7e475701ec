package io.twinsite.shard.admission;

import io.twinsite.model.Key;
import io.twinsite.partition.api.Request;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.BiPredicate;

/**
 * Holds the requests for a document while it loads from disk, so that the shard thread serves other keys meanwhile.
 * Requests for one key keep their order.
 */
final class PrefetchQueue {
    /** Beyond this, an urgent request runs at once and waits for the disk. */
    static final int MAX_WAITING_COUNT = 1024;

    /** Limits the requests' size in the same way, because no other budget counts a body while it waits here. */
    static final int MAX_WAITING_BYTES = 32 << 20;

    private record WaitingRequest(Runnable action, int sizeBytes) {}

    private final BiPredicate<Request, Runnable> prefetcher;
    private final Executor shardExecutor;
    private final Map<Key, List<WaitingRequest>> waitingByKey = new HashMap<>();
    private int waitingCount;
    private int waitingBytes;

    /** {@code prefetcher} behaves as {@link AdmissionController.Host#prefetchDocument}. */
    PrefetchQueue(BiPredicate<Request, Runnable> prefetcher, Executor shardExecutor) {
        this.prefetcher = prefetcher;
        this.shardExecutor = shardExecutor;
    }

    boolean isFull() {
        return waitingCount >= MAX_WAITING_COUNT;
    }

    void runWhenLoaded(Request request, int sizeBytes, Runnable action) {
        Key key = request.key();
        if (isFull() || waitingBytes + sizeBytes > MAX_WAITING_BYTES) {
            runWaitingRequests(key);
            action.run();
        } else if (waitingByKey.containsKey(key)
                || prefetcher.test(request, () -> shardExecutor.execute(() -> runWaitingRequests(key)))) {
            waitingByKey.computeIfAbsent(key, _ -> new ArrayList<>()).add(new WaitingRequest(action, sizeBytes));
            waitingBytes += sizeBytes;
            waitingCount++;
        } else {
            action.run();
        }
    }

    private void runWaitingRequests(Key key) {
        List<WaitingRequest> requests = waitingByKey.remove(key);
        if (requests != null) {
            waitingCount -= requests.size();
            for (WaitingRequest request : requests) {
                waitingBytes -= request.sizeBytes();
                request.action().run();
            }
        }
    }
}
