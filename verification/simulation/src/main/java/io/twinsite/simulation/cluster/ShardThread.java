package io.twinsite.simulation.cluster;

import io.twinsite.model.NodeClock;
import io.twinsite.scheduler.ShardScheduler;
import io.twinsite.scheduler.WorkClass;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The CPU time of one shard. Each step and each scheduled item advances the shard's monotonic clock, and later steps wait
 * until the simulated time has reached it.
 */
final class ShardThread implements NodeClock {
    private static final long NANOS_PER_STEP = 1_500;
    private static final long NANOS_PER_FRAME_BYTE = 30;
    private static final WorkClass[] WORK_CLASSES = WorkClass.values();

    private final Scheduler scheduler;
    private final NodeClock processClock;
    private final Executor process;
    private final IntSupplier slowdownFactor;
    private final long minPauseNanos;
    private final ArrayDeque<Step> waitingSteps = new ArrayDeque<>();
    private @Nullable ShardScheduler shardScheduler;
    private long busyUntilNanos;
    private long chargedItemNanos;
    private long turnNanos;
    private long waitingPeerBytes;
    private long pauseEndNanos = Long.MIN_VALUE;
    private boolean isBusy;

    /** The time of the steps with new work that have run since the other steps last went first. */
    private long newWorkNanos;

    /** A step has new work if it comes from a client or from the other site. */
    private record Step(Runnable action, boolean hasNewWork) {}

    /**
     * Work costs {@code slowdownFactor} times what it does on a server; 0 makes it free. Waiting frames from this site whose
     * bytes alone take {@code minPauseNanos} count as a pause, because the turn's heartbeats follow them.
     */
    ShardThread(
            Scheduler scheduler,
            NodeClock processClock,
            Executor process,
            IntSupplier slowdownFactor,
            long minPauseNanos) {
        this.minPauseNanos = minPauseNanos;
        this.scheduler = scheduler;
        this.processClock = processClock;
        this.process = process;
        this.slowdownFactor = slowdownFactor;
    }

    void setShardScheduler(ShardScheduler newShardScheduler) {
        shardScheduler = newShardScheduler;
    }

    void submitStep(int frameBytes, boolean hasNewWork, Runnable step) {
        if (slowdownFactor.getAsInt() == 0) {
            process.execute(step);
            return;
        }
        int peerBytes = hasNewWork ? 0 : frameBytes;
        waitingPeerBytes += peerBytes;
        long waitingNanos = waitingPeerBytes * NANOS_PER_FRAME_BYTE * slowdownFactor.getAsInt();
        if (waitingNanos >= minPauseNanos) {
            pauseEndNanos = Math.max(busyUntilNanos, scheduler.getNowNanos()) + waitingNanos;
        }
        waitingSteps.add(new Step(
                () -> {
                    chargeTime(NANOS_PER_STEP + frameBytes * NANOS_PER_FRAME_BYTE);
                    waitingPeerBytes -= peerBytes;
                    step.run();
                },
                hasNewWork));
        if (!isBusy) {
            isBusy = true;
            process.execute(this::runNextStep);
        }
    }

    long getPauseEndNanos() {
        return pauseEndNanos;
    }

    void endTurn() {
        chargeTime(0);
        if (shardScheduler != null) {
            shardScheduler.recordTurn(turnNanos);
        }
        turnNanos = 0;
    }

    @Override
    public long getMonotonicNanos() {
        return processClock.getMonotonicNanos() + (slowdownFactor.getAsInt() == 0 ? 0 : chargeTime(0));
    }

    @Override
    public long getWallNanos() {
        return processClock.getWallNanos();
    }

    @Override
    public long getBootId() {
        return processClock.getBootId();
    }

    @Override
    public long getProcessStartNanos() {
        return processClock.getProcessStartNanos();
    }

    private void runNextStep() {
        if (newWorkNanos >= ShardScheduler.MAX_INPUT_NANOS) {
            deferNewWork();
        }
        Step step = waitingSteps.poll();
        isBusy = step != null;
        if (step == null) {
            newWorkNanos = 0;
            return;
        }
        long clientStartNanos = getClientWorkNanos();
        step.action().run();
        long durationNanos = chargeTime(0);
        newWorkNanos += step.hasNewWork() ? durationNanos - (getClientWorkNanos() - clientStartNanos) : 0;
        scheduler.scheduleAfter(durationNanos, () -> process.execute(this::runNextStep));
    }

    private long getClientWorkNanos() {
        return shardScheduler == null
                ? 0
                : shardScheduler.getQueue(WorkClass.CLIENT).getTotalNanos();
    }

    // A server leaves the rest in its sockets until the next poll.
    private void deferNewWork() {
        newWorkNanos = 0;
        List<Step> deferredSteps =
                waitingSteps.stream().filter(Step::hasNewWork).toList();
        waitingSteps.removeIf(Step::hasNewWork);
        waitingSteps.addAll(deferredSteps);
    }

    /** Charges {@code serverNanos} and the items since the last call, and returns for how long the thread stays busy. */
    private long chargeTime(long serverNanos) {
        long itemNanos = 0;
        for (int index = 0; shardScheduler != null && index < WORK_CLASSES.length; index++) {
            WorkClass workClass = WORK_CLASSES[index];
            itemNanos += shardScheduler.getQueue(workClass).getTotalItemCount() * getNanosPerItem(workClass);
        }
        long costNanos = (serverNanos + itemNanos - chargedItemNanos) * slowdownFactor.getAsInt();
        chargedItemNanos = itemNanos;
        turnNanos += costNanos;
        busyUntilNanos = Math.max(busyUntilNanos, scheduler.getNowNanos()) + costNanos;
        return busyUntilNanos - scheduler.getNowNanos();
    }

    private static long getNanosPerItem(WorkClass workClass) {
        return switch (workClass) {
            case CLIENT, LOCK_DRAIN -> 15_000;
            case INBOUND_STREAM -> 8_000;
            case CATCH_UP, MAINTENANCE -> 2_000;
        };
    }
}
