package io.twinsite.tools.load;

import io.twinsite.model.Key;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Sends each attempt of a write with its partition's fence, and revokes that fence if the attempt goes unanswered. The
 * attempt then cannot take effect later (journal/bugs/load-abandoned-attempts.md). Thread-safe.
 */
final class WriteFences {
    static final long NO_FENCE = 0;

    /** Another client's revocations, or changes of the leader, may refuse an attempt this often. */
    private static final int MAX_REFUSAL_COUNT = 100;

    private record Renewal(long revokedFence, CompletableFuture<Long> fence) {}

    private final int partitionCount;
    private final BiFunction<Key, Long, CompletableFuture<Long>> renewer;
    private final @Nullable Renewal[] renewalsByPartition;

    /** {@code renewer} revokes the given fence in the partition of the key, and returns the current one. */
    WriteFences(int partitionCount, BiFunction<Key, Long, CompletableFuture<Long>> renewer) {
        this.partitionCount = partitionCount;
        this.renewer = renewer;
        this.renewalsByPartition = new Renewal[partitionCount];
    }

    /** Completes once no unanswered attempt for {@code key} can take effect, other than from a lock's queue. */
    synchronized CompletableFuture<Long> getFence(Key key) {
        Renewal renewal = renewalsByPartition[key.getPartition(partitionCount)];
        if (renewal == null) {
            return startRenewal(key, NO_FENCE);
        }
        return renewal.fence().isCompletedExceptionally() ? startRenewal(key, renewal.revokedFence()) : renewal.fence();
    }

    /** Passes a fence to {@code sender}, again while the outcome is {@code FENCED}. */
    CompletableFuture<WriteOutcome> sendAttempt(Key key, LongFunction<CompletableFuture<WriteOutcome>> sender) {
        return sendAttempt(key, sender, 0);
    }

    private CompletableFuture<WriteOutcome> sendAttempt(
            Key key, LongFunction<CompletableFuture<WriteOutcome>> sender, int refusalCount) {
        return getFence(key)
                .thenCompose(fence -> sender.apply(fence).thenCompose(outcome -> {
                    boolean isFenced = outcome.status() == WriteOutcome.Status.FENCED;
                    if (isFenced || outcome.status() == WriteOutcome.Status.AMBIGUOUS) {
                        revokeFence(key, fence);
                    }
                    if (isFenced && refusalCount < MAX_REFUSAL_COUNT) {
                        return sendAttempt(key, sender, refusalCount + 1);
                    }
                    return CompletableFuture.completedFuture(
                            isFenced ? new WriteOutcome(WriteOutcome.Status.FAILED, outcome.detail()) : outcome);
                }));
    }

    // Any later renewal has revoked the fence, or will have before it succeeds.
    private synchronized void revokeFence(Key key, long fence) {
        Renewal renewal = renewalsByPartition[key.getPartition(partitionCount)];
        if (fence != NO_FENCE
                && renewal != null
                && renewal.fence().state() == CompletableFuture.State.SUCCESS
                && renewal.fence().resultNow() == fence) {
            var _ = startRenewal(key, fence);
        }
    }

    private CompletableFuture<Long> startRenewal(Key key, long revokedFence) {
        var renewal = new Renewal(revokedFence, renewer.apply(key, revokedFence));
        renewalsByPartition[key.getPartition(partitionCount)] = renewal;
        return renewal.fence();
    }
}
