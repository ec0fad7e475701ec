package io.twinsite.server.http;

import io.netty.util.concurrent.EventExecutor;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Limits the bytes of large request bodies that an event loop reads between two polls of its sockets. Without the limit,
 * every other request waits at each poll for 1 MiB of each body, and a lock holder's token can expire before it is read.
 * Confined to its event loop, unless a method says otherwise.
 */
final class UploadScheduler {
    /** All bodies share this many bytes per poll. The one that was resumed for the poll has as many of its own. */
    private static final int BYTES_PER_POLL = 1 << 20;

    /** Bounds a holder's wait for its key's earlier writes, whose clients may stall. */
    static final Duration EARLIER_WRITE_TIMEOUT = Duration.ofSeconds(1);

    private final EventExecutor eventLoop;
    private final Duration earlierWriteTimeout;
    private final SequencedSet<Transfer> pausedTransfers = new LinkedHashSet<>();

    /** The transfers that have been paused, and whose {@link Transfer#submitted} is incomplete. */
    private final Set<Transfer> delayedTransfers = new HashSet<>();

    private @Nullable Transfer resumedTransfer;
    private long resumedBytes;
    private long sharedBytes;
    private boolean isTaskScheduled;

    /** The reading of one request's body. */
    final class Transfer {
        private final Runnable onResumed;
        private final CompletableFuture<Void> submitted = new CompletableFuture<>();
        private @Nullable CompletableFuture<Void> earlierWrites;
        private @Nullable String key;
        private long receivedBytes;
        private boolean isUrgent;

        private Transfer(Runnable onResumed) {
            this.onResumed = onResumed;
        }

        /**
         * Records that the request is authorized. A holder's request is never paused, and resumes the paused writes to
         * {@code key}: they must join the lock's queue before it, so that they lose to it instead of overwriting it.
         */
        void recordAcceptance(@Nullable String key, boolean hasLockToken) {
            this.key = key;
            if (key == null || !hasLockToken) {
                return;
            }
            isUrgent = true;
            List<Transfer> earlierTransfers = delayedTransfers.stream()
                    .filter(transfer -> key.equals(transfer.key))
                    .toList();
            for (Transfer transfer : earlierTransfers) {
                transfer.isUrgent = true;
                transfer.resumeReading();
            }
            earlierWrites = limitWait(CompletableFuture.allOf(earlierTransfers.stream()
                    .map(transfer -> transfer.submitted)
                    .toArray(CompletableFuture<?>[]::new)));
        }

        /** Counts a chunk that is not the body's last, and pauses a large body if the poll's budget is exhausted. */
        void recordChunk(int byteCount) {
            receivedBytes += byteCount;
            if (isUrgent || receivedBytes <= HttpLimits.PRIVATE_BYTES) {
                return;
            }
            long usedBytes = this == resumedTransfer ? (resumedBytes += byteCount) : (sharedBytes += byteCount);
            if (usedBytes >= BYTES_PER_POLL && pausedTransfers.add(this) && delayedTransfers.add(this)) {
                var _ = submitted.thenRunAsync(() -> delayedTransfers.remove(this), eventLoop);
            }
            scheduleNextPoll();
        }

        /** Records that the body is complete or its connection closed. */
        void recordEnd() {
            pausedTransfers.remove(this);
            if (delayedTransfers.contains(this)) {
                // Before cluster version 3, the handler of a queued write returns only when the lock is released.
                var _ = limitWait(submitted);
            }
        }

        /** Records that the request has reached its partition's leader, or never will. Thread-safe. */
        void recordSubmission() {
            submitted.complete(null);
        }

        /** Blocks the thread of the request's handler until the writes that this request resumed are submitted. */
        void awaitEarlierWrites() {
            if (earlierWrites != null) {
                earlierWrites.join();
            }
        }

        boolean isPaused() {
            return pausedTransfers.contains(this);
        }

        private void resumeReading() {
            if (pausedTransfers.remove(this)) {
                onResumed.run();
            }
        }
    }

    UploadScheduler(EventExecutor eventLoop, Duration earlierWriteTimeout) {
        this.eventLoop = eventLoop;
        this.earlierWriteTimeout = earlierWriteTimeout;
    }

    Transfer createTransfer(Runnable onResumed) {
        return new Transfer(onResumed);
    }

    private CompletableFuture<Void> limitWait(CompletableFuture<Void> future) {
        return future.completeOnTimeout(null, earlierWriteTimeout.toMillis(), TimeUnit.MILLISECONDS);
    }

    private void scheduleNextPoll() {
        if (!isTaskScheduled) {
            isTaskScheduled = true;
            // Unlike a queued task, a scheduled one that schedules itself lets the loop poll its sockets in between.
            var _ = eventLoop.schedule(this::prepareNextPoll, 0, TimeUnit.NANOSECONDS);
        }
    }

    private void prepareNextPoll() {
        isTaskScheduled = false;
        sharedBytes = 0;
        resumedBytes = 0;
        Transfer transfer = pausedTransfers.isEmpty() ? null : pausedTransfers.getFirst();
        resumedTransfer = transfer;
        if (transfer != null) {
            // Its socket may have no input, so the next transfer must not depend on its reads.
            scheduleNextPoll();
            transfer.resumeReading();
        }
    }
}
