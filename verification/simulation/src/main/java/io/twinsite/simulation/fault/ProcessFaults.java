package io.twinsite.simulation.fault;

import io.twinsite.simulation.cluster.GroupId;
import io.twinsite.simulation.cluster.NodeProcess;
import io.twinsite.simulation.cluster.Replica;
import io.twinsite.simulation.cluster.Scheduler;
import io.twinsite.simulation.cluster.SimulatedCluster;
import io.twinsite.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Faults of processes, power and clocks, and the operator commands that disturb a running cluster. */
final class ProcessFaults {
    private static final List<Duration> MAX_CLOCK_STEPS =
            List.of(Duration.ofSeconds(2), Duration.ofMinutes(10), Duration.ofDays(365));

    private final SimulatedCluster cluster;
    private final Scheduler scheduler;

    ProcessFaults(SimulatedCluster cluster) {
        this.cluster = cluster;
        this.scheduler = cluster.getScheduler();
    }

    List<Fault> listFaults() {
        return List.of(
                new Fault("remove_node", node -> {
                    node.setLeaving(true);
                    return () -> node.setLeaving(false);
                }),
                new Fault(
                        "drain_node",
                        node -> toggleProcess(
                                node,
                                (process, isDrained) ->
                                        process.deliverToAllShards(shard -> shard.setDrained(isDrained)))),
                new Fault("crash", node -> stopNodes(List.of(node), SimulatedNode::killProcess)),
                new Fault("power_loss", node -> stopNodes(List.of(node), SimulatedNode::cutPower)),
                new Fault(
                        "site_power_loss",
                        node -> stopNodes(cluster.getNodes(node.getId().site()), SimulatedNode::cutPower)),
                new Fault("pause", node -> toggleProcess(node, NodeProcess::setPaused)),
                new Fault("slow_fsync", node -> toggleProcess(node, NodeProcess::setSyncSlow)),
                new Fault("clock_step", node -> stepClocks(List.of(node))),
                new Fault(
                        "site_clock_step",
                        node -> stepClocks(cluster.getNodes(node.getId().site()))),
                new Fault("cluster_clock_step", _ -> stepClocks(cluster.getNodes())),
                new Fault(
                        "rewind",
                        node -> runOnLeader(
                                node,
                                leader -> leader.getShard()
                                        .getReplicator()
                                        .rewindPartition(leader.group().partition()))),
                new Fault("leadership_transfer", node -> runOnLeader(node, this::transferLeadership)));
    }

    private static Runnable stopNodes(List<SimulatedNode> nodes, Consumer<SimulatedNode> stopAction) {
        nodes.forEach(stopAction);
        return () -> nodes.forEach(SimulatedNode::startProcess);
    }

    static Runnable toggleProcess(SimulatedNode node, BiConsumer<NodeProcess, Boolean> setter) {
        var process = node.getProcess();
        if (process == null) {
            return Fault.SKIPPED;
        }
        setter.accept(process, true);
        return () -> setter.accept(process, false);
    }

    /** Runs {@code command} on the leader of a random partition at the site of {@code node}. */
    Runnable runOnLeader(SimulatedNode node, Consumer<Replica> command) {
        int partition = scheduler.getRandom().nextInt(cluster.getSettings().partitionCount());
        var leader = cluster.findLeader(new GroupId(node.getId().site(), partition));
        leader.ifPresent(replica -> replica.process().deliverInput(partition, _ -> command.accept(replica)));
        return leader.isPresent() ? Fault.NO_UNDO : Fault.SKIPPED;
    }

    private void transferLeadership(Replica leader) {
        int target = scheduler.pickElement(leader.getRaftStatus().membership().voters());
        leader.getShard().getRaft().transferLeadership(leader.group().partition(), target);
    }

    private Runnable stepClocks(List<SimulatedNode> nodes) {
        long maxStepNanos = scheduler.pickElement(MAX_CLOCK_STEPS).toNanos();
        long stepNanos = scheduler.getRandom().nextLong(-maxStepNanos, maxStepNanos);
        nodes.forEach(node -> node.stepClock(stepNanos));
        return () -> nodes.forEach(node -> node.stepClock(-stepNanos));
    }
}
