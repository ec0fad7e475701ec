package io.twinsite.simulation.fault;

import io.twinsite.model.Site;
import io.twinsite.shard.NodeId;
import io.twinsite.shard.placement.PlacementNode;
import io.twinsite.shard.placement.PlacementOrder;
import io.twinsite.shard.placement.PlacementPlanner;
import io.twinsite.shard.placement.SiteReplicas;
import io.twinsite.simulation.cluster.NodeProcess;
import io.twinsite.simulation.cluster.Scheduler;
import io.twinsite.simulation.cluster.SimulatedCluster;
import io.twinsite.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Removes, adds and drains nodes through the production planner. Orders arrive late, out of order or not at all, as
 * they do from competing coordinators.
 */
final class PlacementFaults {
    private static final Duration MAX_PLAN_INTERVAL = Duration.ofMillis(300);
    private static final Duration MAX_ORDER_DELAY = Duration.ofMillis(300);

    private final SimulatedCluster cluster;
    private final Scheduler scheduler;
    private final Set<NodeId> evacuatingNodes = new TreeSet<>();
    private final Set<Site> coordinatedSites = new TreeSet<>();

    PlacementFaults(SimulatedCluster cluster) {
        this.cluster = cluster;
        this.scheduler = cluster.getScheduler();
    }

    List<Fault> listFaults() {
        return List.of(
                new Fault("remove_node", this::removeNode),
                new Fault(
                        "drain_node",
                        node -> ProcessFaults.toggleProcess(
                                node,
                                (process, isDrained) ->
                                        process.deliverToAllShards(shard -> shard.setDrained(isDrained)))));
    }

    private Runnable removeNode(SimulatedNode node) {
        evacuatingNodes.add(node.getId());
        startCoordinator(node.getId().site());
        return () -> evacuatingNodes.remove(node.getId());
    }

    void startCoordinator(Site site) {
        if (coordinatedSites.add(site)) {
            executePlan(site);
        }
    }

    private void executePlan(Site site) {
        SiteReplicas replicas = cluster.collectReplicas(site);
        var nodes = new TreeMap<Integer, PlacementNode>();
        for (SimulatedNode node : cluster.getNodes(site)) {
            int number = node.getId().number();
            var availability = replicas.getReportingNodes().contains(number)
                    ? PlacementNode.Availability.AVAILABLE
                    : PlacementNode.Availability.UNREACHABLE;
            nodes.put(
                    number,
                    new PlacementNode(
                            "rack-" + number,
                            evacuatingNodes.contains(node.getId())
                                    ? PlacementNode.Availability.EVACUATING
                                    : availability));
        }
        PlacementPlanner.planOrders(replicas, nodes)
                .forEach(order -> scheduler.scheduleWithin(MAX_ORDER_DELAY, () -> executeOrder(site, order)));
        scheduler.scheduleWithin(MAX_PLAN_INTERVAL, () -> executePlan(site));
    }

    void executeOrder(Site site, PlacementOrder order) {
        NodeProcess process = cluster.getNode(new NodeId(site, order.node())).getProcess();
        if (process != null) {
            scheduler.addCoverage("placement." + order.action().name().toLowerCase(Locale.ROOT), 1);
            process.deliverInput(order.partition(), shard -> order.executeOn(shard.getRaft()));
        }
    }
}
