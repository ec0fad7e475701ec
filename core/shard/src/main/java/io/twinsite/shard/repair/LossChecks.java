package io.twinsite.shard.repair;

import io.twinsite.model.DocumentMetadata;
import io.twinsite.model.Key;
import io.twinsite.model.NodeClock;
import io.twinsite.shard.peer.NodeId;
import io.twinsite.shard.repair.RepairMessage.ContentReply;
import io.twinsite.shard.repair.RepairMessage.ContentRequest;
import io.twinsite.shard.repair.RepairMessage.MetadataReply;
import io.twinsite.shard.repair.RepairMessage.MetadataRequest;
import io.twinsite.shard.repair.RepairMessage.Payload;
import io.twinsite.storage.ScanOrder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Asks every source for its own version of a lost document, before an operator's command deletes that document. */
final class LossChecks {
    private static final Duration TIMEOUT = Duration.ofSeconds(3);

    private final NodeClock clock;
    private final BiConsumer<NodeId, RepairMessage> messageSender;
    private final List<Check> checks = new ArrayList<>();

    private record Check(
            int partition,
            Key key,
            long deadlineNanos,
            Map<NodeId, Payload> pendingRequests,
            Runnable onConfirmed,
            Consumer<String> onRefused) {}

    LossChecks(NodeClock clock, BiConsumer<NodeId, RepairMessage> messageSender) {
        this.clock = clock;
        this.messageSender = messageSender;
    }

    void startCheck(int partition, Key key, List<NodeId> sources, Runnable onConfirmed, Consumer<String> onRefused) {
        var check = new Check(
                partition, key, clock.getMonotonicNanos() + TIMEOUT.toNanos(), new TreeMap<>(), onConfirmed, onRefused);
        checks.add(check);
        sources.forEach(source -> sendRequest(check, source, new MetadataRequest()));
    }

    void tick() {
        while (!checks.isEmpty() && checks.getFirst().deadlineNanos() <= clock.getMonotonicNanos()) {
            Check check = checks.getFirst();
            refuseLoss(
                    check,
                    "nodes %s do not confirm the loss, and may hold an intact copy; start or remove every stopped node, and restore the link"
                            .formatted(check.pendingRequests().keySet()));
        }
    }

    void receiveMessage(NodeId source, RepairMessage message) {
        for (Check check : List.copyOf(checks)) {
            if (check.partition() == message.partition() && ScanOrder.getPosition(check.key()) == message.position()) {
                handleReply(check, source, message.payload());
            }
        }
    }

    private void handleReply(Check check, NodeId source, Payload payload) {
        Payload request = check.pendingRequests().get(source);
        if (payload instanceof MetadataReply reply && request instanceof MetadataRequest) {
            DocumentMetadata metadata = reply.copy().metadataByKey().get(check.key());
            if (metadata != null && !metadata.deleted()) {
                sendRequest(check, source, new ContentRequest(check.key(), metadata.version()));
            } else if (reply.copy().appliedIndex() > 0) {
                // An empty or damaged replica does not know what its partition holds.
                removeSource(check, source);
            }
        } else if (payload instanceof ContentReply reply
                && new ContentRequest(reply.key(), reply.version()).equals(request)) {
            if (reply.content() == null) {
                removeSource(check, source);
            } else {
                refuseLoss(
                        check,
                        "%s holds an intact copy; export the document at its site and load it at this one, or delete it"
                                .formatted(source));
            }
        }
    }

    private void sendRequest(Check check, NodeId source, Payload request) {
        check.pendingRequests().put(source, request);
        messageSender.accept(source, new RepairMessage(check.partition(), ScanOrder.getPosition(check.key()), request));
    }

    private void removeSource(Check check, NodeId source) {
        check.pendingRequests().remove(source);
        if (check.pendingRequests().isEmpty()) {
            checks.remove(check);
            check.onConfirmed().run();
        }
    }

    private void refuseLoss(Check check, String reason) {
        checks.remove(check);
        check.onRefused().accept(reason);
    }
}
