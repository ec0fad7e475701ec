package io.twinsite.shard.health;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinsite.model.MalformedDataException;
import io.twinsite.model.NodeClock;
import io.twinsite.model.Site;
import io.twinsite.shard.peer.NodeId;
import io.twinsite.storage.memory.EventLoop;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Two sites of 48 monitors, where each probe round reaches only a few nodes. */
class HealthMonitorTest implements NodeClock {
    private static final int NODES_PER_SITE = 48;
    private static final NodeId EAST_2 = new NodeId(Site.EAST, 2);

    private final EventLoop eventLoop = new EventLoop(1);
    private final Map<NodeId, HealthMonitor> monitors = new TreeMap<>();
    private final Set<String> observedFindings = new TreeSet<>();
    private BiPredicate<NodeId, NodeId> isCut = (_, _) -> false;
    private long frameCount;

    @BeforeEach
    void startMonitors() {
        for (Site site : Site.values()) {
            IntStream.rangeClosed(1, NODES_PER_SITE).forEach(number -> startMonitor(new NodeId(site, number)));
        }
        monitors.values().forEach(monitor -> monitor.setMembers(List.copyOf(monitors.keySet())));
        eventLoop.runFor(Duration.ofSeconds(20));
    }

    @Test
    void sendsEightyFramesPerNodeAndSecond() {
        frameCount = 0;

        eventLoop.runFor(Duration.ofSeconds(1));

        assertThat(frameCount).isEqualTo(80L * monitors.size());
    }

    @Test
    void blamesOnlyNodeThatIsCutFromOtherSite() {
        isCut = (node, peer) -> node.equals(EAST_2) && peer.site() == Site.WEST;

        eventLoop.runFor(Duration.ofSeconds(3));
        assertThat(observedFindings).containsExactly("east-2 cut_from_other_site");
        eventLoop.runFor(Duration.ofSeconds(10));
        assertThat(observedFindings).hasSize(1);
    }

    @Test
    void blamesOnlyNodeThatIsCutFromSeveralPeers() {
        isCut = (node, peer) -> node.equals(EAST_2) && peer.site() == Site.EAST && peer.number() > 40;

        eventLoop.runFor(Duration.ofSeconds(10));

        assertThat(observedFindings).containsExactly("east-2 cut_from_peers");
    }

    @Test
    void blamesNoNodeForIsolatedRack() {
        isCut = (node, _) -> node.site() == Site.WEST && node.number() <= 16;

        eventLoop.runFor(Duration.ofSeconds(10));

        assertThat(observedFindings).isEmpty();
    }

    @Test
    void blamesNoNodeWhileLinkIsCutOrHeals() {
        isCut = (node, peer) -> node.site() != peer.site();
        eventLoop.runFor(Duration.ofSeconds(10));

        isCut = (_, _) -> false;
        eventLoop.runFor(Duration.ofSeconds(20));

        assertThat(observedFindings).isEmpty();
    }

    @Test
    void blamesNoNodeForLinkCutThatOnlySomeProbesNotice() {
        isCut = (node, peer) -> node.site() != peer.site();
        eventLoop.runFor(Duration.ofMillis(1_500));

        isCut = (_, _) -> false;
        eventLoop.runFor(Duration.ofSeconds(5));

        assertThat(observedFindings).isEmpty();
    }

    @Test
    void refusesTruncatedProbeAndUnknownFormat() {
        byte[] frame = new HealthProbe(false, 1, Latencies.ZERO, List.of(EAST_2)).encode();

        for (int length = 0; length < frame.length; length++) {
            int truncatedLength = length;
            assertThatThrownBy(() -> HealthProbe.decode(frame, truncatedLength))
                    .isInstanceOf(MalformedDataException.class);
        }
        frame[0] = 2;
        assertThatThrownBy(() -> HealthProbe.decode(frame, frame.length)).hasMessageContaining("version=2");
    }

    @Override
    public long getWallNanos() {
        return eventLoop.getNowNanos();
    }

    @Override
    public long getMonotonicNanos() {
        return eventLoop.getNowNanos();
    }

    private void startMonitor(NodeId node) {
        var health = new NodeHealth();
        monitors.put(node, new HealthMonitor(node, health, this, (target, frame) -> sendFrame(node, target, frame)));
        eventLoop.scheduleWithin(HealthMonitor.CHECK_INTERVAL, () -> checkRepeatedly(node, health));
    }

    private void checkRepeatedly(NodeId node, NodeHealth health) {
        monitors.get(node).checkHealth();
        health.getStatus()
                .findings()
                .forEach(finding ->
                        observedFindings.add(node + " " + finding.reason().getLabel()));
        eventLoop.scheduleAfter(HealthMonitor.CHECK_INTERVAL.toNanos(), () -> checkRepeatedly(node, health));
    }

    private void sendFrame(NodeId sender, NodeId target, byte[] frame) {
        frameCount++;
        if (!isCut.test(sender, target) && !isCut.test(target, sender)) {
            long delayNanos = TimeUnit.MILLISECONDS.toNanos(sender.site() == target.site() ? 1 : 40);
            eventLoop.scheduleAfter(delayNanos, () -> monitors.get(target).receiveFrame(sender, frame, frame.length));
        }
    }
}
