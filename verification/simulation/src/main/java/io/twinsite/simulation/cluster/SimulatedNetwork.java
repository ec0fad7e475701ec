package io.twinsite.simulation.cluster;

import io.twinsite.shard.peer.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Carries frames with a delay. They stay in order between two nodes, unless a fault's rule says otherwise. */
public final class SimulatedNetwork {
    private static final long CROSS_SITE_DELAY_NANOS = Duration.ofMillis(40).toNanos();
    private static final long MAX_JITTER_NANOS = Duration.ofMillis(1).toNanos();

    private final Scheduler scheduler;
    private final List<Rule> rules = new ArrayList<>();
    private final long[][] lastArrivalNanos;
    private long lastFaultNanos;
    private long crossSiteNanosPerByte;

    /** A network fault. */
    @FunctionalInterface
    public interface Rule {
        /** Returns whether the rule takes over the frame; it may then schedule {@code delivery} any number of times. */
        boolean interceptFrame(NodeId sender, NodeId receiver, Runnable delivery);
    }

    SimulatedNetwork(Scheduler scheduler, int nodeCount) {
        this.scheduler = scheduler;
        this.lastArrivalNanos = new long[nodeCount][nodeCount];
    }

    /** Adds {@code rule} and returns the action that removes it. */
    public Runnable addRule(Rule rule) {
        rules.add(rule);
        return () -> rules.remove(rule);
    }

    /** Returns the last time at which a rule took over a frame, or released one. */
    public long getLastFaultNanos() {
        return lastFaultNanos;
    }

    /** Limits the shards' frames between each pair of nodes of different sites. By default, their size takes no time. */
    public void setCrossSiteBandwidth(long bytesPerSecond) {
        crossSiteNanosPerByte = Duration.ofSeconds(1).toNanos() / bytesPerSecond;
    }

    /** Delays the next frame, and those behind it, by the transmission time of {@code frameBytes}. */
    void addTransmissionDelay(SimulatedNode sender, SimulatedNode receiver, int frameBytes) {
        if (crossSiteNanosPerByte > 0
                && sender.getId().site() != receiver.getId().site()) {
            long[] arrivals = lastArrivalNanos[sender.getIndex()];
            arrivals[receiver.getIndex()] =
                    Math.max(arrivals[receiver.getIndex()], scheduler.getNowNanos() + CROSS_SITE_DELAY_NANOS)
                            + frameBytes * crossSiteNanosPerByte;
        }
    }

    void sendFrame(SimulatedNode sender, SimulatedNode receiver, Runnable onArrival) {
        boolean isSameSite = sender.getId().site() == receiver.getId().site();
        long delayNanos = (isSameSite ? 0 : CROSS_SITE_DELAY_NANOS)
                + scheduler.getRandom().nextLong(MAX_JITTER_NANOS);
        Runnable delivery = () -> {
            long[] arrivals = lastArrivalNanos[sender.getIndex()];
            arrivals[receiver.getIndex()] =
                    Math.max(arrivals[receiver.getIndex()], scheduler.getNowNanos() + delayNanos);
            scheduler.scheduleAfter(arrivals[receiver.getIndex()] - scheduler.getNowNanos(), onArrival);
        };
        Runnable lateDelivery = () -> {
            lastFaultNanos = scheduler.getNowNanos();
            delivery.run();
        };
        for (var rule : rules) {
            if (rule.interceptFrame(sender.getId(), receiver.getId(), lateDelivery)) {
                lastFaultNanos = scheduler.getNowNanos();
                return;
            }
        }
        delivery.run();
    }
}
