package io.twinsite.tools.cli;

import io.twinsite.protocol.config.NodeName;
import io.twinsite.protocol.http.ApiPaths;
import io.twinsite.protocol.http.MemberState;
import io.twinsite.protocol.http.SitePlacement;
import io.twinsite.protocol.http.StopCheck;
import io.twinsite.tools.Polling;
import io.twinsite.tools.ToolException;
import io.twinsite.tools.api.ApiClient;
import io.twinsite.tools.api.ApiRequest;
import io.twinsite.tools.local.LocalCluster;
import io.twinsite.tools.report.Placements;
import io.twinsite.tools.terminal.CommandLines.SiteConverter;
import io.twinsite.tools.terminal.Terminal;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "cluster",
        description = "List, add, remove and drain nodes, and recover partitions whose nodes are lost.",
        subcommands = RecoverCommand.class)
final class ClusterCommand {
    private static final Duration JOIN_TIMEOUT = Duration.ofSeconds(30);

    @Mixin
    private final ClusterOptions clusterOptions = new ClusterOptions();

    @Command(name = "nodes", description = "List each node's state, replicas and leaderships.")
    void listNodes(
            @Option(
                            names = "--site",
                            paramLabel = "SITE",
                            converter = SiteConverter.class,
                            description = "The site (default: both).")
                    @Nullable
                    String site,
            @Mixin OutputOptions output) {
        clusterOptions.visitSiteOrBoth(
                site, client -> output.printResult(Placements.readPlacement(client), Placements::printPlacement));
    }

    @Command(
            name = "add-node",
            description = {
                "Admit a node, and wait until it holds its share of replicas.",
                "In a cluster started by `up`, this also creates and starts the node. On real hosts, start it first."
            })
    void addNode(@Mixin NodeCommand.Target target) {
        NodeName name = target.getName();
        try (ApiClient client = clusterOptions.connectToSite(name.site())) {
            BooleanSupplier isKnown = () ->
                    Placements.readPlacement(client).findNode(name.toString()).isPresent();
            // A removed node exits unless it is admitted again before it starts.
            if (isKnown.getAsBoolean()) {
                requestState(client, ApiPaths.NODE_ACTIVATE, name);
            }
            findLocalCluster().ifPresent(cluster -> {
                cluster.enableNode(name);
                Polling.waitUntil(JOIN_TIMEOUT, isKnown);
            });
            requestState(client, ApiPaths.NODE_ACTIVATE, name);
            requireShare(
                    name,
                    waitForNode(
                            client,
                            target,
                            (site, node) -> node.reachable() && Placements.isSettled(site),
                            Placements::describeWaitReasons));
        }
    }

    /** No replica moves for balance while its partition has an unreachable voter, or to a node without disk space, so a settled site can be unbalanced. */
    private static void requireShare(NodeName name, SitePlacement site) {
        int replicaCount = site.findNode(name.toString()).orElseThrow().replicaCount();
        var otherNodes = site.nodes().stream()
                .filter(node -> node.replicaCount() > 0 && !node.name().equals(name.toString()))
                .toList();
        List<String> unreachableNodes = otherNodes.stream()
                .filter(node -> !node.reachable())
                .map(SitePlacement.NodePlacement::name)
                .toList();
        boolean lacksShare = otherNodes.stream().allMatch(node -> node.replicaCount() > replicaCount + 1);
        if (lacksShare && site.nodesWithoutSpace().contains(name.toString())) {
            throw new ToolException(
                    "%s is admitted, and gets its share once its disk has more free space: replica_count=%d"
                            .formatted(name, replicaCount));
        }
        if (lacksShare && !unreachableNodes.isEmpty()) {
            throw new ToolException(
                    "%s is admitted, and gets its share once the unreachable nodes return or are removed: replica_count=%d, unreachable_nodes=%s"
                            .formatted(name, replicaCount, unreachableNodes));
        }
    }

    @Command(
            name = "remove-node",
            description = {
                "Move the replicas of a running or dead node to other nodes, and remove it.",
                "Asks for confirmation if the node is unreachable and holds salvaged writes."
            })
    void removeNode(@Mixin NodeCommand.Target target, @Mixin ConfirmationOptions confirmation) {
        var hasAnswered = new AtomicBoolean();
        try (ApiClient client = clusterOptions.connectToSite(target.getName().site())) {
            hasAnswered.set(startRemoval(client, target.getName().toString(), confirmation));
            BiPredicate<SitePlacement, SitePlacement.NodePlacement> isDone = (_, node) -> {
                if (node.state() != MemberState.LEAVING) {
                    return true;
                }
                hasAnswered.set(node.reachable());
                return false;
            };
            MemberState state = waitForNode(client, target, isDone, Placements::describeWaitReasons)
                    .findNode(target.getName().toString())
                    .orElseThrow()
                    .state();
            if (state != MemberState.REMOVED) {
                throw new ToolException(
                        "the node is no longer leaving: name=%s, state=%s".formatted(target.getName(), state));
            }
        }
        if (!hasAnswered.get()) {
            Terminal.printDiagnostic(
                    "%s did not answer, so its disk is unchecked. After a recovery of the site, it can hold the only copy of a write. Before you discard an intact disk, admit the node with `cluster add-node`, start it, and remove it again."
                            .formatted(target.getName()));
        }
        findLocalCluster().ifPresent(cluster -> cluster.disableNode(target.getName()));
    }

