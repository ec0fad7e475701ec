package io.twinsite.partition.lock;

import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.partitioningBy;
import static java.util.stream.Collectors.toList;

import io.twinsite.partition.api.QueueListener;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.proposal.CommitListener;
import io.twinsite.partition.proposal.LeaderState;
import io.twinsite.partition.proposal.Replies;
import io.twinsite.partition.shard.DeferredReplies;
import io.twinsite.partition.shard.ReplyAddress;
import io.twinsite.raft.ProposalOutcome;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Answers the clients of one document's queue. A queued write takes two entries, which different leaders may propose:
 * it is retryable only if its enqueue is discarded, and has a result only once its application commits.
 */
final class QueueWaiters {
    /** P4's limit on the time from the end of a lock until a queued write is applied. */
    private static final long APPLY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final LeaderState state;
    private final DeferredReplies replies;

    /** The clients whose writes this leadership has queued and not yet applied. */
    private final ArrayDeque<Waiter> waiters = new ArrayDeque<>(1);

    /** The latest expiry of any lock in this leadership. A release does not lower it, because it may be discarded. */
    private long maxExpiryNanos;

    private record Waiter(
            DeferredReplies replies,
            long position,
            ReplyAddress address,
            boolean isAddressStored,
            Consumer<Response> callback)
            implements CommitListener {
        @Override
        public void onCommitted() {
            if (callback instanceof QueueListener listener) {
                listener.onQueued();
            }
        }

        @Override
        public void onResolved(ProposalOutcome enqueueOutcome) {
            if (enqueueOutcome == ProposalOutcome.DISCARDED) {
                replies.completeWaiter(address.waiterId(), Replies.NOT_LEADER);
            }
        }
    }

    private record PendingReply(QueueWaiters owner, ReplyAddress address, boolean isAddressStored, Response response)
            implements CommitListener {
        @Override
        public void onCommitted() {
            owner.replies.deliverReply(owner.state.getCommitted().getPartition(), address, response);
        }

        @Override
        public void onLeadershipLost() {
            owner.startTimeout(List.of(address), isAddressStored);
        }

        @Override
        public void onResolved(ProposalOutcome applyOutcome) {
            if (applyOutcome == ProposalOutcome.COMMITTED) {
                onCommitted();
            }
        }
    }

    QueueWaiters(LeaderState state) {
        this.state = state;
        this.replies = state.getContext().getDeferredReplies();
    }

    /** Registers the client of the write that the open entry queues at {@code position}. */
    void addWaiter(long position, ReplyAddress address, DeferredWrite.Local write, Consumer<Response> callback) {
        var waiter = new Waiter(replies, position, address, write.replyAddress() != null, callback);
        replies.addWaiter(address.waiterId(), callback);
        waiters.add(waiter);
        state.addCommitListener(waiter);
    }

    /** Returns the address of the client that waits for {@code write}, which leaves the queue, or null. */
    @Nullable
    ReplyAddress removeWaiter(long position, DeferredWrite write) {
        if (!waiters.isEmpty() && waiters.getFirst().position() == position) {
            return waiters.remove().address();
        }
        return write instanceof DeferredWrite.Local local ? local.replyAddress() : null;
    }

    /** Answers a write that the open entry applies. */
    void sendAfterCommit(ReplyAddress address, DeferredWrite.Local write, Response response) {
        state.addCommitListener(new PendingReply(this, address, write.replyAddress() != null, response));
    }

    void recordLockExpiry(long expiryNanos) {
        maxExpiryNanos = Math.max(maxExpiryNanos, expiryNanos);
    }

    /** Leaves the remaining answers to the next leader. */
    void close() {
        waiters.stream()
                .collect(partitioningBy(Waiter::isAddressStored, mapping(Waiter::address, toList())))
                .forEach((areStored, addresses) -> startTimeout(addresses, areStored));
        waiters.clear();
    }

    private void startTimeout(List<ReplyAddress> addresses, boolean areStored) {
        long timeoutNanos = Math.max(0, maxExpiryNanos - state.getClock().getNanos()) + APPLY_TIMEOUT_NANOS;
        replies.startTimeout(addresses, areStored ? timeoutNanos : 0, Replies.AMBIGUOUS);
    }
}
