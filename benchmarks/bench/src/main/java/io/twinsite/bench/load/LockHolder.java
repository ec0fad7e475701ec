package io.twinsite.bench.load;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.twinsite.bench.history.Operation;
import io.twinsite.bench.history.Outcome;
import io.twinsite.model.Site;
import io.twinsite.tools.kv.ServerTimes;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A warehouse application that keeps one document locked, and measures P4 for the writes that its locks defer. It ends
 * each lock with a write, with an unlock, or by letting it expire.
 */
final class LockHolder {
    private static final double WRITE_PROBABILITY = 0.5;
    private static final double EXPIRY_PROBABILITY = 0.25;
    private static final double MAX_HOLD_FRACTION = 0.98;
    private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(200);
    private static final long MAX_START_DELAY_NANOS = SECONDS.toNanos(5);

    private static final long PROBE_TIMEOUT_NANOS = 4 * Locking.MAX_DELAY.toNanos();

    /** Ends the run even if the site never returns. */
    private static final long MAX_FINAL_PROBE_NANOS = SECONDS.toNanos(120);

    private final Warehouse warehouse;
    private final Worker worker;
    private final int keyIndex;
    private final Site site;
    private final int partition;
    private final long durationNanos;

    private final LockTimeline timeline = new LockTimeline();
    private @Nullable Operation arrivedWrite;
    private long arrivalNanos;
    private boolean isLockRequested;
    private long lockRequestNanos;
    private long timerDueNanos;

    /** The uncertainty of the time at which the last lock ended. */
    private long releaseErrorNanos;

    private @Nullable Operation heldLock;

    LockHolder(Warehouse warehouse, Worker worker, int keyIndex) {
        this.warehouse = warehouse;
        this.worker = worker;
        this.keyIndex = keyIndex;
        this.site = worker.getKeys().getHomeSite(keyIndex);
        this.partition = worker.computePartition(site, keyIndex);
        this.durationNanos = warehouse.getLocking().duration().toNanos();
    }

    void start() {
        warehouse.beginTask();
        worker.scheduleTask(
                warehouse.getRandom().nextLong(Math.min(durationNanos, MAX_START_DELAY_NANOS)), this::requestLock);
    }

    void stop() {
        if (heldLock != null) {
            releaseLock(heldLock, false);
        }
    }

    /** Takes the response to another client's write to this key, at either site. */
    void observeWrite(Operation write, ServerTimes times) {
        if (write.site() == site && write.outcome() != Outcome.REFUSED) {
            // The write shares its connection with the lock requests, so they arrive in the order in which they were
            // sent.
            long dueNanos = Math.max(timeline.findDueTime(write.startNanos()), times.arrivalNanos());
            long delayNanos = warehouse
                    .getDowntime(site)
                    .computeCountedDelay(partition, dueNanos, times.completionNanos() - dueNanos);
            warehouse.recordDelay(write, delayNanos - times.errorNanos() - releaseErrorNanos, delayNanos);
        } else if (write.isSuccessful() && warehouse.getLocking().timesRemoteWrites()) {
            warehouse.watchArrival(write, () -> {
                arrivedWrite = write;
                arrivalNanos = System.nanoTime();
                probeWriteIfDue();
            });
        }
    }

    private void requestLock() {
        if (warehouse.isStopped()) {
            warehouse.endTask();
        } else {
            isLockRequested = true;
            lockRequestNanos = System.nanoTime();
            worker.lockDocument(
                    site, keyIndex, warehouse.getLocking().duration(), new TimedCallback(this::handleLockResponse));
        }
    }

    private void handleLockResponse(Operation lock, ServerTimes times) {
        if (lock.isSuccessful()) {
            timeline.confirmRelease(times.completionNanos());
        }
        if (lock.isSuccessful() || lock.outcome() == Outcome.INDETERMINATE) {
            timeline.addLock(lock.startNanos(), times.completionNanos() + durationNanos);
        }
        isLockRequested = false;
        probeWriteIfDue();
        switch (lock.outcome()) {
            case SUCCEEDED -> holdLock(lock);
            case NOT_FOUND ->
                worker.upsertDocument(site, keyIndex, write -> {
                    warehouse.countWrite(write);
                    requestLock();
                });
            default -> worker.scheduleTask(RETRY_DELAY_NANOS, this::requestLock);
        }
    }

