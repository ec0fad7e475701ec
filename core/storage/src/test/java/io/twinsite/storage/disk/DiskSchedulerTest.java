package io.twinsite.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.twinsite.storage.EngineClock;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DiskSchedulerTest implements EngineClock {
    private static final long STEP_NANOS = 1_000_000;
    private static final int STEP_BYTES = 256 << 10;
    private static final int STEP_COUNT = 2_000;
    private static final DiskWork FLUSH = DiskWork.of(DiskClass.FLUSH, 0);
    private static final DiskWork SCRUB = DiskWork.of(DiskClass.SCRUB, 0);

    private final DiskScheduler scheduler = new DiskScheduler(this);
    private long nowNanos;
    private long lastPauseNanos;

    private record Step(DiskWork work, long endNanos) {}

    @ParameterizedTest
    @CsvSource({"1, 0.11", "2, 0.22", "4, 0.33", "16, 0.33"})
    void boundsDiskTimeOfAnyNumberOfThreads(int threadCount, double expectedBusyFraction) {
        runThreads(Collections.nCopies(threadCount, FLUSH));

        assertThat(getBusyFraction(DiskClass.FLUSH)).isCloseTo(expectedBusyFraction, within(0.01));
    }

    @ParameterizedTest
    @CsvSource({"0.15, 0.15", "0.5, 0.5", "0.9, 0.9", "1, 1", "7, 1"})
    void givesJobMoreTimeAsItsUrgencyRises(double urgency, double expectedBusyFraction) {
        runThreads(List.of(DiskWork.of(DiskClass.CLEANING, urgency)));

        assertThat(getBusyFraction(DiskClass.CLEANING)).isCloseTo(expectedBusyFraction, within(0.01));
    }

    @Test
    void delaysNoClassForLowerOnes() {
        runThreads(Stream.concat(Stream.of(FLUSH, FLUSH), Collections.nCopies(4, SCRUB).stream())
                .toList());

        assertThat(getBusyFraction(DiskClass.FLUSH)).isCloseTo(0.22, within(0.01));
        assertThat(getBusyFraction(DiskClass.SCRUB)).isCloseTo(0.11, within(0.02));
    }

    @Test
    void slowsButDoesNotStarveLowerClassBesideUrgentWork() {
        runThreads(List.of(DiskWork.ofUrgent(DiskClass.SNAPSHOT), SCRUB));

        assertThat(getBusyFraction(DiskClass.SNAPSHOT)).isGreaterThan(0.99);
        assertThat(getBusyFraction(DiskClass.SCRUB)).isBetween(0.015, 0.03);
    }

    @Test
    void boundsPauseAfterStalledStep() {
        nowNanos = 1_000 * STEP_NANOS;

        scheduler.finishStep(FLUSH, 0, STEP_BYTES);

        assertThat(lastPauseNanos).isLessThan(29 * STEP_NANOS);
    }

    @Test
    void chargesLibrarysBytesAtSpeedOfFlushes() {
        runThreads(List.of(FLUSH));
        assertThat(scheduler.getPacedBytesPerSecond()).isCloseTo(1_000L * STEP_BYTES / 3, within(1_000_000L));

        scheduler.chargeBytes(DiskClass.KEY_VALUE, 10 * STEP_BYTES);
        scheduler.finishStep(SCRUB, nowNanos, 0);

        assertThat(lastPauseNanos).isBetween(30 * STEP_NANOS, 34 * STEP_NANOS);
    }

    @Test
    void describesOnlyTheWorkShortlyBeforeSlowCommit() {
        var detector = new SlowCommitDetector(scheduler);
        scheduler.chargeBytes(DiskClass.CLEANING, 5 << 10);
        for (; nowNanos < 3_000 * STEP_NANOS; nowNanos += 100 * STEP_NANOS) {
            assertThat(detector.recordCommit(nowNanos, nowNanos + STEP_NANOS)).isNull();
        }
        scheduler.chargeBytes(DiskClass.DELETION, 7 << 10);

        assertThat(detector.recordCommit(nowNanos, nowNanos + 600 * STEP_NANOS))
                .contains("duration_ms=600", "cleaning=0", "deletion=7");
    }

    @Override
    public long getNanos() {
        return nowNanos;
    }

    @Override
    public void pause(long durationNanos) {
        lastPauseNanos = durationNanos;
    }

    private void runThreads(List<DiskWork> threads) {
        var steps = new PriorityQueue<>(Comparator.comparingLong(Step::endNanos));
        threads.forEach(work -> steps.add(new Step(work, STEP_NANOS)));
        for (int count = 0; count < STEP_COUNT; count++) {
            Step step = steps.remove();
            nowNanos = step.endNanos();
            lastPauseNanos = 0;
            scheduler.finishStep(step.work(), nowNanos - STEP_NANOS, STEP_BYTES);
            steps.add(new Step(step.work(), nowNanos + lastPauseNanos + STEP_NANOS));
        }
    }

    private double getBusyFraction(DiskClass diskClass) {
        return (double) scheduler.getUsage().get(diskClass).busyNanos() / nowNanos;
    }
}
