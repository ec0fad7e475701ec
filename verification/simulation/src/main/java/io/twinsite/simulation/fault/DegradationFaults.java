package io.twinsite.simulation.fault;

import io.twinsite.model.Site;
import io.twinsite.shard.peer.NodeId;
import io.twinsite.simulation.cluster.NodeProcess;
import io.twinsite.simulation.cluster.Scheduler;
import io.twinsite.simulation.cluster.SimulatedCluster;
import io.twinsite.simulation.cluster.SimulatedNode;
import io.twinsite.simulation.cluster.SimulatedVolume;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Injects {@link Degradation}s. */
public final class DegradationFaults {
    private static final Duration SLOW_SYNC_DELAY = Duration.ofMillis(600);

    /** At 100 operations per second, a sync waits behind about 20 of the engine's. */
    private static final Duration LOW_IOPS_SYNC_DELAY = Duration.ofMillis(200);

    private static final Duration NETWORK_DELAY = Duration.ofMillis(50);
    private static final Duration PAUSE_DURATION = Duration.ofMillis(400);
    private static final Duration TIME_BETWEEN_PAUSES = Duration.ofMillis(100);
    private static final Duration MAX_NOISE_DURATION = Duration.ofMillis(200);
    private static final Duration MAX_TIME_BETWEEN_NOISE = Duration.ofSeconds(2);
    private static final Duration NOISE_SYNC_DELAY = Duration.ofMillis(50);
    private static final Duration RECONNECT_DELAY = Duration.ofSeconds(5);

    private final SimulatedCluster cluster;
    private final Scheduler scheduler;

    public DegradationFaults(SimulatedCluster cluster) {
        this.cluster = cluster;
        this.scheduler = cluster.getScheduler();
    }

    /** Returns the degradations that no other fault covers. */
    List<Fault> listFaults() {
        return Stream.of(
                        Degradation.SLOW_SYNC,
                        Degradation.NETWORK_DELAY,
                        Degradation.INTERMITTENT_PAUSE,
                        Degradation.CUT_FROM_OTHER_SITE)
                .map(kind -> new Fault(kind.name().toLowerCase(Locale.ROOT), node -> injectFault(kind, node)))
                .toList();
    }

    /** Starts {@code kind} at {@code node} or its site, and returns the action that ends it. */
    public Runnable injectFault(Degradation kind, SimulatedNode node) {
        NodeId id = node.getId();
        return switch (kind) {
            case SLOW_SYNC -> delaySyncs(node, SLOW_SYNC_DELAY);
            case LOW_IOPS -> delaySyncs(node, LOW_IOPS_SYNC_DELAY);
            case NETWORK_DELAY -> delayFrames(node);
            case INTERMITTENT_PAUSE -> pauseIntermittently(node);
            case FULL_DISK -> fillDisk(node);
            case CUT_FROM_OTHER_SITE -> cutPaths(id, peer -> peer.site() != id.site());
            case SITE_SLOW_SYNC -> injectAtSite(id.site(), member -> delaySyncs(member, SLOW_SYNC_DELAY));
            case SITE_NETWORK_DELAY -> injectAtSite(id.site(), this::delayFrames);
            case SITE_INTERMITTENT_PAUSE -> injectAtSite(id.site(), this::pauseIntermittently);
            case SITE_NOISE -> injectAtSite(id.site(), this::addNoise);
            case CUT_FROM_ONE_PEER ->
                cutPaths(
                        id,
                        new NodeId(
                                id.site(), id.number() % cluster.getSettings().nodesPerSite() + 1)::equals);
            case CUT_LINK_WITH_SLOW_HEALING -> cutLink(node);
        };
    }

    private Runnable injectAtSite(Site site, Function<SimulatedNode, Runnable> injector) {
        List<Runnable> undoActions =
                cluster.getNodes(site).stream().map(injector).toList();
        return () -> undoActions.forEach(Runnable::run);
    }

    private static Runnable delaySyncs(SimulatedNode node, Duration delay) {
        return ProcessFaults.toggleProcess(
                node, (process, isActive) -> process.setSyncDelay(isActive ? delay : Duration.ZERO));
    }

    private Runnable delayFrames(SimulatedNode node) {
        return cluster.getNetwork().addRule((sender, _, delivery) -> {
            if (sender.equals(node.getId())) {
                scheduler.scheduleAfter(NETWORK_DELAY.toNanos(), delivery);
            }
            return sender.equals(node.getId());
        });
    }

    private static Runnable pauseProcess(SimulatedNode node) {
        return ProcessFaults.toggleProcess(node, NodeProcess::setPaused);
    }

    private Runnable pauseIntermittently(SimulatedNode node) {
        return new RepeatedFault(() -> pauseProcess(node), PAUSE_DURATION::toNanos, TIME_BETWEEN_PAUSES::toNanos)
                ::stopFault;
    }

    /** Short pauses and slow syncs at independent times, as on a shared machine. */
    private Runnable addNoise(SimulatedNode node) {
        return new RepeatedFault(
                        () -> scheduler.drawBoolean(0.5) ? pauseProcess(node) : delaySyncs(node, NOISE_SYNC_DELAY),
                        () -> scheduler.getRandom().nextLong(MAX_NOISE_DURATION.toNanos()),
                        () -> scheduler
                                .getRandom()
                                .nextLong(TIME_BETWEEN_PAUSES.toNanos(), MAX_TIME_BETWEEN_NOISE.toNanos()))::stopFault;
    }

    private static Runnable fillDisk(SimulatedNode node) {
        node.getVolume().limitFreeSpace(SimulatedVolume.RESERVE.reserveBytes() * 2 / 3);
        return node.getVolume()::removeLimit;
    }

    private Runnable cutPaths(NodeId node, Predicate<NodeId> isCutPeer) {
        return cluster.getNetwork()
                .addRule((sender, receiver, _) -> (sender.equals(node) && isCutPeer.test(receiver))
                        || (receiver.equals(node) && isCutPeer.test(sender)));
    }

    /** {@code lastNode} reconnects later than its peers, as after TCP's retransmission backoff. */
    private Runnable cutLink(SimulatedNode lastNode) {
        Runnable healLink = cluster.getNetwork().addRule((sender, receiver, _) -> sender.site() != receiver.site());
        return () -> {
            healLink.run();
            scheduler.scheduleAfter(RECONNECT_DELAY.toNanos(), injectFault(Degradation.CUT_FROM_OTHER_SITE, lastNode));
        };
    }

    /** Alternately injects and undoes a fault, starting at its construction. */
    private final class RepeatedFault {
        private final Supplier<Runnable> injector;
        private final LongSupplier durationNanos;
        private final LongSupplier intervalNanos;
        private @Nullable Runnable undoAction;
        private boolean isStopped;

        RepeatedFault(Supplier<Runnable> injector, LongSupplier durationNanos, LongSupplier intervalNanos) {
            this.injector = injector;
            this.durationNanos = durationNanos;
            this.intervalNanos = intervalNanos;
            toggleFault();
        }

        void stopFault() {
            isStopped = true;
            toggleFault();
        }

        private void toggleFault() {
            if (undoAction != null) {
                undoAction.run();
                undoAction = null;
                scheduler.scheduleAfter(intervalNanos.getAsLong(), this::toggleFault);
            } else if (!isStopped) {
                undoAction = injector.get();
                scheduler.scheduleAfter(durationNanos.getAsLong(), this::toggleFault);
            }
        }
    }
}
