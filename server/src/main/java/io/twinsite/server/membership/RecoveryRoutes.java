package io.twinsite.server.membership;

import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpMethod.POST;

import io.twinsite.model.Site;
import io.twinsite.protocol.http.ApiPaths;
import io.twinsite.protocol.http.ProblemCode;
import io.twinsite.protocol.http.RecoveryPlan;
import io.twinsite.server.http.ApiException;
import io.twinsite.server.http.ApiRequest;
import io.twinsite.server.http.ApiResponse;
import io.twinsite.server.http.Route;
import io.twinsite.server.node.NodeServices;
import io.twinsite.server.security.Permission;
import io.twinsite.shard.peer.NodeId;
import io.twinsite.shard.placement.PlacementOrder;
import io.twinsite.shard.placement.RecoveryPlanner;
import io.twinsite.shard.placement.SiteReplicas;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;

/** The endpoints that plan and force the recovery of partitions whose replicas are lost. They need no quorum. */
record RecoveryRoutes(NodeServices services, MemberRegistry registry, ReplicaControl control) {
    List<Route> getRoutes() {
        return List.of(
                new Route(
                        GET,
                        ApiPaths.CLUSTER_RECOVERY,
                        Permission.READ,
                        _ -> ApiResponse.ofJson(describePlan(control.collectReplicas()))),
                new Route(
                        POST,
                        ApiPaths.CLUSTER_RECOVERY,
                        Permission.ADMINISTER,
                        this::forceRecovery,
                        "lost_nodes",
                        "single_copy"));
    }

    private ApiResponse forceRecovery(ApiRequest request) {
        Set<String> confirmedNodes = request.parameters()
                .getValue(
                        "lost_nodes",
                        names -> new TreeSet<>(names.isEmpty() ? List.of() : List.of(names.split(",", -1))));
        SiteReplicas replicas = control.collectReplicas();
        RecoveryPlan plan = describePlan(replicas);
        if (!confirmedNodes.equals(Set.copyOf(plan.lostNodes()))) {
            throw new ApiException(
                    ProblemCode.INVALID_STATE,
                    "lost_nodes must name exactly the unreachable nodes: lost_nodes=%s, unreachable_nodes=%s"
                            .formatted(confirmedNodes, plan.lostNodes()));
        }
        if (plan.countSingleCopies() > 0 && !request.parameters().getFlag("single_copy")) {
            throw new ApiException(
                    ProblemCode.INVALID_STATE,
                    "one disk would acknowledge writes; start a second node of the site, or set single_copy=true: partition_count="
                            + plan.countSingleCopies());
        }
        List<String> errors = control.executeOrders(planOrders(replicas));
        if (!errors.isEmpty()) {
            throw new ApiException(
                    ProblemCode.AMBIGUOUS,
                    "some partitions may not be recovered; repeat the request: errors=" + errors);
        }
        return ApiResponse.ofJson(plan);
    }

    private List<PlacementOrder> planOrders(SiteReplicas replicas) {
        Map<Integer, MemberTable.Entry> entries = registry.getSiteEntries();
        return RecoveryPlanner.planRecovery(
                replicas,
                node -> Objects.requireNonNull(entries.get(node)).member().rack());
    }

    private RecoveryPlan describePlan(SiteReplicas replicas) {
        Site site = services.self().site();
        List<String> lostNodes = services.members().getNodeIds(site).stream()
                .filter(node -> !replicas.getReportingNodes().contains(node.number()))
                .map(NodeId::toString)
                .toList();
        List<RecoveryPlan.PartitionRecovery> partitions = planOrders(replicas).stream()
                .map(order -> new RecoveryPlan.PartitionRecovery(
                        order.partition(),
                        new NodeId(site, order.node()).toString(),
                        order.membership().voters().size(),
                        !RecoveryPlanner.hasSurvivingData(replicas, order.partition()),
                        RecoveryPlanner.listLosses(replicas, order)))
                .toList();
        long repairingCount = IntStream.range(0, replicas.getPartitionCount())
                .filter(partition -> RecoveryPlanner.isRepairRunning(replicas, partition))
                .count();
        return new RecoveryPlan(site.getName(), lostNodes, partitions, (int) repairingCount);
    }
}
