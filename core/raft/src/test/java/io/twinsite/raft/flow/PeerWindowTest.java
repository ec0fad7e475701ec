package io.twinsite.raft.flow;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PeerWindowTest {
    private static final int CAPACITY_BYTES = 2 << 20;

    private final PeerWindow window = new PeerWindow(CAPACITY_BYTES);

    @Test
    void keepsCapacityAfterTimeoutWithFewBytesInFlight() {
        timeOutWithBytes(1000);

        assertThat(window.getFreeBytes()).isEqualTo(CAPACITY_BYTES);
    }

    @Test
    void shrinksToLimitAfterTimeoutsWithFullWindowAndGrowsBack() {
        timeOutWithBytes(CAPACITY_BYTES);
        assertThat(window.getFreeBytes()).isEqualTo(CAPACITY_BYTES / 4);

        for (int timeoutCount = 0; timeoutCount < 10; timeoutCount++) {
            timeOutWithBytes(CAPACITY_BYTES);
        }
        assertThat(window.getFreeBytes()).isEqualTo(32 << 10);

        for (int tickCount = 0; tickCount < 5000; tickCount++) {
            window.growCapacity();
        }
        assertThat(window.getFreeBytes()).isEqualTo(CAPACITY_BYTES);
    }

    private void timeOutWithBytes(int inflightBytes) {
        window.acquire(inflightBytes);
        window.shrinkIfMostlyUsed();
        window.release(inflightBytes);
    }
}
