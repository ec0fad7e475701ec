package io.twinsite.storage.logstructured;

import io.twinsite.storage.EngineClock;
import io.twinsite.storage.EngineOptions;
import io.twinsite.storage.ScrubTracker;
import io.twinsite.storage.StorageException;
import io.twinsite.storage.disk.DiskClass;
import io.twinsite.storage.disk.DiskScheduler;
import io.twinsite.storage.disk.DiskWork;
import io.twinsite.storage.keyvalue.KeySpace;
import io.twinsite.storage.keyvalue.KeyValueStore;
import io.twinsite.storage.keyvalue.RebuildingStore;
import io.twinsite.storage.keyvalue.RocksConfiguration;
import io.twinsite.storage.keyvalue.RocksThrottle;
import io.twinsite.storage.segment.SegmentDirectory;
import io.twinsite.storage.segment.SegmentDisk;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/** Runs an engine on the file system, RocksDB and platform threads. */
final class FileEnvironment implements EngineEnvironment {
    private static final int QUEUE_CAPACITY = 8192;

    /** A task of the start alternates between reading from the disk and computing. */
    private static final int THREADS_PER_CPU = 2;

    /** Until the JIT compiler has optimized the tasks' code, more threads make a start slower (journal/bulk-transfer.md). */
    private static final int INITIAL_THREAD_COUNT = 8;

    private static final long WARM_UP_MILLIS = 1000;

    private final Path directory;
    private final long cacheBytes;
    private final int partitionCount;
    private final List<ThreadPoolExecutor> executors = new ArrayList<>();
    private final CountDownLatch stopSignal = new CountDownLatch(1);
    private final DiskScheduler diskScheduler = new DiskScheduler(EngineClock.SYSTEM);
    private final RocksThrottle rocksThrottle = new RocksThrottle(diskScheduler);

    FileEnvironment(Path directory, EngineOptions options) {
        this.directory = directory;
        this.cacheBytes = options.cacheBytes();
        this.partitionCount = options.partitionCount();
    }

    @Override
    public KeyValueStore openStore() {
        startLoop("rocksdb-throttle", rocksThrottle::runRound);
        var store = new RebuildingStore(directory.resolve("rocksdb"), partitionCount, this::createRocksConfiguration);
        startLoop("rocksdb-monitor", store::sampleConflictLog);
        startLoop("engine-scrub", () -> runStoreRound(store));
        return store;
    }

    private long runStoreRound(RebuildingStore store) {
        long startNanos = getClock().getNanos();
        long checkedBytes = store.getScrubProgress().checkedBytes();
        long delayNanos = store.runRound();
        long stepBytes = store.getScrubProgress().checkedBytes() - checkedBytes;
        if (stepBytes > 0) {
            diskScheduler.finishStep(DiskWork.of(DiskClass.SCRUB, 0), startNanos, stepBytes);
        }
        return delayNanos;
    }

    private RocksConfiguration createRocksConfiguration() {
        var configuration = new RocksConfiguration(cacheBytes);
        configuration.addTieredFamily("index", KeySpace.INDEX_BLOCKS, KeySpace.INDEX_SLICES, KeySpace.INDEX_JOURNAL);
        configuration.getDatabaseOptions().setRateLimiter(rocksThrottle.getLimiter());
        return configuration;
    }

    @Override
    public SegmentDisk openSegmentDisk() {
        return new SegmentDirectory(directory.resolve("segments"));
    }

    @Override
    public SegmentDisk openChangeDisk() {
        return new SegmentDirectory(directory.resolve("changes"));
    }

    @Override
    public SegmentDisk openIndexDisk() {
        return new SegmentDirectory(directory.resolve("index"));
    }

    @Override
    public ScrubTracker createScrubTracker() {
        return new ScrubTracker(getClock(), directory.resolve("segments.scrub"));
    }

    @Override
    public EngineClock getClock() {
        return EngineClock.SYSTEM;
    }

    @Override
    public DiskScheduler getDiskScheduler() {
        return diskScheduler;
    }

    @Override
    public RandomGenerator getRandom() {
        return new SecureRandom();
    }

    @Override
    public ExecutorService createExecutor(String name, int threadCount) {
        var threads = threadCount == 1
                ? Thread.ofPlatform().name(name)
                : Thread.ofPlatform().name(name + "-", 0);
        executors.add(new ThreadPoolExecutor(
                threadCount,
                threadCount,
                0,
                TimeUnit.SECONDS,
                new ArrayBlockingQueue<>(QUEUE_CAPACITY),
                threads.daemon().factory()));
        return executors.getLast();
    }

    @Override
    public void startLoop(String name, LongSupplier round) {
        var _ = createExecutor(name, 1).submit(() -> {
            long delayNanos = 0;
            while (!stopSignal.await(delayNanos, TimeUnit.NANOSECONDS)) {
                delayNanos = round.getAsLong();
            }
            return null;
        });
    }

    @Override
    public void runInParallel(List<Runnable> tasks) {
        var results = new ArrayList<Future<?>>();
        int maxThreadCount = THREADS_PER_CPU * Runtime.getRuntime().availableProcessors();
        // Closing the pool waits for every task, so none uses native memory that a failure then frees.
        try (var threads = new ThreadPoolExecutor(
                Math.min(INITIAL_THREAD_COUNT, maxThreadCount),
                maxThreadCount,
                0,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>())) {
            tasks.forEach(task -> results.add(threads.submit(task)));
            threads.shutdown();
            if (!threads.awaitTermination(WARM_UP_MILLIS, TimeUnit.MILLISECONDS)) {
                threads.setCorePoolSize(maxThreadCount);
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
        for (Future<?> result : results) {
            if (result.state() != Future.State.SUCCESS) {
                throw StorageException.wrapFailure(
                        "cannot open the engine: directory=" + directory, result.exceptionNow());
            }
        }
    }

    @Override
    public void stopThreads() {
        stopSignal.countDown();
        executors.forEach(executor -> executor.getQueue().clear());
        executors.reversed().forEach(ThreadPoolExecutor::close);
        rocksThrottle.close();
    }
}