    /** Returns whether the node was reachable. */
    private static boolean startRemoval(ApiClient client, String name, ConfirmationOptions confirmation) {
        SitePlacement site = Placements.readPlacement(client);
        boolean isReachable = site.findNode(name)
                .filter(SitePlacement.NodePlacement::reachable)
                .isPresent();
        var request = ApiRequest.post(ApiPaths.NODE_REMOVE, name);
        if (!isReachable && site.nodesWithPendingSalvage().contains(name)) {
            confirmation.confirmAction(
                    "%s is unreachable, and its disk holds salvaged writes or conflict records that may exist nowhere else. Start it to keep them. Continue only if that disk is lost."
                            .formatted(name));
            request.setParameter("accept_loss", true);
        }
        client.fetchBytes(request);
        return isReachable;
    }

    @Command(
            name = "drain",
            description =
                    "Move a node's leaderships to other nodes. It keeps its replicas, and stays drained across restarts.")
    void drainNode(
            @Mixin NodeCommand.Target target,
            @Option(names = "--undo", description = "Let the node lead again.") boolean isUndo) {
        try (ApiClient client = clusterOptions.connectToSite(target.getName().site())) {
            // The request that ends a drain also ends a removal.
            if (isUndo && isLeavingOrRemoved(client, target.getName())) {
                throw new ToolException(
                        "the node is leaving or removed; `cluster add-node` admits it again: name=" + target.getName());
            }
            requestState(client, isUndo ? ApiPaths.NODE_ACTIVATE : ApiPaths.NODE_DRAIN, target.getName());
            waitForNode(
                    client,
                    target,
                    (_, node) -> isUndo || node.leaderCount() == 0,
                    site -> Placements.describeDrainWait(site, target.getName().toString()));
        }
    }

    private static boolean isLeavingOrRemoved(ApiClient client, NodeName name) {
        return Placements.readPlacement(client)
                .findNode(name.toString())
                .filter(node -> node.state() == MemberState.LEAVING || node.state() == MemberState.REMOVED)
                .isPresent();
    }

    @Command(
            name = "ok-to-stop",
            description = "Exit with status 0 only if every partition keeps serving without the nodes.")
    void checkStop(
            @Parameters(paramLabel = "NAME", arity = "1..*", description = "Nodes of one site, to be stopped together.")
                    List<NodeName> names,
            @Option(
                            names = "--wait",
                            paramLabel = "DURATION",
                            defaultValue = "0s",
                            description = "How long to wait for a positive answer (default: ${DEFAULT-VALUE}).")
                    Duration timeout,
            @Mixin OutputOptions output) {
        String nodes = names.stream().map(NodeName::toString).collect(Collectors.joining(","));
        try (ApiClient client = clusterOptions.connectToSite(names.getFirst().site())) {
            var request = ApiRequest.get(ApiPaths.CLUSTER_STOP_CHECK).setParameter("nodes", nodes);
            long startNanos = System.nanoTime();
            StopCheck check = client.fetchJson(request, StopCheck.class);
            while (!check.okToStop() && System.nanoTime() - startNanos < timeout.toNanos()) {
                Polling.sleep(Placements.POLL_INTERVAL);
                check = client.fetchJson(request, StopCheck.class);
            }
            output.printResult(check, "It is %s to stop %s.".formatted(check.okToStop() ? "safe" : "not safe", nodes));
            if (!check.okToStop()) {
                throw new ToolException(
                        "partitions would have no majority of intact, up-to-date replicas: partition_count=%d, first_partition=%d"
                                .formatted(
                                        check.endangeredPartitions().size(),
                                        check.endangeredPartitions().getFirst()));
            }
        }
    }

    private Optional<LocalCluster> findLocalCluster() {
        return !clusterOptions.hasUrl() && LocalCluster.exists(clusterOptions.getDirectory())
                ? Optional.of(clusterOptions.openLocalCluster())
                : Optional.empty();
    }

    private static void requestState(ApiClient client, String path, NodeName name) {
        client.fetchBytes(ApiRequest.post(path, name.toString()));
    }

    private static SitePlacement waitForNode(
            ApiClient client,
            NodeCommand.Target target,
            BiPredicate<SitePlacement, SitePlacement.NodePlacement> isDone,
            Function<SitePlacement, String> describeReasons) {
        String name = target.getName().toString();
        Terminal.printDiagnostic("The change is stored, and continues if this command is interrupted.");
        SitePlacement placement = Placements.waitForPlacement(
                client,
                site -> isDone.test(site, site.findNode(name).orElseThrow()),
                site -> Placements.describeNode(site.findNode(name).orElseThrow()),
                describeReasons);
        target.output.printResult(placement, Placements::printPlacement);
        return placement;
    }
}
