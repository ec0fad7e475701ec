package io.twinsite.server.membership;

import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpMethod.POST;
import static java.util.Objects.requireNonNull;

import io.twinsite.protocol.config.NodeName;
import io.twinsite.protocol.http.ApiPaths;
import io.twinsite.protocol.http.MemberState;
import io.twinsite.protocol.http.ProblemCode;
import io.twinsite.protocol.http.SitePlacement;
import io.twinsite.protocol.http.StopCheck;
import io.twinsite.server.http.ApiException;
import io.twinsite.server.http.ApiRequest;
import io.twinsite.server.http.ApiResponse;
import io.twinsite.server.http.Route;
import io.twinsite.server.node.NodeServices;
import io.twinsite.server.security.Permission;
import io.twinsite.shard.placement.InitialPlacement;
import io.twinsite.shard.placement.ReceiverSpace;
import io.twinsite.shard.placement.SiteReplicas;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The endpoints that show and change the nodes of this site. */
record MemberRoutes(
        NodeServices services,
        MemberRegistry registry,
        MemberExchange exchange,
        ReplicaControl control,
        PlacementService placement,
        Supplier<Set<Integer>> impairedNodes) {
    List<Route> getRoutes() {
        return List.of(
                new Route(GET, ApiPaths.CLUSTER_NODES, Permission.READ, _ -> ApiResponse.ofJson(describeSite())),
                new Route(GET, ApiPaths.CLUSTER_STOP_CHECK, Permission.READ, this::checkStop, "nodes"),
                createStateRoute(ApiPaths.NODE_ACTIVATE, MemberState.ACTIVE),
                createStateRoute(ApiPaths.NODE_DRAIN, MemberState.DRAINED),
                new Route(POST, ApiPaths.NODE_REMOVE, Permission.ADMINISTER, this::removeNode, "accept_loss"));
    }

    private Route createStateRoute(String path, MemberState state) {
        return new Route(POST, path, Permission.ADMINISTER, request -> {
            changeState(request.parameters().getValue("name", this::parseNode), state);
            return ApiResponse.ofJson(describeSite());
        });
    }

    private ApiResponse removeNode(ApiRequest request) {
        int node = request.parameters().getValue("name", this::parseNode);
        boolean acceptsLoss = request.parameters().getFlag("accept_loss");
        changeState(node, MemberState.LEAVING);
        if (acceptsLoss) {
            placement.getSalvageNodes().acceptLoss(node);
        }
        return ApiResponse.ofJson(describeSite());
    }

    private void changeState(int node, MemberState state) {
        MemberState currentState =
                requireNonNull(registry.getSiteEntries().get(node)).state();
        if (state == MemberState.DRAINED && !isStaying(currentState)) {
            throw new ApiException(
                    ProblemCode.INVALID_STATE, "only a node that stays can be drained: state=" + currentState);
        }
        if (state == MemberState.LEAVING) {
            if (currentState == MemberState.REMOVED) {
                return;
            }
            requireRacksWithout(node);
        }
        registry.setState(node, state, services.clock().getWallMillis());
        if (!exchange.replicateToMajority()) {
            throw new ApiException(
                    ProblemCode.AMBIGUOUS,
                    "only a minority of the site has stored the change; it spreads when the other nodes return");
        }
        if (state == MemberState.LEAVING && isStaying(currentState)) {
            undoRemovalWithoutRacks(node, currentState);
        }
    }

    /** The majorities of two concurrent removals overlap, so by now at least one of them has seen the other. */
    private void undoRemovalWithoutRacks(int node, MemberState previousState) {
        try {
            requireRacksWithout(node);
        } catch (ApiException refusal) {
            changeState(node, MemberState.ACTIVE);
            if (previousState == MemberState.DRAINED) {
                changeState(node, previousState);
            }
            throw refusal;
        }
    }

    private void requireRacksWithout(int node) {
        List<String> racks = registry.getSiteEntries().values().stream()
                .filter(entry -> entry.member().name().number() != node && isStaying(entry.state()))
                .map(entry -> entry.member().rack())
                .distinct()
                .toList();
        if (racks.size() < InitialPlacement.REPLICA_COUNT) {
            throw new ApiException(
                    ProblemCode.INVALID_STATE,
                    "a site needs nodes in at least %d racks; add a node first: remaining_racks=%s"
                            .formatted(InitialPlacement.REPLICA_COUNT, racks));
        }
    }

    private ApiResponse checkStop(ApiRequest request) {
        Set<Integer> nodes = request.parameters()
                .getValue(
                        "nodes",
                        names -> Stream.of(names.split(",", -1))
                                .map(this::parseNode)
                                .collect(Collectors.toSet()));
        // In this order, a node that exits meanwhile is either known to be stopping or reports no replica.
        Set<Integer> excludedNodes = impairedNodes.get();
        List<Integer> partitions = control.collectReplicas().findPartitionsDependingOn(nodes, excludedNodes);
        return ApiResponse.ofJson(new StopCheck(partitions.isEmpty(), partitions));
    }

    private SitePlacement describeSite() {
        SiteReplicas replicas = control.collectReplicas();
        var nodes = new ArrayList<SitePlacement.NodePlacement>();
        registry.getSiteEntries()
                .forEach((node, entry) -> nodes.add(new SitePlacement.NodePlacement(
                        entry.member().name().toString(),
                        entry.member().rack(),
                        entry.state(),
                        replicas.getReportingNodes().contains(node),
                        replicas.countReplicas(node),
                        replicas.countLeaderships(node))));
        ReceiverSpace space = replicas.getReceiverSpace();
        List<String> nodesWithoutSpace = replicas.getReportingNodes().stream()
                .filter(node -> !space.canStartMoves(node, 1))
                .map(node -> new NodeName(services.self().site().getName(), node).toString())
                .toList();
        SalvageNodes.Report salvage = placement.getSalvageNodes().collectReports();

        return new SitePlacement(
                services.self().site().getName(),
                replicas.getPartitionCount(),
                placement.getCoordinator().countChangingPartitions(replicas),
                replicas.countLeaderlessPartitions(),
                nodes,
                nodesWithoutSpace,
                listNodes(state -> state != MemberState.REMOVED, salvage.nodeNumbers()::contains),
                listNodes(state -> state == MemberState.LEAVING, placement::hasQueuedWrites),
                salvage.unreadableFiles());
    }

    private List<String> listNodes(Predicate<MemberState> stateFilter, IntPredicate filter) {
        return registry.getSiteEntries().values().stream()
                .filter(entry -> stateFilter.test(entry.state()))
                .map(entry -> entry.member().name())
                .filter(name -> filter.test(name.number()))
                .map(NodeName::toString)
                .toList();
    }

    private int parseNode(String text) {
        var name = NodeName.parse(text);
        String site = services.self().site().getName();
        if (!name.site().equals(site)) {
            throw ApiException.ofInvalidRequest(
                    "node must belong to the answering node's site: name=%s, site=%s".formatted(name, site));
        }
        if (!registry.getSiteEntries().containsKey(name.number())) {
            throw new ApiException(
                    ProblemCode.NOT_FOUND,
                    "no such node has contacted this site; a new node must be started first: name=" + name);
        }
        return name.number();
    }

    static boolean isStaying(MemberState state) {
        return state == MemberState.ACTIVE || state == MemberState.DRAINED;
    }
}
