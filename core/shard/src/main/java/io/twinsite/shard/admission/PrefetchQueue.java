package io.twinsite.shard.admission;

import io.twinsite.model.Key;
import io.twinsite.partition.api.Request;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import java.util.function.LongSupplier;

/**
 * Holds the requests for a document while it loads from disk, so that the shard thread serves other keys meanwhile.
 * Requests for one key keep their order.
 */
final class PrefetchQueue {
    /** Beyond this, an urgent request runs at once and waits for the disk. */
    static final int MAX_WAITING_COUNT = 4096;

    /** Limits the requests' size in the same way, because no other budget counts a body while it waits here. */
    static final int MAX_WAITING_BYTES = 32 << 20;

    /** Drains and inbound streams share the disk's queue with these loads, and wait for several loads in a row. */
    static final long TARGET_LOAD_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** Keeps the engine's load threads busy. */
    private static final int MIN_LOAD_LIMIT = 16;

    /** A load reports its delay a whole queue late, so a step of 1 would overshoot the target twofold. */
    private static final double LIMIT_STEP_PER_LOAD = 0.5;

    private record WaitingRequest(Request request, Runnable action, int sizeBytes, long startNanos) {}

    private final BiPredicate<Request, Runnable> prefetcher;
    private final Executor shardExecutor;
    private final Map<Key, List<WaitingRequest>> waitingByKey = new HashMap<>();
    private final LongSupplier monotonicClock;
    private double loadLimit = MIN_LOAD_LIMIT;
    private int waitingCount;
    private int waitingBytes;

    /** {@code prefetcher} behaves as {@link AdmissionController.Host#prefetchDocument}. */
    PrefetchQueue(BiPredicate<Request, Runnable> prefetcher, Executor shardExecutor, LongSupplier monotonicClock) {
        this.monotonicClock = monotonicClock;
        this.prefetcher = prefetcher;
        this.shardExecutor = shardExecutor;
    }

    /** Returns whether only urgent requests may be added. */
    boolean isFull() {
        return waitingByKey.size() >= loadLimit || waitingCount >= MAX_WAITING_COUNT / 2;
    }

    long getWaitingBytes() {
        return waitingBytes;
    }

    boolean hasWaitingRequest(Key key) {
        return waitingCount > 0 && waitingByKey.containsKey(key);
    }

    void runWhenLoaded(Request request, int sizeBytes, Runnable action) {
        Key key = request.key();
        if (waitingCount >= MAX_WAITING_COUNT || waitingBytes + sizeBytes > MAX_WAITING_BYTES) {
            runWaitingRequests(key, /* mayLoadAgain= */ false);
            action.run();
        } else if (hasWaitingRequest(key) || tryStartLoad(request)) {
            waitingByKey
                    .computeIfAbsent(key, _ -> new ArrayList<>())
                    .add(new WaitingRequest(request, action, sizeBytes, monotonicClock.getAsLong()));
            waitingBytes += sizeBytes;
            waitingCount++;
        } else {
            action.run();
        }
    }

    private boolean tryStartLoad(Request request) {
        // A write may load only the metadata, and a read only the content, while a request behind it needs both.
        boolean mayLoadPart =
                request instanceof Request.Write || (request instanceof Request.Get get && get.omitsAttributes());
        return prefetcher.test(
                request,
                () -> shardExecutor.execute(() -> runWaitingRequests(request.key(), /* mayLoadAgain= */ mayLoadPart)));
    }

    private void runWaitingRequests(Key key, boolean mayLoadAgain) {
        List<WaitingRequest> requests = waitingByKey.remove(key);
        if (requests == null) {
            return;
        }
        adjustLoadLimit(monotonicClock.getAsLong() - requests.getFirst().startNanos());
        for (int index = 0; index < requests.size(); index++) {
            WaitingRequest waiting = requests.get(index);
            if (mayLoadAgain && index > 0 && tryStartLoad(waiting.request())) {
                waitingByKey
                        .computeIfAbsent(key, _ -> new ArrayList<>())
                        .addAll(0, requests.subList(index, requests.size()));
                return;
            }
            waitingCount--;
            waitingBytes -= waiting.sizeBytes();
            waiting.action().run();
        }
    }

    private void adjustLoadLimit(long loadNanos) {
        if (loadNanos > TARGET_LOAD_NANOS) {
            loadLimit = Math.max(MIN_LOAD_LIMIT, loadLimit - LIMIT_STEP_PER_LOAD);
        } else if (waitingByKey.size() >= loadLimit / 4) {
            loadLimit += LIMIT_STEP_PER_LOAD;
        }
    }
}
