package io.twinsite.storage.disk;

import io.twinsite.storage.EngineClock;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/**
 * Shares the disk's time among a node's background work, so that the log's commits mostly find the disk idle. Work runs
 * in short steps on its own thread, and pauses after each. A step delays the later ones of its own and of all lower
 * classes. The scheduler counts time and not bytes, and so needs no setting for the disk's speed. It holds no lock
 * during a step or a pause. Thread-safe. See journal/disk-scheduler.md.
 */
@SuppressWarnings("EnumOrdinal")
public final class DiskScheduler {
    /** The share of the time of one job that is not urgent. */
    private static final double MIN_JOB_SHARE = 1.0 / 9;

    /** A class pauses while it and the higher ones have taken more than this share of the time. */
    private static final double TOTAL_SHARE = 1.0 / 3;

    /** A longer step has mostly waited for others, and must not stop all background work for a multiple of that. */
    private static final long MAX_CHARGED_STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(3);

    /** Bounds a pause, so that urgent work starves no class. */
    private static final long MAX_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** A smaller step measures the latency of a sync, not the disk's speed. */
    private static final int MIN_MEASURED_STEP_BYTES = 128 << 10;

    /** A larger step may exceed the charged time on any disk. */
    private static final int MAX_MEASURED_STEP_BYTES = 512 << 10;

    private static final double SPEED_SAMPLE_WEIGHT = 1.0 / 32;
    private static final double INITIAL_NANOS_PER_BYTE = 4;

    private final EngineClock clock;
    private final long[] nextStepNanos = new long[DiskClass.values().length];
    private final Map<DiskClass, Usage> usageByClass = new EnumMap<>(DiskClass.class);
    private double nanosPerByte = INITIAL_NANOS_PER_BYTE;

    /** A class's totals since the start. The steps of several threads can overlap. */
    public record Usage(long byteCount, long busyNanos, long pausedNanos) {}

    public DiskScheduler(EngineClock clock) {
        this.clock = clock;
        Arrays.fill(nextStepNanos, clock.getNanos());
        for (DiskClass diskClass : DiskClass.values()) {
            usageByClass.put(diskClass, new Usage(0, 0, 0));
        }
    }

    public EngineClock getClock() {
        return clock;
    }

    /**
     * Charges the I/O since {@code startNanos}, and waits until the job's next step may start. Unless the job is urgent,
     * the caller must hold no lock.
     */
    public void finishStep(DiskWork work, long startNanos, long byteCount) {
        long nowNanos = clock.getNanos();
        double urgency = work.urgency().getAsDouble();
        long pauseNanos = chargeStep(work.diskClass(), urgency, nowNanos, nowNanos - startNanos, byteCount);
        if (urgency < 1) {
            clock.pause(pauseNanos);
        }
    }

    /** Charges {@code byteCount} that a library's threads have written, at the measured speed. */
    public synchronized void chargeBytes(DiskClass diskClass, long byteCount) {
        long busyNanos = (long) (byteCount * nanosPerByte);
        delayClasses(diskClass, clock.getNanos(), busyNanos);
        addUsage(diskClass, byteCount, busyNanos, 0);
    }

    /** Returns the rate at which a library's threads may write while they are not urgent. */
    public synchronized long getPacedBytesPerSecond() {
        return (long) (TOTAL_SHARE * TimeUnit.SECONDS.toNanos(1) / nanosPerByte);
    }

    public synchronized Usage getUsage(DiskClass diskClass) {
        return Objects.requireNonNull(usageByClass.get(diskClass));
    }

    public synchronized Map<DiskClass, Usage> getUsage() {
        return new EnumMap<>(usageByClass);
    }

    /** Returns the pause that follows the step. */
    private synchronized long chargeStep(
            DiskClass diskClass, double urgency, long nowNanos, long stepNanos, long byteCount) {
        long chargedNanos = Math.min(stepNanos, MAX_CHARGED_STEP_NANOS);
        if (diskClass == DiskClass.FLUSH
                && byteCount >= MIN_MEASURED_STEP_BYTES
                && byteCount <= MAX_MEASURED_STEP_BYTES) {
            nanosPerByte +=
                    SPEED_SAMPLE_WEIGHT * ((double) Math.max(1, chargedNanos) / (double) byteCount - nanosPerByte);
        }
        delayClasses(diskClass, nowNanos, chargedNanos);
        double share = Math.clamp(urgency, MIN_JOB_SHARE, 1);
        double jobPauseNanos = chargedNanos * (1 / share - 1);
        // A job that needs more than the total share yields to no other, because it would never get that share.
        long pauseNanos = (long)
                (share > TOTAL_SHARE
                        ? jobPauseNanos
                        : Math.max(jobPauseNanos, (double) (nextStepNanos[diskClass.ordinal()] - nowNanos)));
        addUsage(diskClass, byteCount, stepNanos, pauseNanos);
        return pauseNanos;
    }

    private void delayClasses(DiskClass firstClass, long nowNanos, long busyNanos) {
        for (int index = firstClass.ordinal(); index < nextStepNanos.length; index++) {
            long delayNanos = Math.max(0, nextStepNanos[index] - nowNanos) + (long) (busyNanos / TOTAL_SHARE);
            nextStepNanos[index] = nowNanos + Math.min(delayNanos, MAX_PAUSE_NANOS);
        }
    }

    private void addUsage(DiskClass diskClass, long byteCount, long busyNanos, long pausedNanos) {
        usageByClass.computeIfPresent(
                diskClass,
                (_, usage) -> new Usage(
                        usage.byteCount() + byteCount,
                        usage.busyNanos() + busyNanos,
                        usage.pausedNanos() + pausedNanos));
    }
}
