package io.twinsite.partition.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Limits;
import io.twinsite.model.Site;
import io.twinsite.partition.testing.TestSite;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A follower of the shard waits for room in the engine at all times, as it does beside a slow disk. */
class FollowerPriorityTest {
    private static final Duration STEP = Duration.ofMillis(10);

    /** The engine has no room for a message that follows this many uncommitted bytes. */
    private static final long EXCESS_PENDING_BYTES = 80 << 20;

    private final TestSite east = new TestSite(Site.EAST);

    @Test
    void admitsMessagesForOneTurnAfterEachWaitOfThreeSeconds() {
        for (int turnIndex = 0; turnIndex < 3; turnIndex++) {
            assertThat(measureAdmissionTime(Duration.ofMillis(2900), 0)).isZero();
            assertThat(measureAdmissionTime(Duration.ofMillis(360), 0)).isEqualTo(Duration.ofMillis(250));
        }
    }

    @Test
    void admitsWaitingMessageAsSoonAsSlowFlushMakesRoom() {
        assertThat(measureAdmissionTime(Duration.ofSeconds(5), EXCESS_PENDING_BYTES))
                .isZero();

        assertThat(measureAdmissionTime(STEP, 0)).isEqualTo(STEP);
    }

    /** Returns for how much of {@code duration} the partition admits a message of the maximum size. */
    private Duration measureAdmissionTime(Duration duration, long pendingBytes) {
        int admissionCount = 0;
        for (int index = 0; index < duration.dividedBy(STEP); index++) {
            east.advanceClocks(STEP);
            east.getContext().getFollowerPriority().recordFollowerYield();
            admissionCount += east.getPartition().hasStorageRoomFor(pendingBytes, Limits.MAX_BODY_BYTES) ? 1 : 0;
        }
        return STEP.multipliedBy(admissionCount);
    }
}
