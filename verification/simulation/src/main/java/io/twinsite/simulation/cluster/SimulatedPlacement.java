package io.twinsite.simulation.cluster;

import io.twinsite.model.NodeClock;
import io.twinsite.shard.peer.NodeId;
import io.twinsite.shard.placement.PlacementCoordinator;
import io.twinsite.shard.placement.PlacementCoordinator.SiteMember;
import io.twinsite.shard.placement.PlacementOrder;
import io.twinsite.shard.placement.ReplicaReport;
import io.twinsite.shard.placement.SiteReplicas;
import java.time.Duration;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Runs one process's {@link PlacementCoordinator}. Its keepalives, reports and orders cross the simulated network, so
 * network faults and pauses produce competing coordinators, stale reports, and late or lost orders.
 */
final class SimulatedPlacement {
    // The server's timeouts are longer than most faults of a run.
    private static final Duration INACTIVITY_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration MAX_REPORT_TIMEOUT = Duration.ofMillis(200);
    private static final Duration MIN_REPORT_TIMEOUT = Duration.ofMillis(10);
    private static final Duration MAX_ORDER_DELAY = Duration.ofMillis(300);

    private final SimulatedCluster cluster;
    private final Scheduler scheduler;
    private final SimulatedNode node;
    private final NodeProcess process;
    private final List<SimulatedNode> siteNodes;
    private final PlacementCoordinator coordinator;
    private final TreeMap<Integer, Long> lastReplyNanosByNode = new TreeMap<>();

    SimulatedPlacement(SimulatedCluster cluster, SimulatedNode node, NodeProcess process, NodeClock clock) {
        this.cluster = cluster;
        this.scheduler = cluster.getScheduler();
        this.node = node;
        this.process = process;
        this.siteNodes = cluster.getNodes(node.getId().site());
        var settings = cluster.getSettings().placement();
        this.coordinator = new PlacementCoordinator(
                node.getId().number(), settings.layout(), cluster.getReplacementDelay(), clock, this::describeMembers);
    }

    void schedulePoll() {
        callSiteNodes(_ -> scheduler.getNowNanos(), lastReplyNanosByNode::put);
        scheduler.scheduleAfter(
                PlacementCoordinator.POLL_INTERVAL.toNanos(), () -> process.runStep(this::pollCoordinator));
    }

    private void pollCoordinator() {
        lastReplyNanosByNode.values().removeIf(nanos -> scheduler.getNowNanos() - nanos > INACTIVITY_TIMEOUT.toNanos());
        if (!coordinator.pollPlanDue(lastReplyNanosByNode.navigableKeySet())) {
            schedulePoll();
            return;
        }
        var reports = new TreeMap<Integer, ReplicaReport>();
        callSiteNodes(NodeProcess::createReport, reports::put);
        scheduler.scheduleAfter(
                scheduler.getRandom().nextLong(MIN_REPORT_TIMEOUT.toNanos(), MAX_REPORT_TIMEOUT.toNanos()),
                () -> process.runStep(() -> executePlan(reports)));
    }

    private void executePlan(SortedMap<Integer, ReplicaReport> reports) {
        var plan = coordinator.createPlan(
                SiteReplicas.fromReports(cluster.getSettings().partitionCount(), reports));
        for (PlacementOrder order : plan.orders()) {
            SimulatedNode target = cluster.getNode(new NodeId(node.getId().site(), order.node()));
            scheduler.scheduleWithin(
                    MAX_ORDER_DELAY, () -> sendMessage(node, target, receiver -> receiver.executeOrder(order)));
        }
        scheduler.addCoverage("placement.evacuated_nodes", plan.evacuatedNodes().size());
        schedulePoll();
    }

    private <T> void callSiteNodes(Function<NodeProcess, T> procedure, BiConsumer<Integer, T> onReply) {
        for (SimulatedNode target : siteNodes) {
            sendMessage(node, target, receiver -> {
                T result = procedure.apply(receiver);
                sendMessage(target, node, _ -> onReply.accept(target.getId().number(), result));
            });
        }
    }

    private void sendMessage(SimulatedNode sender, SimulatedNode target, Consumer<NodeProcess> onArrival) {
        if (sender == target) {
            process.runStep(() -> onArrival.accept(process));
        } else {
            cluster.sendToProcess(sender, target, receiver -> receiver.runStep(() -> onArrival.accept(receiver)));
        }
    }

    private SortedMap<Integer, SiteMember> describeMembers() {
        var members = new TreeMap<Integer, SiteMember>();
        for (SimulatedNode member : siteNodes) {
            int number = member.getId().number();
            members.put(number, new SiteMember("rack-" + number, member.isLeaving(), /* isDrained= */ false));
        }
        return members;
    }
}
