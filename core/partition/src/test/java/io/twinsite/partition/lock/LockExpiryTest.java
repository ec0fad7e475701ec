package io.twinsite.partition.lock;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Key;
import io.twinsite.model.Site;
import io.twinsite.partition.testing.TestSite;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each test starts with a lock that has 20 s left. */
class LockExpiryTest {
    private static final Key KEY = Key.of("pallet-7");

    private final TestSite east = new TestSite(Site.EAST);

    @BeforeEach
    void lockDocument() {
        east.putDocument(KEY, "initial");
        east.lockDocument(KEY);
        east.runFor(Duration.ofSeconds(10));
    }

    @ParameterizedTest
    @ValueSource(ints = {-600, 0, 600})
    void countsDowntimeOfProcessWhateverWallClockDoes(int stepSeconds) {
        east.advanceClocks(Duration.ofSeconds(15));
        east.stepWallClocks(Duration.ofSeconds(stepSeconds));

        east.restartProcesses();

        assertThat(getRemainingMillis()).isEqualTo(5_000);
    }

    @ParameterizedTest
    @ValueSource(ints = {-600, 0, 600})
    void countsStartupButNotDowntimeAfterReboot(int stepSeconds) {
        east.advanceClocks(Duration.ofSeconds(3));
        east.stepWallClocks(Duration.ofSeconds(stepSeconds));

        east.rebootReplicas(Duration.ofSeconds(12));

        assertThat(getRemainingMillis()).isEqualTo(8_000);
    }

    @Test
    void countsStartupAlthoughLastReadingWasFetchedFromAnotherReplica() {
        east.rebootReplicas(Duration.ofSeconds(12), 1);

        // The recovered reading is 1 s older than the fetched one, and 10% of that interval is allowed for drift.
        assertThat(getRemainingMillis()).isEqualTo(9_100);
    }

    @Test
    void countsStartupAfterImmediateHandoverToRebuiltReplica() {
        east.rebootReplicas(Duration.ofSeconds(12));
        east.runUntilIdle();
        east.rebuildFollower();

        east.failOver(0);

        assertThat(getRemainingMillis()).isEqualTo(8_000);
    }

    @Test
    void doesNotChargeUptimeToLockGrantedAfterReboot() {
        east.rebootReplicas(Duration.ofSeconds(60));
        east.lockDocument(KEY);

        east.failOver(0);

        assertThat(getRemainingMillis()).isEqualTo(30_000);
    }

    @Test
    void countsElectionThatDelaysLastReading() {
        east.advanceClocks(Duration.ofSeconds(1));
        east.getContext().tick();
        east.getContext().flush();
        east.advanceClocks(Duration.ofSeconds(12));

        east.failOver(1);

        assertThat(getRemainingMillis()).isBetween(7_000L, 7_100L);
    }

    @Test
    void logsReadingsDuringLeadershipsShorterThanTheInterval() {
        for (int count = 0; count < 20; count++) {
            east.failOver(0);
            east.runFor(Duration.ofMillis(500));
        }
        long remainingMillis = getRemainingMillis();

        east.rebuildFollower();
        east.failOver(0);

        assertThat(getRemainingMillis()).isBetween(remainingMillis, remainingMillis + 1_100);
    }

    private long getRemainingMillis() {
        return east.getQueries().getLockStatus(KEY).remainingMillis();
    }
}
