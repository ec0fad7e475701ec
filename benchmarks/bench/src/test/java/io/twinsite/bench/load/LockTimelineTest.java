package io.twinsite.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LockTimelineTest {
    private final LockTimeline timeline = new LockTimeline();

    @Test
    void relockingDoesNotMoveDueTime() {
        timeline.addLock(0, 30);
        timeline.confirmRelease(20);
        timeline.addLock(21, 51);

        assertThat(timeline.findDueTime(19)).isEqualTo(20);
        assertThat(timeline.findDueTime(22)).isEqualTo(51);
    }

    @Test
    void writeIsDueOnArrivalWithoutLock() {
        timeline.addLock(0, 30);
        timeline.confirmRelease(35);

        assertThat(timeline.findDueTime(32)).isEqualTo(32);
    }
}
