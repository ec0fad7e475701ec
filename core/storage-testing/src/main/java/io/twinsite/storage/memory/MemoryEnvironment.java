package io.twinsite.storage.memory;

import io.twinsite.storage.EngineClock;
import io.twinsite.storage.ScrubTracker;
import io.twinsite.storage.disk.DiskFull;
import io.twinsite.storage.disk.DiskScheduler;
import io.twinsite.storage.keyvalue.KeyValueStore;
import io.twinsite.storage.logstructured.EngineEnvironment;
import io.twinsite.storage.segment.SegmentDisk;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Runs one boot of the production engine deterministically, with its background tasks as events.
 *
 * <p>A task is preempted at each pause, sync, read and commit: it runs the event loop from inside that call. Writes,
 * other tasks and crashes therefore occur in the middle of a flush or a compaction.
 */
public final class MemoryEnvironment implements EngineEnvironment, EngineClock {
    private static final Duration MAX_START_DELAY = Duration.ofMillis(3);
    private static final Duration MAX_SLOW_READ_DELAY = Duration.ofMillis(200);
    private static final Duration MAX_STALL_POLL_DELAY = Duration.ofMillis(40);
    private static final long MAX_PREEMPTION_NANOS = 1_000_000;
    private static final long MAX_WORK_NANOS_PER_CLOCK_READ = 50_000;

    /**
     * A preempted task resumes only after every task that began meanwhile, so with many nodes the stack would never unwind.
     * Commits and waits for disk space are preempted at any depth.
     */
    private static final int MAX_PREEMPTION_DEPTH = 3;

    private final EventLoop loop;
    private @Nullable DiskScheduler diskScheduler;
    private final EngineDisks disks;
    private final MemoryDisk logDisk;
    private final LongSummaryStatistics backgroundReads = new LongSummaryStatistics();
    private final List<Throwable> blockingReads = new ArrayList<>();
    private long clockOffsetNanos;
    private long prefetchCount;
    private @Nullable Path scrubProgressFile;
    private long loadCount;
    private boolean isInTask;
    private boolean isCollectingGarbage;

    private boolean isStopped;
    private boolean isPaused;
    private boolean isFlushStalled;
    private boolean areReadsSlow;
    /** Rethrows what another event threw during a preemption. Engine code must not see that exception. */
    private @Nullable Runnable pendingFailure;

    /** Unwinds a task whose process ended while it was preempted. */
    private static final class TaskKilledError extends Error {
        private static final long serialVersionUID = 1L;
    }

    public MemoryEnvironment(EventLoop loop, EngineDisks disks) {
        this(loop, disks, new MemoryDisk());
    }

    /** The engine also maps the files of {@code logDisk}. */
    public MemoryEnvironment(EventLoop loop, EngineDisks disks, MemoryDisk logDisk) {
        this.logDisk = logDisk;
        this.loop = loop;
        this.disks = disks;
    }

    public long getPrefetchCount() {
        return prefetchCount;
    }

    /** Starts no task while {@code isPaused}. */
    public void setPaused(boolean isPaused) {
        this.isPaused = isPaused;
    }

    /** Starts no flush while {@code isStalled}. */
    public void setFlushStalled(boolean isStalled) {
        isFlushStalled = isStalled;
    }

    /** Keeps evicting the segments' pages, and delays their prefetches, while {@code areSlow}. */
    public void setReadsSlow(boolean areSlow) {
        areReadsSlow = areSlow;
        disks.segmentDisk().setEvictingPages(areSlow);
        logDisk.setEvictingPages(areSlow);
    }

    /** Empties the page cache of the segments and the store. A read that then misses it is recorded. */
    public void evictPages() {
        evictPages(() -> blockingReads.add(new AssertionError("a shard waited for the disk")));
    }

    /** Like {@link #evictPages()}, but calls {@code onBlockingRead} during each miss outside a background task. */
    public void evictPages(Runnable onBlockingRead) {
        LongConsumer listener = byteCount -> {
            if (isInTask) {
                backgroundReads.accept(byteCount);
                loadCount += isCollectingGarbage ? 0 : 1;
            } else {
                onBlockingRead.run();
            }
        };
        disks.segmentDisk().evictPages(listener);
        logDisk.evictPages(listener);
        disks.store().evictValues(listener);
    }

    /** Returns the sizes of the background tasks' reads of evicted data. */
    public LongSummaryStatistics getBackgroundReads() {
        return backgroundReads;
    }

    /** Returns the number of {@link #getBackgroundReads} that are not those of garbage collection or the scrub. */
    public long getLoadCount() {
        return loadCount;
    }

    /** Returns the stack of each read of evicted data outside a background task, since the previous call. */
    public List<Throwable> takeBlockingReads() {
        List<Throwable> reads = List.copyOf(blockingReads);
        blockingReads.clear();
        return reads;
    }

