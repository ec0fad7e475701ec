package io.twinsite.simulation.cluster;

import io.twinsite.partition.api.SalvagedItem;
import io.twinsite.recovery.LeaderRecovery;
import io.twinsite.recovery.ReplicaRecovery;
import io.twinsite.recovery.salvage.WriteOrder;
import java.time.Duration;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** Offers one process's salvaged files to the leaders, as the server does. A batch whose answer is lost is repeated. */
final class SimulatedSalvageForwarder {
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
    private static final int MAX_BATCH_ITEM_COUNT = 32;

    private final SimulatedCluster cluster;
    private final SimulatedNode node;
    private final NodeProcess process;
    private final IdentityHashMap<SimulatedSalvageStore.PendingFile, Integer> committedCounts = new IdentityHashMap<>();

    SimulatedSalvageForwarder(SimulatedCluster cluster, SimulatedNode node, NodeProcess process) {
        this.cluster = cluster;
        this.node = node;
        this.process = process;
    }

    void schedulePoll() {
        cluster.getScheduler()
                .scheduleAfter(
                        POLL_INTERVAL.toNanos(),
                        () -> process.runStep(() -> {
                            node.getSalvage().listPendingFiles().forEach(file -> sendBatch(file));
                            schedulePoll();
                        }));
    }

    private void sendBatch(SimulatedSalvageStore.PendingFile file) {
        int firstIndex = committedCounts.getOrDefault(file, 0);
        if (firstIndex == file.items().size()) {
            node.getSalvage().deleteFile(file);
            return;
        }
        Optional<Replica> leaderReplica =
                cluster.findLeader(new GroupId(node.getId().site(), file.partition()));
        if (leaderReplica.isEmpty()) {
            return;
        }
        var order = new WriteOrder(
                node.getId().site(),
                ReplicaRecovery.of(leaderReplica.get().partition()).getReturnedTimestamp());
        file.items().forEach(order::registerItem);
        List<SalvagedItem> batch = file.items().stream().map(order::annotateItem).toList().stream()
                .skip(firstIndex)
                .limit(MAX_BATCH_ITEM_COUNT)
                .map(item -> SalvagedItem.decode(item.encode()))
                .toList();
        SimulatedNode leader = leaderReplica.get().node();
        sendMessage(
                node,
                leader,
                receiver -> receiver.queueInput(file.partition(), 0, shard -> {
                    var partition = shard.findPartition(file.partition());
                    if (partition != null && receiver.hasDiskSpace()) {
                        LeaderRecovery.reinsertItems(
                                partition,
                                batch,
                                count -> sendMessage(leader, node, _ -> recordCommit(file, firstIndex, count)));
                    }
                }));
    }

    private void recordCommit(SimulatedSalvageStore.PendingFile file, int firstIndex, int count) {
        if (count > 0 && firstIndex == committedCounts.getOrDefault(file, 0)) {
            committedCounts.put(file, firstIndex + count);
            cluster.getScheduler().addCoverage("recovery.reinserted_items", count);
            process.runStep(() -> sendBatch(file));
        }
    }

    private void sendMessage(SimulatedNode sender, SimulatedNode receiver, Consumer<NodeProcess> onArrival) {
        if (!sender.equals(receiver)) {
            cluster.sendToProcess(sender, receiver, onArrival);
        } else {
            cluster.getScheduler()
                    .scheduleAfter(
                            0, () -> Optional.ofNullable(receiver.getProcess()).ifPresent(onArrival));
        }
    }
}
