package io.twinsite.server.membership;

import static java.util.Objects.requireNonNull;

import io.twinsite.server.gateway.Blocking;
import io.twinsite.server.gateway.Procedure;
import io.twinsite.server.node.NodeServices;
import io.twinsite.server.peer.RpcException;
import io.twinsite.server.shard.ShardGroup;
import io.twinsite.shard.peer.NodeId;
import io.twinsite.shard.placement.PlacementOrder;
import io.twinsite.shard.placement.ReplicaReport;
import io.twinsite.shard.placement.SiteReplicas;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Reads and commands the Raft groups on all nodes of this site. */
final class ReplicaControl {
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    record Orders(List<PlacementOrder> orders) {}

    private final NodeServices services;
    private final Procedure<Boolean, ReplicaReport> report;
    private final Procedure<Orders, Boolean> execution;

    ReplicaControl(NodeServices services) {
        this.services = services;
        ShardGroup shards = services.shards();
        report =
                new Procedure<>(services, "membership.report", Boolean.class, ReplicaReport.class, _ -> createReport());
        execution = new Procedure<>(services, "membership.execute", Orders.class, Boolean.class, request -> {
            Blocking.awaitResult(shards.updateAllShards(shard -> request.orders().stream()
                    .filter(order -> shard.getId().ownsPartition(order.partition()))
                    .forEach(order -> order.executeOn(shard.getRaft()))));
            return true;
        });
    }

    SiteReplicas collectReplicas() {
        SortedMap<Integer, ReplicaReport> reportsByNode = Collections.synchronizedSortedMap(new TreeMap<>());
        List<NodeId> nodes = services.members().getNodeIds(services.self().site());
        var _ = callNodes(nodes, node -> reportsByNode.put(node.number(), report.callNode(node, true, TIMEOUT)));
        return SiteReplicas.fromReports(services.config().partitionCount(), reportsByNode);
    }

    boolean hasLocalReplicaWithData() {
        return createReport().statuses().stream().anyMatch(status -> status.lastIndex() > 0);
    }

    /** Returns the error of each node that may not have executed its orders. */
    List<String> executeOrders(List<PlacementOrder> orders) {
        Map<NodeId, List<PlacementOrder>> ordersByNode = orders.stream()
                .collect(Collectors.groupingBy(
                        order -> new NodeId(services.self().site(), order.node())));
        return callNodes(
                List.copyOf(ordersByNode.keySet()),
                node -> execution.callNode(node, new Orders(requireNonNull(ordersByNode.get(node))), TIMEOUT));
    }

    static List<String> callNodes(List<NodeId> nodes, Consumer<NodeId> call) {
        var errors = new ConcurrentLinkedQueue<String>();
        Blocking.runConcurrently(nodes, nodes.size(), node -> {
            try {
                call.accept(node);
            } catch (RpcException | IllegalStateException exception) {
                errors.add(String.valueOf(exception.getMessage()));
            }
        });
        return List.copyOf(errors);
    }

    private ReplicaReport createReport() {
        return ReplicaReport.mergeReports(
                Blocking.awaitResult(services.shards().callAllShards(ReplicaReport::ofShard)),
                services.storage().getDiskMonitor().getUsage());
    }
}
