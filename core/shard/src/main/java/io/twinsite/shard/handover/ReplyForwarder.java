package io.twinsite.shard.handover;

import io.twinsite.partition.api.Response;
import io.twinsite.partition.shard.ReplyAddress;
import io.twinsite.partition.shard.ShardContext;
import io.twinsite.partition.shard.TimerQueue;
import io.twinsite.shard.peer.FrameKind;
import io.twinsite.shard.peer.NodeId;
import io.twinsite.shard.peer.PeerShards;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Sends the results of queued writes to the former leaders at which their clients wait, until they are acknowledged. */
public final class ReplyForwarder {
    // The timeout doubles with each transmission, so a node that has crashed is given up after 12.7 s.
    private static final long MIN_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long MAX_TIMEOUT_NANOS = 64 * MIN_TIMEOUT_NANOS;

    private final ShardContext context;
    private final PeerShards peerShards;
    private final Map<Destination, ReplyBatch> openBatches = new LinkedHashMap<>();
    private final Map<Long, TimerQueue.Timer> timersByBatchId = new HashMap<>();

    private record Destination(NodeId node, int partition) {}

    public ReplyForwarder(NodeId self, ShardContext context, PeerShards peerShards) {
        this.context = context;
        this.peerShards = peerShards;
        context.getDeferredReplies()
                .connectToSite(self.number(), context.getRandom().nextLong(), this::addReply);
    }

    public void receiveFrame(NodeId sender, byte[] buffer, int length) {
        var batch = ReplyBatch.decode(buffer, length);
        if (batch.replies().isEmpty()) {
            context.getTimers().cancelTimer(timersByBatchId.remove(batch.id()));
            return;
        }
        batch.replies()
                .forEach(reply -> context.getDeferredReplies().completeWaiter(reply.waiterId(), reply.response()));
        var acknowledgement = new ReplyBatch(batch.id(), batch.partition(), List.of());
        peerShards.sendToPartition(sender, batch.partition(), FrameKind.REPLY_BATCH, acknowledgement.encode());
    }

    public boolean hasUndeliveredReplies() {
        return !openBatches.isEmpty() || !timersByBatchId.isEmpty();
    }

    private void addReply(int partition, ReplyAddress address, Response response) {
        if (openBatches.isEmpty()) {
            context.runAtFlush(this::sendOpenBatches);
        }
        openBatches
                .computeIfAbsent(
                        new Destination(new NodeId(context.getSite(), address.nodeNumber()), partition),
                        _ -> new ReplyBatch(context.getRandom().nextLong(), partition, new ArrayList<>()))
                .replies()
                .add(new ReplyBatch.Reply(address.waiterId(), response));
    }

    private void sendOpenBatches() {
        openBatches.forEach((destination, batch) -> sendBatch(destination.node(), batch, MIN_TIMEOUT_NANOS));
        openBatches.clear();
    }

    private void sendBatch(NodeId target, ReplyBatch batch, long timeoutNanos) {
        if (timeoutNanos > MAX_TIMEOUT_NANOS) {
            timersByBatchId.remove(batch.id());
            return;
        }
        peerShards.sendToPartition(target, batch.partition(), FrameKind.REPLY_BATCH, batch.encode());
        timersByBatchId.put(
                batch.id(),
                context.getTimers().startTimer(timeoutNanos, () -> sendBatch(target, batch, 2 * timeoutNanos)));
    }
}
