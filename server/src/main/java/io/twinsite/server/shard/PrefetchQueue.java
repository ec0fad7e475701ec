package io.twinsite.server.shard;

import io.twinsite.model.Key;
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
    /** Beyond this, requests run at once and wait for the disk, which slows the reading of sockets. */
    static final int MAX_WAITING_COUNT = 4096;

    private final BiPredicate<Key, Runnable> prefetcher;
    private final Executor shardExecutor;
    private final Map<Key, List<Runnable>> waitingByKey = new HashMap<>();
    private int waitingCount;

    /** {@code prefetcher} behaves as {@link io.twinsite.storage.DocumentTable#prefetchDocument}. */
    PrefetchQueue(BiPredicate<Key, Runnable> prefetcher, Executor shardExecutor) {
        this.prefetcher = prefetcher;
        this.shardExecutor = shardExecutor;
    }

    void runWhenLoaded(Key key, Runnable request) {
        if (waitingCount >= MAX_WAITING_COUNT) {
            runWaitingRequests(key);
            request.run();
        } else if (waitingByKey.containsKey(key)
                || prefetcher.test(key, () -> shardExecutor.execute(() -> runWaitingRequests(key)))) {
            waitingByKey.computeIfAbsent(key, _ -> new ArrayList<>()).add(request);
            waitingCount++;
        } else {
            request.run();
        }
    }

    private void runWaitingRequests(Key key) {
        List<Runnable> requests = waitingByKey.remove(key);
        if (requests != null) {
            waitingCount -= requests.size();
            requests.forEach(Runnable::run);
        }
    }
}
