package io.twinsite.node.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.NodeClock;
import org.junit.jupiter.api.Test;

final class ClockMonitorTest implements NodeClock {
    private final ClockMonitor monitor = new ClockMonitor(this);
    private long wallMillis = 1_000_000;

    @Override
    public long getWallNanos() {
        return wallMillis * 1_000_000;
    }

    @Override
    public long getMonotonicNanos() {
        return 0;
    }

    @Test
    void reportsLocalStepWithoutAnotherMessage() {
        monitor.recordPeerClock(2, wallMillis);
        monitor.recordPeerClock(3, wallMillis);

        wallMillis -= 90_000;

        assertThat(monitor.getSkewMillis()).isEqualTo(-90_000);
    }

    @Test
    void ignoresSkewedPeersThatAreNoMajority() {
        monitor.recordPeerClock(2, wallMillis + 90_000);
        assertThat(monitor.getSkewMillis()).isZero();

        monitor.recordPeerClock(3, wallMillis);
        assertThat(monitor.getSkewMillis()).isZero();
    }
}