    private void holdLock(Operation lock) {
        heldLock = lock;
        SplittableRandom random = warehouse.getRandom();
        double choice = random.nextDouble();
        if (warehouse.isStopped()) {
            releaseLock(lock, false);
        } else if (choice < EXPIRY_PROBABILITY) {
            worker.scheduleTask(durationNanos, () -> handleExpiry(lock));
        } else {
            double holdFraction = random.nextDouble(warehouse.getLocking().minHoldFraction(), MAX_HOLD_FRACTION);
            boolean writesDocument = choice < EXPIRY_PROBABILITY + WRITE_PROBABILITY;
            worker.scheduleTask((long) (holdFraction * durationNanos), () -> releaseLock(lock, writesDocument));
        }
    }

    private void handleExpiry(Operation lock) {
        if (lock.equals(heldLock)) {
            heldLock = null;
            // The timeline already ends the lock at its expiry.
            probeWriteIfDue();
            requestLock();
        }
    }

    private void releaseLock(Operation lock, boolean writesDocument) {
        if (!lock.equals(heldLock)) {
            return;
        }
        heldLock = null;
        if (writesDocument) {
            worker.replaceDocument(lock, new TimedCallback((write, times) -> {
                warehouse.countWrite(write);
                finishLock(write.isSuccessful(), times);
            }));
        } else {
            worker.unlockDocument(lock, this::finishLock);
        }
    }

    private void finishLock(boolean isReleased, ServerTimes times) {
        if (isReleased) {
            timeline.confirmRelease(times.arrivalNanos());
            releaseErrorNanos = times.errorNanos();
        }
        probeWriteIfDue();
        requestLock();
    }

    /** A lock whose release failed expires without any event of this holder. */
    private void scheduleProbe(long dueNanos) {
        if (dueNanos != timerDueNanos) {
            timerDueNanos = dueNanos;
            worker.scheduleTask(dueNanos - System.nanoTime(), () -> {
                if (!warehouse.isStopped()) {
                    probeWriteIfDue();
                }
            });
        }
    }

    /**
     * The timeline is incomplete while a lock request that may have preceded the arrival is unanswered, which under overload
     * can take seconds. That lock can only make {@code write} due later, so a read can show that it was in time.
     */
    private void confirmIfApplied(Operation write, long dueNanos) {
        warehouse.beginTask();
        worker.probeDocument(site, keyIndex, new TimedCallback((read, times) -> {
            long delayNanos = times.completionNanos() - dueNanos;
            if (write.equals(arrivedWrite)
                    && read.vector().coversVersion(write.getVersion())
                    && delayNanos <= Locking.MAX_DELAY.toNanos()) {
                arrivedWrite = null;
                warehouse.recordDelay(write, 0, delayNanos);
            }
            warehouse.endTask();
        }));
    }

    /** Writes are applied in order, so probing the newest one that has arrived covers the older ones. */
    private void probeWriteIfDue() {
        Operation write = arrivedWrite;
        long dueNanos = timeline.findDueTime(arrivalNanos);
        if (write == null) {
            return;
        }
        if (dueNanos > System.nanoTime()) {
            scheduleProbe(dueNanos);
            return;
        }
        if (isLockRequested && lockRequestNanos <= arrivalNanos) {
            confirmIfApplied(write, dueNanos);
            return;
        }
        arrivedWrite = null;
        warehouse.beginTask();
        LongUnaryOperator countedDelay =
                elapsed -> warehouse.getDowntime(site).computeCountedDelay(partition, dueNanos, elapsed);
        Consumer<ReplicationProbe.Result> listener = result -> {
            warehouse.recordDelay(
                    write,
                    countedDelay.applyAsLong(result.minElapsedNanos()) - releaseErrorNanos,
                    result.isResolved() ? countedDelay.applyAsLong(result.elapsedNanos()) : result.elapsedNanos());
            warehouse.endTask();
        };
        new ReplicationProbe(
                        worker,
                        write,
                        dueNanos,
                        countedDelay,
                        elapsed -> countedDelay.applyAsLong(elapsed) > PROBE_TIMEOUT_NANOS
                                || (warehouse.isStopped() && elapsed > MAX_FINAL_PROBE_NANOS),
                        listener)
                .start(0);
    }
}
