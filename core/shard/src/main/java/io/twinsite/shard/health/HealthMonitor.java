package io.twinsite.shard.health;

import io.twinsite.model.NodeClock;
import io.twinsite.shard.peer.NodeId;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;

/**
 * Judges one node's health, and publishes the result in its {@link NodeHealth}.
 *
 * <p>One thread owns the monitor. It must not be a shard's: the busiest node would then look faulty, and its load would
 * move to peers that are nearly as busy.
 */
public final class HealthMonitor {
    public static final Duration CHECK_INTERVAL = Duration.ofMillis(100);
    private static final long CHECK_INTERVAL_NANOS = CHECK_INTERVAL.toNanos();

    /** One long pause is not evidence that a condition has lasted. */
    private static final long MAX_COUNTED_INTERVAL_NANOS = 5 * CHECK_INTERVAL_NANOS;

    private final NodeId self;
    private final NodeHealth health;
    private final NodeClock clock;
    private final PeerProber prober;
    private final MovingMedian syncLatency = new MovingMedian();
    private final MovingMedian timerDelay = new MovingMedian();
    private final MovingMedian roundTrip = new MovingMedian();
    private final Map<HealthReason, Hysteresis> filters = new EnumMap<>(HealthReason.class);
    private final Map<HealthReason, HealthStatus.Finding> findings = new EnumMap<>(HealthReason.class);
    private long lastCheckNanos;
    private boolean hasChecked;

    public HealthMonitor(NodeId self, NodeHealth health, NodeClock clock, BiConsumer<NodeId, byte[]> transport) {
        this.self = self;
        this.health = health;
        this.clock = clock;
        this.prober = new PeerProber(self, clock, transport);
        for (HealthReason reason : HealthReason.values()) {
            filters.put(reason, Hysteresis.forReason(reason));
        }
    }

    /** Sets the nodes of both sites. */
    public void setMembers(List<NodeId> members) {
        prober.setMembers(members);
    }

    /** Handles a {@link io.twinsite.shard.peer.FrameKind#HEALTH_PROBE} frame. */
    public void receiveFrame(NodeId sender, byte[] buffer, int length) {
        HealthProbe probe = HealthProbe.decode(buffer, length);
        if (probe.isReply()) {
            prober.receiveReply(sender, probe);
        } else {
            prober.answerProbe(sender, probe, health.status.latencies());
        }
    }

    /** Call it {@link #CHECK_INTERVAL} after the previous call. */
    public void checkHealth() {
        long nowNanos = clock.getMonotonicNanos();
        long elapsedNanos = hasChecked ? nowNanos - lastCheckNanos : 0;
        lastCheckNanos = nowNanos;
        hasChecked = true;
        Latencies latencies = measureLatencies(nowNanos, elapsedNanos);
        prober.sendProbes(latencies);
        var rules = new HealthRules(
                self, latencies, prober.listUnreachableNodes(), prober.listRecentReplies(), prober.listConfirmations());
        filters.forEach((reason, filter) -> {
            Optional<String> description = evaluateRule(rules, reason, filter.isActive());
            filter.recordObservation(description.isPresent(), Math.min(elapsedNanos, MAX_COUNTED_INTERVAL_NANOS));
            if (filter.isActive()) {
                description.ifPresent(text -> findings.put(reason, new HealthStatus.Finding(reason, text)));
            } else {
                findings.remove(reason);
            }
        });
        health.status = new HealthStatus(
                List.copyOf(findings.values()),
                latencies,
                TimeUnit.NANOSECONDS.toMillis(health.getSyncMeter().getAgeNanos(nowNanos)),
                rules.unreachableNodes());
    }

    private Latencies measureLatencies(long nowNanos, long elapsedNanos) {
        syncLatency.addSample(health.getSyncMeter().takeSampleNanos(nowNanos));
        prober.takeRoundTripNanos().ifPresent(roundTrip::addSample);
        // A pause counts once for each check that it prevented.
        long delayNanos = Math.max(0, elapsedNanos - CHECK_INTERVAL_NANOS);
        for (int count = Math.clamp(elapsedNanos / CHECK_INTERVAL_NANOS, 1, MovingMedian.SAMPLE_COUNT);
                count > 0;
                count--) {
            timerDelay.addSample(delayNanos);
        }
        return new Latencies(syncLatency.computeMedian(), timerDelay.computeMedian(), roundTrip.computeMedian());
    }

    private Optional<String> evaluateRule(HealthRules rules, HealthReason reason, boolean isActive) {
        return switch (reason) {
            case SLOW_DISK -> rules.findSlowDisk(isActive);
            case PROCESS_PAUSES -> rules.findPauses(isActive);
            case SLOW_NETWORK -> rules.findSlowNetwork(isActive);
            case CUT_FROM_PEERS -> rules.findCutFromPeers();
            case CUT_FROM_OTHER_SITE -> rules.findCutFromOtherSite();
            case DISK_FULL -> health.isDiskFull ? Optional.of("its disk is full") : Optional.empty();
            case CLOCK_SKEW ->
                health.isClockSkewed ? Optional.of("its clock differs from its site's") : Optional.empty();
        };
    }
}
