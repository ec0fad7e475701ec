package io.twinsite.simulation.fault;

import io.twinsite.shard.peer.NodeId;
import io.twinsite.simulation.cluster.Scheduler;
import io.twinsite.simulation.cluster.SimulatedCluster;
import io.twinsite.simulation.cluster.SimulatedNetwork;
import io.twinsite.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;

/** Partitions within and between the sites, and loss, duplication and reordering of frames. */
final class NetworkFaults {
    private static final double MAX_FRAME_FAULT_PROBABILITY = 0.3;
    private static final List<Duration> MAX_DELAYS =
            List.of(Duration.ofMillis(20), Duration.ofMillis(300), Duration.ofSeconds(3));

    private final SimulatedCluster cluster;
    private final SimulatedNetwork network;
    private final Scheduler scheduler;

    NetworkFaults(SimulatedCluster cluster) {
        this.cluster = cluster;
        this.network = cluster.getNetwork();
        this.scheduler = cluster.getScheduler();
    }

    List<Fault> listFaults() {
        return List.of(
                new Fault("isolated_node", this::isolateNode),
                new Fault("connection_reset", this::resetConnections),
                new Fault(
                        "node_cut_from_site",
                        node -> cutRoutes((from, to) -> from.equals(node.getId()) && to.site() == from.site())),
                new Fault("cut_node_pair", this::cutNodePair),
                new Fault(
                        "cut_link",
                        node -> cutRoutes(
                                (from, to) -> from.site() == node.getId().site() && to.site() != from.site())),
                new Fault("frame_loss", _ -> replaceFrames(0)),
                new Fault("frame_reordering", _ -> replaceFrames(1)),
                new Fault("frame_duplication", _ -> replaceFrames(2)));
    }

    private Runnable isolateNode(SimulatedNode node) {
        return cutRoutes((from, _) -> from.equals(node.getId()));
    }

    /** Only the peers see the connections close, so they elect new leaders long before {@code node} steps down. */
    private Runnable resetConnections(SimulatedNode node) {
        cluster.notifyPeers(node, shard -> shard.onPeerDisconnected(node.getId()));
        return isolateNode(node);
    }

    private Runnable cutNodePair(SimulatedNode node) {
        var peerId = scheduler.pickElement(cluster.getNodes()).getId();
        return cutRoutes((from, to) -> from.equals(node.getId()) && to.equals(peerId));
    }

    /** Cuts the matching routes, their reverse or both. The cut either drops frames or holds them until it ends. */
    private Runnable cutRoutes(BiPredicate<NodeId, NodeId> matcher) {
        boolean cutsForward = scheduler.drawBoolean(0.75);
        boolean cutsReverse = !cutsForward || scheduler.drawBoolean(0.67);
        boolean holdsFrames = scheduler.drawBoolean(0.5);
        var heldFrames = new ArrayList<Runnable>();
        var removeRule = network.addRule((sender, receiver, delivery) -> {
            boolean isCut =
                    (cutsForward && matcher.test(sender, receiver)) || (cutsReverse && matcher.test(receiver, sender));
            if (isCut && holdsFrames) {
                heldFrames.add(delivery);
            }
            return isCut;
        });
        return () -> {
            removeRule.run();
            heldFrames.forEach(Runnable::run);
        };
    }

    /** Replaces a random share of all frames with {@code copyCount} copies, each delayed at random. */
    private Runnable replaceFrames(int copyCount) {
        double probability = scheduler.getRandom().nextDouble(MAX_FRAME_FAULT_PROBABILITY);
        var maxDelay = scheduler.pickElement(MAX_DELAYS);
        return network.addRule((_, _, delivery) -> {
            boolean isAffected = scheduler.drawBoolean(probability);
            for (int copy = 0; isAffected && copy < copyCount; copy++) {
                scheduler.scheduleWithin(maxDelay, delivery);
            }
            return isAffected;
        });
    }
}
