package io.twinsite.audit.run;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Sleeping, polling and virtual threads. */
public final class Tasks {
    private static final long POLL_MILLIS = 200;

    private Tasks() {}

    public static CompletableFuture<Void> startTask(Runnable task) {
        return CompletableFuture.runAsync(task, Thread::startVirtualThread);
    }

    public static void sleepMillis(long millis) {
        try {
            Thread.sleep(millis);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException(e);
        }
    }

    /** Returns whether {@code condition} became true within {@code timeout}. */
    public static boolean waitUntil(BooleanSupplier condition, Duration timeout) {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() > deadlineNanos) {
                return false;
            }
            sleepMillis(POLL_MILLIS);
        }
        return true;
    }

    static <T> void processConcurrently(List<T> items, int threadCount, Consumer<T> action) {
        try (var executor =
                Executors.newFixedThreadPool(threadCount, Thread.ofVirtual().factory())) {
            items.stream()
                    .map(item -> CompletableFuture.runAsync(() -> action.accept(item), executor))
                    .toList()
                    .forEach(CompletableFuture::join);
        }
    }
}