    /** Advances only the engine's clock, as if no background round had run for {@code duration}. */
    public void skipTime(Duration duration) {
        clockOffsetNanos += duration.toNanos();
    }

    @Override
    public KeyValueStore openStore() {
        disks.store().setWaitListener(this::preemptTask);
        return disks.store();
    }

    @Override
    public SegmentDisk openSegmentDisk() {
        disks.segmentDisk().removeAllMappings();
        disks.segmentDisk().setWaitListener(this::preemptTaskIfShallow);
        return disks.segmentDisk();
    }

    @Override
    public SegmentDisk openChangeDisk() {
        return disks.changeDisk();
    }

    @Override
    public SegmentDisk openIndexDisk() {
        disks.indexDisk().setWaitListener(this::preemptTaskIfShallow);
        return disks.indexDisk();
    }

    /** Makes the scrub keep its progress in the real {@code file}. Call it before opening the engine. */
    public void setScrubProgressFile(Path file) {
        scrubProgressFile = file;
    }

    @Override
    public ScrubTracker createScrubTracker() {
        return new ScrubTracker(this, scrubProgressFile);
    }

    @Override
    public EngineClock getClock() {
        return this;
    }

    @Override
    public RandomGenerator getRandom() {
        return loop.getRandom();
    }

    // Work must take time, or a duty cycle would never pause.
    @Override
    public long getNanos() {
        clockOffsetNanos += loop.getRandom().nextLong(MAX_WORK_NANOS_PER_CLOCK_READ);
        return loop.getNowNanos() + clockOffsetNanos;
    }

    @Override
    public void pause(long durationNanos) {
        if (durationNanos >= DiskFull.RETRY_INTERVAL_NANOS) {
            preemptTask();
        } else {
            preemptTaskIfShallow();
        }
    }

    @Override
    public DiskScheduler getDiskScheduler() {
        if (diskScheduler == null) {
            diskScheduler = new DiskScheduler(this);
        }
        return diskScheduler;
    }

    @Override
    public Executor createExecutor(String name, int threadCount) {
        if (threadCount > 1) {
            return task -> {
                prefetchCount++;
                loop.scheduleWithin(areReadsSlow ? MAX_SLOW_READ_DELAY : MAX_START_DELAY, () -> runTask(name, task));
            };
        }
        var queue = new ArrayDeque<Runnable>();
        return task -> {
            queue.add(task);
            if (queue.size() == 1) {
                loop.scheduleWithin(MAX_START_DELAY, () -> runTask(name, () -> drainQueue(queue)));
            }
        };
    }

    @Override
    public void startLoop(String name, LongSupplier round) {
        scheduleRound(name, round, 0);
    }

    @Override
    public void runInParallel(List<Runnable> tasks) {
        tasks.forEach(Runnable::run);
    }

    @Override
    public void stopThreads() {
        isStopped = true;
    }

    private static void drainQueue(Queue<Runnable> queue) {
        for (; !queue.isEmpty(); queue.remove()) {
            queue.element().run();
        }
    }

    private void scheduleRound(String name, LongSupplier round, long delayNanos) {
        loop.scheduleAfter(
                delayNanos + loop.getRandom().nextLong(MAX_START_DELAY.toNanos()),
                () -> runTask(name, () -> scheduleRound(name, round, round.getAsLong())));
    }

    private void runTask(String threadName, Runnable task) {
        if (isStopped) {
            return;
        }
        if (isPaused || (isFlushStalled && threadName.startsWith("engine-flush"))) {
            loop.scheduleWithin(MAX_STALL_POLL_DELAY, () -> runTask(threadName, task));
            return;
        }
        isInTask = true;
        boolean wasCollectingGarbage = isCollectingGarbage;
        isCollectingGarbage = threadName.equals("engine-gc");
        try {
            task.run();
        } catch (TaskKilledError _) {
            // The disks keep whatever the task had written.
        } finally {
            isInTask = false;
            isCollectingGarbage = wasCollectingGarbage;
        }
        if (pendingFailure != null) {
            pendingFailure.run();
        }
    }

    private void preemptTaskIfShallow() {
        if (loop.getNestingDepth() <= MAX_PREEMPTION_DEPTH) {
            preemptTask();
        }
    }

    private void preemptTask() {
        if (!isInTask) {
            return;
        }
        isInTask = false;
        try {
            loop.runFor(Duration.ofNanos(loop.getRandom().nextLong(MAX_PREEMPTION_NANOS)));
        } catch (RuntimeException | Error failure) {
            pendingFailure = () -> {
                throw failure;
            };
            isStopped = true;
        }
        isInTask = true;
        if (isStopped) {
            throw new TaskKilledError();
        }
    }
}
