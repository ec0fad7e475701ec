package io.twinsite.tools.load;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.twinsite.tools.load.ContentWrite.Mode;
import io.twinsite.tools.load.DocumentState.Presence;
import io.twinsite.tools.load.WriteOutcome.Status;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Executes one write to a definite outcome, although attempts may go unanswered (journal/bugs/load-abandoned-attempts.md).
 *
 * <p>It reads the key before the first attempt, and again after an unanswered one. Invariant: it sends another attempt
 * only if this site has not written the key in between, so it replaces no later write and undoes no later delete.
 */
final class WriteResolver {
    private static final Executor RETRY_DELAY = CompletableFuture.delayedExecutor(50, TimeUnit.MILLISECONDS);

    private final ContentStore store;
    private final ContentWrite write;
    private final Duration timeout;
    private @Nullable WriteOutcome unansweredAttempt;
    private long baselineTimestamp;
    private long deadlineNanos;
    private boolean wasRejected;

    private WriteResolver(ContentStore store, ContentWrite write, Duration timeout) {
        this.store = store;
        this.write = write;
        this.timeout = timeout;
    }

    /** The outcome is {@code AMBIGUOUS} only if a read fails, or {@code timeout} passes after an unanswered attempt. */
    static CompletableFuture<WriteOutcome> executeWrite(ContentStore store, ContentWrite write, Duration timeout) {
        var resolver = new WriteResolver(store, write, timeout);
        return resolver.startWrite().handle(resolver::completeOutcome);
    }

    // Every later write has a higher timestamp than the version that the caller saw.
    private CompletableFuture<WriteOutcome> startWrite() {
        if (write.readTimestamp().isEmpty()) {
            return readAndContinue();
        }
        baselineTimestamp = write.readTimestamp().getAsLong();
        return sendAttempt(write);
    }

    private CompletableFuture<WriteOutcome> sendAttempt(ContentWrite attempt) {
        return store.sendAttempt(attempt).thenCompose(outcome -> handleOutcome(attempt, outcome));
    }

    private CompletableFuture<WriteOutcome> readAndContinue() {
        return store.readState(write.key()).thenCompose(this::handleState);
    }

    private CompletableFuture<WriteOutcome> handleState(DocumentState state) {
        if (unansweredAttempt == null) {
            baselineTimestamp = state.localWriteTimestamp();
        } else if (state.queuedWriteCount() > 0) {
            // The unanswered attempt may be in the lock's queue.
            return retryAfterDelay(unansweredAttempt);
        } else if (state.localWriteTimestamp() > baselineTimestamp) {
            return confirmOutcome(state);
        }
        if (write.mode() == Mode.DELETE && state.presence() == Presence.ABSENT) {
            return completedFuture(WriteOutcome.WRITTEN);
        }
        ContentWrite attempt = selectAttempt(state);
        return attempt == null
                ? completedFuture(new WriteOutcome(Status.REJECTED, "the condition is false"))
                : sendAttempt(attempt);
    }

    /** Returns whether the document, which has been written since the first read, is as the write would leave it. */
    private CompletableFuture<WriteOutcome> confirmOutcome(DocumentState state) {
        CompletableFuture<Boolean> isAsWritten = write.mode() == Mode.DELETE
                ? completedFuture(state.presence() == Presence.ABSENT)
                : store.hasContent(write.key(), write.content());
        return isAsWritten.thenApply(isWritten -> isWritten ? WriteOutcome.WRITTEN : WriteOutcome.SUPERSEDED);
    }

    /** Returns null if the write's condition is false in {@code state}. */
    private @Nullable ContentWrite selectAttempt(DocumentState state) {
        if (state.presence() == Presence.LOST) {
            return write;
        }
        boolean isLive = state.presence() == Presence.LIVE;
        return switch (write.mode()) {
            case INSERT -> isLive ? null : write;
            case REPLACE -> isLive && (state.isLocked() || state.cas() == write.expectedCas()) ? write : null;
            // A condition fences a delayed attempt, but would never hold on a locked or busy document.
            case DELETE ->
                wasRejected || state.isLocked()
                        ? write
                        : new ContentWrite(write.key(), write.content(), Mode.DELETE, state.cas());
            case UPSERT ->
                wasRejected || state.isLocked()
                        ? write
                        : new ContentWrite(
                                write.key(),
                                write.content(),
                                isLive ? Mode.REPLACE : Mode.INSERT,
                                isLive ? state.cas() : 0);
        };
    }

    private CompletableFuture<WriteOutcome> handleOutcome(ContentWrite attempt, WriteOutcome outcome) {
        if (outcome.status() == Status.AMBIGUOUS) {
            if (unansweredAttempt == null) {
                deadlineNanos = System.nanoTime() + timeout.toNanos();
            }
            unansweredAttempt = outcome;
            return retryAfterDelay(outcome);
        }
        if (outcome.status() != Status.REJECTED) {
            return completedFuture(outcome);
        }
        if (attempt.mode() == Mode.UPSERT) {
            // It lost to the lock's holder, and is in the conflict log.
            return completedFuture(WriteOutcome.SUPERSEDED);
        }
        if (attempt.mode() == Mode.DELETE && attempt.expectedCas() == 0) {
            // It lost to the lock's holder, or found the document absent.
            return store.readState(write.key()).thenCompose(this::confirmOutcome);
        }
        wasRejected = true;
        if (unansweredAttempt != null) {
            // The unanswered attempt may have been committed after the last read.
            return retryAfterDelay(unansweredAttempt);
        }
        return write.mode() == Mode.UPSERT || write.mode() == Mode.DELETE
                ? readAndContinue()
                : completedFuture(outcome);
    }

    private CompletableFuture<WriteOutcome> retryAfterDelay(WriteOutcome outcomeAtTimeout) {
        return System.nanoTime() - deadlineNanos >= 0
                ? completedFuture(outcomeAtTimeout)
                : CompletableFuture.runAsync(() -> {}, RETRY_DELAY).thenCompose(_ -> readAndContinue());
    }

    private WriteOutcome completeOutcome(@Nullable WriteOutcome outcome, @Nullable Throwable failure) {
        if (outcome != null) {
            return unansweredAttempt == null
                    ? outcome
                    : new WriteOutcome(outcome.status(), outcome.detail(), /* hadUnansweredAttempt= */ true);
        }
        String detail = String.valueOf(
                Objects.requireNonNullElse(Objects.requireNonNull(failure).getCause(), failure)
                        .getMessage());
        return unansweredAttempt == null
                ? new WriteOutcome(Status.FAILED, detail)
                : new WriteOutcome(Status.AMBIGUOUS, "the write may have taken effect: " + detail, true);
    }
}
