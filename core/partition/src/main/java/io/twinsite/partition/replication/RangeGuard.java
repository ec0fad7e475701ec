package io.twinsite.partition.replication;

import io.twinsite.model.Key;
import io.twinsite.model.MutationView;
import io.twinsite.partition.api.ErrorCode;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.lock.LockManager;
import io.twinsite.partition.proposal.LeaderState;
import io.twinsite.partition.proposal.Replies;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Keeps a range of rule 9 atomic while its resolution spans several turns. Nothing of it is proposed meanwhile, and no
 * local write comes between a write without a body and the successor through which that is applied.
 */
public final class RangeGuard {
    /** The waiting requests all start in the range's last turn. */
    static final int MAX_WAITING_REQUESTS = 128;

    private static final Response.Failure TOO_MANY_WAITING = new Response.Failure(
            ErrorCode.OVERLOADED,
            "too many writes wait for the other site's writes to their documents: request_count exceeds limit="
                    + MAX_WAITING_REQUESTS);

    /** Leaves room for the holder of each waiting request's document. */
    private static final int MAX_WAITING_REQUESTS_FOR_HOLDER = 2 * MAX_WAITING_REQUESTS;

    private record Waiter(Request request, Consumer<Response> callback, Runnable onReleased) {}

    private final LeaderState state;
    private final BiConsumer<Request, Consumer<Response>> submitter;
    private final LockManager locks;
    private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
    private final Set<Key> guardedKeys = new HashSet<>();

    public RangeGuard(LeaderState state, BiConsumer<Request, Consumer<Response>> submitter, LockManager locks) {
        this.locks = locks;
        this.state = state;
        this.submitter = submitter;
    }

    /** Signals that the range continues in a later turn. {@code resolved} holds its entries since the last call. */
    public void suspendCommit(List<MutationView> resolved) {
        state.setProposalSuspended(true);
        for (MutationView mutation : resolved) {
            if (mutation.getKind().isBodyOmitted()) {
                guardedKeys.add(mutation.getKey());
            }
        }
    }

    /** Signals the end of a suspended range. */
    public void resumeCommit() {
        state.setProposalSuspended(false);
        releaseWaiters();
    }

    public boolean isGuarded(Key key) {
        return !guardedKeys.isEmpty() && guardedKeys.contains(key);
    }

    /** Returns whether this has taken over {@code request}. */
    public boolean interceptRequest(Request request, Consumer<Response> callback) {
        if (request instanceof Request.Get || !isGuarded(request.key())) {
            return false;
        }
        // The writes of the range are still in a locked document's queue, so the holder's may precede them all. It
        // follows the waiting writes, which must join that queue to lose to it. No response precedes the range's end.
        boolean isHolder = locks.isReleaseByHolder(request);
        if (isHolder
                && waiters.stream().noneMatch(waiter -> waiter.request().key().equals(request.key()))) {
            return false;
        }
        if (waiters.size() < (isHolder ? MAX_WAITING_REQUESTS_FOR_HOLDER : MAX_WAITING_REQUESTS)) {
            waiters.add(new Waiter(request, callback, isHolder ? locks.suspendExpiry(request.key()) : () -> {}));
        } else {
            callback.accept(TOO_MANY_WAITING);
        }
        return true;
    }

    /** Redirects the waiting requests. The leadership must have ended. */
    public void close() {
        releaseWaiters();
    }

    private void releaseWaiters() {
        guardedKeys.clear();
        while (!waiters.isEmpty()) {
            Waiter waiter = waiters.remove();
            if (state.isClosed()
                    || state.getLog().isTransferringLeadership()
                    || state.getLog().isDamaged()) {
                waiter.callback().accept(Replies.NOT_LEADER);
            } else {
                submitter.accept(waiter.request(), waiter.callback());
            }
            waiter.onReleased().run();
        }
    }
}
