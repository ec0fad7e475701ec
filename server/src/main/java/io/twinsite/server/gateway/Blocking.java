package io.twinsite.server.gateway;

import io.twinsite.protocol.http.ProblemCode;
import io.twinsite.server.http.ApiException;
import io.twinsite.server.http.RequestCancellation;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Gatherers;

/** Blocking operations for virtual threads. */
public final class Blocking {
    private Blocking() {}

    /** Returns the result of {@code future}, or rethrows its runtime exception. */
    public static <T> T awaitResult(CompletableFuture<T> future) {
        try {
            return future.join();
        } catch (CompletionException exception) {
            throw exception.getCause() instanceof RuntimeException cause ? cause : exception;
        }
    }

    /** Returns whether {@code future} completed, normally or not, within {@code timeout}. */
    public static boolean awaitCompletion(CompletableFuture<?> future, Duration timeout) {
        try {
            future.get(timeout.toNanos(), TimeUnit.NANOSECONDS);
            return true;
        } catch (ExecutionException | TimeoutException exception) {
            return future.isDone();
        } catch (InterruptedException exception) {
            throw propagateInterrupt();
        }
    }

    /** Returns whether it acquired {@code permitCount} permits within {@code timeout}. */
    public static boolean acquirePermits(Semaphore semaphore, int permitCount, Duration timeout) {
        try {
            return semaphore.tryAcquire(permitCount, timeout.toNanos(), TimeUnit.NANOSECONDS);
        } catch (InterruptedException exception) {
            throw propagateInterrupt();
        }
    }

    /** Waits for the permits without a timeout. If {@link RequestCancellation} then applies, the next waiter gets them. */
    public static void acquireForClient(Semaphore semaphore, int permitCount) {
        semaphore.acquireUninterruptibly(permitCount);
        try {
            RequestCancellation.requireConnectedClient();
        } catch (ApiException cancellation) {
            semaphore.release(permitCount);
            throw cancellation;
        }
    }

    /** Also ends a polling loop by {@link RequestCancellation}. */
    public static void sleepFor(Duration duration) {
        try {
            Thread.sleep(duration);
        } catch (InterruptedException exception) {
            throw propagateInterrupt();
        }
        RequestCancellation.requireConnectedClient();
    }

    /** Applies {@code function} to each input on its own virtual thread, and returns the results in order. */
    public static <T, R> List<R> mapConcurrently(Collection<T> inputs, Function<T, R> function) {
        return inputs.size() <= 1
                ? inputs.stream().map(function).toList()
                : inputs.stream()
                        .gather(Gatherers.mapConcurrent(inputs.size(), function))
                        .toList();
    }

    /** Passes each input to {@code action}, on at most {@code threadCount} virtual threads. */
    public static <T> void runConcurrently(Collection<T> inputs, int threadCount, Consumer<T> action) {
        var remainingInputs = new ConcurrentLinkedQueue<>(inputs);
        var _ = mapConcurrently(Collections.nCopies(threadCount, remainingInputs), queue -> {
            try {
                for (T input = queue.poll(); input != null; input = queue.poll()) {
                    action.accept(input);
                }
                return queue;
            } finally {
                // After a failure, the other threads start no further input.
                queue.clear();
            }
        });
    }

    private static ApiException propagateInterrupt() {
        Thread.currentThread().interrupt();
        return new ApiException(ProblemCode.AMBIGUOUS, "the request was interrupted");
    }
}
