package io.twinsite.partition.shard;

import io.twinsite.partition.api.Response;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * A shard's clients that wait for queued writes. Each write holds its client's {@link ReplyAddress}, so whichever leader
 * applies it can answer, even after this node's replica was removed.
 */
public final class DeferredReplies {
    private final ResourceLimits resourceLimits;
    private final TimerQueue timers;
    private final Map<Long, Consumer<Response>> callbacksById = new HashMap<>();
    private int nodeNumber;
    private long nextWaiterId;
    private Sender sender = (_, _, _) -> {};

    /** Carries a result to the {@link #completeWaiter} of another node. */
    @FunctionalInterface
    public interface Sender {
        void sendReply(int partition, ReplyAddress address, Response response);
    }

    DeferredReplies(ResourceLimits resourceLimits, TimerQueue timers) {
        this.resourceLimits = resourceLimits;
        this.timers = timers;
    }

    /** {@code firstWaiterId} must be random, because queues may still hold the IDs of this node's earlier processes. */
    public void connectToSite(int nodeNumber, long firstWaiterId, Sender sender) {
        this.nodeNumber = nodeNumber;
        this.nextWaiterId = firstWaiterId;
        this.sender = sender;
    }

    public ReplyAddress allocateAddress() {
        return new ReplyAddress(nodeNumber, nextWaiterId++);
    }

    public void addWaiter(long waiterId, Consumer<Response> callback) {
        callbacksById.put(waiterId, callback);
        resourceLimits.addDeferredReplies(1);
    }

    /** Passes the committed result of a queued write to its client, at this node or another. */
    public void deliverReply(int partition, ReplyAddress address, Response response) {
        if (address.nodeNumber() == nodeNumber) {
            completeWaiter(address.waiterId(), response);
        } else {
            sender.sendReply(partition, address, response);
        }
    }

    /** Does nothing if {@code waiterId} is unknown or already answered. */
    public void completeWaiter(long waiterId, Response response) {
        var callback = callbacksById.remove(waiterId);
        if (callback != null) {
            resourceLimits.addDeferredReplies(-1);
            callback.accept(response);
        }
    }

    /** Sends {@code response} to this node's clients among {@code addresses} that still wait after {@code timeoutNanos}. */
    public void startTimeout(List<ReplyAddress> addresses, long timeoutNanos, Response response) {
        List<Long> waiterIds = addresses.stream()
                .filter(address -> address.nodeNumber() == nodeNumber)
                .map(ReplyAddress::waiterId)
                .toList();
        if (!waiterIds.isEmpty()) {
            timers.startTimer(timeoutNanos, () -> waiterIds.forEach(id -> completeWaiter(id, response)));
        }
    }
}
