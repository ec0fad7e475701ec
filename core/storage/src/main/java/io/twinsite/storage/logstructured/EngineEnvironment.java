package io.twinsite.storage.logstructured;

import io.twinsite.storage.EngineClock;
import io.twinsite.storage.ScrubTracker;
import io.twinsite.storage.disk.DiskScheduler;
import io.twinsite.storage.keyvalue.KeyValueStore;
import io.twinsite.storage.segment.SegmentDisk;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/** Supplies one engine's disk, clock, threads and randomness, so that a simulator can replace them. */
public interface EngineEnvironment {
    KeyValueStore openStore();

    SegmentDisk openSegmentDisk();

    /** Returns the directory of the partitions' {@linkplain io.twinsite.storage.ChangeLog recent changes}. */
    SegmentDisk openChangeDisk();

    /** Returns the directory of the {@link io.twinsite.storage.index.IndexFiles}. */
    SegmentDisk openIndexDisk();

    EngineClock getClock();

    /** Returns the one scheduler of this engine's disk, which uses {@link #getClock}. */
    DiskScheduler getDiskScheduler();

    /** Returns the tracker of the scrub of the segments. */
    default ScrubTracker createScrubTracker() {
        return new ScrubTracker(getClock());
    }

    RandomGenerator getRandom();

    /** Returns an executor that rejects tasks while its queue is full. One thread runs its tasks in order. */
    Executor createExecutor(String name, int threadCount);

    /** Calls {@code round} repeatedly on one thread. It returns the nanoseconds to wait, and must not throw. */
    void startLoop(String name, LongSupplier round);

    /** Runs all {@code tasks} to their end, and then throws the failure of the first one that failed. */
    void runInParallel(List<Runnable> tasks);

    /** Ends every executor and loop. No task runs after it returns; a queued one may be dropped. */
    void stopThreads();
}
