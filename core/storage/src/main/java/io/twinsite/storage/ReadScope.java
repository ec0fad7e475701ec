package io.twinsite.storage;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Supplier;

/** Tracks whether a shard is within {@link io.twinsite.storage.ShardStorage#readResident}, and the loads started there. */
public final class ReadScope {
    /** For this long, a completed load is not repeated. A read therefore proceeds despite evictions and I/O errors. */
    public static final Duration LOAD_RETENTION = Duration.ofSeconds(5);

    private final Map<Object, CompletableFuture<?>> loadsById = new HashMap<>();
    private final List<RunningLoad> runningLoads = new ArrayList<>();
    private final ArrayDeque<CompletedLoad> completedLoads = new ArrayDeque<>();
    private boolean isNonBlocking;

    private record RunningLoad(CompletableFuture<?> load, Runnable onExpiry) {}

    private record CompletedLoad(long expiryNanos, Runnable onExpiry) {}

    /** Runs {@code read} on {@code threads}. The result is {@code fallback} if it throws or their queue is full. */
    public static <T> CompletableFuture<T> submitRead(Executor threads, Supplier<T> read, T fallback) {
        var result = new CompletableFuture<T>();
        try {
            threads.execute(() -> {
                try {
                    result.complete(read.get());
                } catch (RuntimeException _) {
                    // The shard's own read reports the failure.
                } finally {
                    result.complete(fallback);
                }
            });
        } catch (RejectedExecutionException _) {
            result.complete(fallback);
        }
        return result;
    }

    public static void throwIfRunning(CompletableFuture<?> load) {
        if (!load.isDone()) {
            throw new NotResidentException(load);
        }
    }

    public boolean isNonBlocking() {
        return isNonBlocking;
    }

    /** Returns the running or retained load with {@code loadId}, or else the one that {@code loader} starts. */
    public CompletableFuture<?> getOrStartLoad(Object loadId, Supplier<CompletableFuture<?>> loader) {
        CompletableFuture<?> load = loadsById.get(loadId);
        if (load == null) {
            load = loader.get();
            loadsById.put(loadId, load);
            trackLoad(load, () -> loadsById.remove(loadId));
        }
        return load;
    }

    public <T> T runRead(boolean isReadNonBlocking, Supplier<T> read) {
        boolean wasNonBlocking = isNonBlocking;
        isNonBlocking = isReadNonBlocking;
        try {
            return read.get();
        } finally {
            isNonBlocking = wasNonBlocking;
        }
    }

    /** Runs {@code onExpiry} once {@code load} has been complete for {@link #LOAD_RETENTION}. */
    public void trackLoad(CompletableFuture<?> load, Runnable onExpiry) {
        runningLoads.add(new RunningLoad(load, onExpiry));
    }

    public void expireLoads(long nowNanos) {
        runningLoads.removeIf(running -> running.load().isDone()
                && completedLoads.add(new CompletedLoad(nowNanos + LOAD_RETENTION.toNanos(), running.onExpiry())));
        while (!completedLoads.isEmpty() && nowNanos - completedLoads.getFirst().expiryNanos() >= 0) {
            completedLoads.removeFirst().onExpiry().run();
        }
    }
}
