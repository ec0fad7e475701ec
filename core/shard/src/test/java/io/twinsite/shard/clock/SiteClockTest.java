package io.twinsite.shard.clock;

import static io.twinsite.model.Site.EAST;
import static io.twinsite.model.Site.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.NodeClock;
import io.twinsite.shard.peer.NodeId;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class SiteClockTest implements NodeClock {
    private static final long START_WALL_NANOS = Duration.ofDays(20_000).toNanos();
    private static final Duration STEP = Duration.ofSeconds(90);
    private static final Duration YEAR = Duration.ofDays(365);
    private static final Duration TICK_INTERVAL = Duration.ofMillis(100);
    private static final List<NodeId> MEMBERS = Stream.of(EAST, WEST)
            .flatMap(site -> Stream.of(1, 2, 3).map(number -> new NodeId(site, number)))
            .toList();

    private long monotonicNanos;
    private Duration ownOffset = Duration.ZERO;
    private final SiteClock siteClock = new SiteClock(MEMBERS.getFirst(), this, Duration.ofSeconds(5));

    @Override
    public long getWallNanos() {
        return getTrueNanos() + ownOffset.toNanos();
    }

    @Override
    public long getMonotonicNanos() {
        return monotonicNanos;
    }

    @BeforeEach
    void setMembers() {
        siteClock.setMembers(MEMBERS);
    }

    @Test
    void reportsLocalStepWithoutAnotherMessage() {
        runWithOffsets(Duration.ZERO, Duration.ZERO);

        ownOffset = STEP.negated();

        assertThat(siteClock.getSkewMillis()).isEqualTo(-STEP.toMillis());
    }

    @Test
    void ignoresSkewedPeersThatAreNoMajority() {
        recordOffset(new NodeId(EAST, 2), STEP);
        assertThat(siteClock.getSkewMillis()).isZero();

        recordOffset(new NodeId(EAST, 3), Duration.ZERO);
        assertThat(siteClock.getSkewMillis()).isZero();
    }

    @Test
    void followsChangeWithinBound() {
        runWithOffsets(Duration.ZERO, Duration.ZERO);

        ownOffset = Duration.ofSeconds(3);

        assertThat(getRunningOffset()).isEqualTo(ownOffset);
    }

    @Test
    void followsCorrectionToOtherSideOfSiteTime() {
        runWithOffsets(Duration.ZERO, Duration.ZERO);
        ownOffset = Duration.ofMillis(4800);
        assertThat(getRunningOffset()).isEqualTo(ownOffset);

        ownOffset = Duration.ofMillis(-300);
        monotonicNanos += TICK_INTERVAL.toNanos();
        siteClock.tick();

        assertThat(getRunningOffset()).isEqualTo(ownOffset);
    }

    @Test
    void followsLargeForwardStepOnlyOnceBothSitesAgree() {
        runWithOffsets(Duration.ZERO, Duration.ZERO);

        runWithOffsets(YEAR, Duration.ZERO);
        assertThat(getRunningOffset()).isZero();
        assertThat(siteClock.getStatus()).isEqualTo(new ClockStatus(YEAR.toMillis(), false));
        assertThat(siteClock.getPurgeNanos()).isZero();

        runWithOffsets(YEAR, YEAR);
        assertThat(getRunningOffset()).isEqualTo(YEAR);
        assertThat(siteClock.isConfirmed()).isTrue();
    }

    @Test
    void followsCorrectionAfterStartingAhead() {
        siteClock.recordRunningTime(2, getTrueNanos() + STEP.toNanos());
        assertThat(getRunningOffset()).isEqualTo(STEP);

        runWithOffsets(Duration.ZERO, Duration.ZERO);

        assertThat(getRunningOffset()).isZero();
    }

    @Test
    void purgesByEarlierSiteAfterOperatorAcceptsStep() {
        runWithOffsets(Duration.ZERO, Duration.ZERO);
        runWithOffsets(YEAR, Duration.ZERO);

        assertThat(siteClock.acceptSiteTime()).hasValue(YEAR.toNanos());

        assertThat(getRunningOffset()).isEqualTo(YEAR);
        assertThat(siteClock.isConfirmed()).isFalse();
        assertThat(siteClock.getPurgeNanos()).isEqualTo(getTrueNanos());
    }

    @Test
    void acceptsNothingWithoutMajority() {
        assertThat(siteClock.acceptSiteTime()).isEmpty();
        assertThat(siteClock.getStatus()).isEqualTo(new ClockStatus(null, false));
    }

    /** Runs for 15 s, in which every clock of each site is wrong by that site's offset. */
    private void runWithOffsets(Duration eastOffset, Duration westOffset) {
        ownOffset = eastOffset;
        for (long count = Duration.ofSeconds(15).dividedBy(TICK_INTERVAL); count > 0; count--) {
            monotonicNanos += TICK_INTERVAL.toNanos();
            MEMBERS.forEach(node -> recordOffset(node, node.site() == EAST ? eastOffset : westOffset));
            siteClock.tick();
        }
    }

    private void recordOffset(NodeId node, Duration offset) {
        siteClock.recordWallClock(node, offset.plusNanos(getTrueNanos()).toMillis());
    }

    private Duration getRunningOffset() {
        return Duration.ofNanos(siteClock.getNanos() - getTrueNanos());
    }

    private long getTrueNanos() {
        return START_WALL_NANOS + monotonicNanos;
    }
}
