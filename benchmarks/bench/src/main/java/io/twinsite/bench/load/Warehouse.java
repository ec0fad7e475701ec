package io.twinsite.bench.load;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.twinsite.bench.history.Operation;
import io.twinsite.bench.workload.KeySpace;
import io.twinsite.model.Site;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/** One worker's lock holders, and the writes that other clients send to their documents. */
final class Warehouse {
    private static final double DELETE_FRACTION = 0.01;
    private static final long DOWNTIME_SAMPLE_INTERVAL_NANOS = MILLISECONDS.toNanos(100);

    private final Worker worker;
    private final Locking locking;
    private final LoadMetrics metrics;
    private final LockDeadlineCheck lockDeadlines;
    private final SplittableRandom random;
    private final int[] keyIndexes;
    private final List<LockHolder> holders = new ArrayList<>();
    private final Map<Site, ArrivalDetector> arrivalDetectors = new EnumMap<>(Site.class);
    private final Map<Site, SiteDowntime> downtimes =
            Map.of(Site.EAST, new SiteDowntime(), Site.WEST, new SiteDowntime());
    private int activeTaskCount;
    private boolean isStopped;

    Warehouse(Worker worker, Locking locking, LoadMetrics metrics, LockDeadlineCheck lockDeadlines) {
        this.worker = worker;
        this.locking = locking;
        this.metrics = metrics;
        this.lockDeadlines = lockDeadlines;
        this.random = worker.splitRandom();
        KeySpace keys = worker.getKeys();
        this.keyIndexes = worker.getShare()
                .selectItems(keys.lockedCount())
                .map(keys::getLockedIndex)
                .toArray();
    }

    void start() {
        for (Site site : Site.values()) {
            arrivalDetectors.put(site, new ArrivalDetector(this, worker, site));
        }
        for (int keyIndex : keyIndexes) {
            holders.add(new LockHolder(this, worker, keyIndex));
        }
        holders.forEach(LockHolder::start);
        sampleDowntimes();
    }

    /** Releases every lock. */
    void stop() {
        if (!isStopped) {
            isStopped = true;
            holders.forEach(LockHolder::stop);
        }
    }

    /** With the configured probability, sends the scheduled write to a locked key and returns true. */
    boolean trySendWrite(Site site) {
        if (holders.isEmpty() || random.nextDouble() >= locking.writeFraction()) {
            return false;
        }
        int holderIndex = random.nextInt(holders.size());
        beginTask();
        var callback = new TimedCallback((write, times) -> {
            countWrite(write);
            holders.get(holderIndex).observeWrite(write, times);
            endTask();
        });
        if (random.nextDouble() < DELETE_FRACTION) {
            worker.deleteDocument(site, keyIndexes[holderIndex], callback);
        } else {
            worker.upsertDocument(site, keyIndexes[holderIndex], callback);
        }
        return true;
    }

    /** Counts a write in the window of its response, which a lock may put several windows after its request. */
    void countWrite(Operation write) {
        metrics.countOutcome(write.endNanos(), write);
    }

    void recordDelay(Operation write, long minDelayNanos, long maxDelayNanos) {
        metrics.recordLockDelay(maxDelayNanos);
        KeySpace keys = worker.getKeys();
        lockDeadlines.recordDelay(
                minDelayNanos,
                maxDelayNanos,
                () -> "key=%s, write=%s".formatted(keys.formatKey(write.keyIndex()), write));
    }

    SiteDowntime getDowntime(Site site) {
        return requireNonNull(downtimes.get(site));
    }

    private void sampleDowntimes() {
        downtimes.forEach((site, downtime) -> {
            var client = worker.getClient(site);
            downtime.recordSample(System.nanoTime(), client.countConnectedNodes(), client.countKnownNodes());
        });
        if (!isIdle()) {
            worker.scheduleTask(DOWNTIME_SAMPLE_INTERVAL_NANOS, this::sampleDowntimes);
        }
    }

    void watchArrival(Operation write, Runnable onArrival) {
        requireNonNull(arrivalDetectors.get(write.site())).watchWrite(write, onArrival);
    }

    Locking getLocking() {
        return locking;
    }

    SplittableRandom getRandom() {
        return random;
    }

    void beginTask() {
        activeTaskCount++;
    }

    void endTask() {
        activeTaskCount--;
    }

    boolean isStopped() {
        return isStopped;
    }

    boolean isIdle() {
        return activeTaskCount == 0;
    }
}
