package io.twinsite.storage.wal;

import io.twinsite.model.LatencyHistogram;
import io.twinsite.storage.StorageException;
import io.twinsite.storage.disk.DiskFull;
import io.twinsite.storage.disk.DiskScheduler;
import io.twinsite.storage.disk.FileDisk;
import io.twinsite.storage.disk.SlowCommitDetector;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a {@link WriteAheadLog} on the file system, with one thread that commits and one that prepares segments. */
public final class WalService implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(WalService.class);

    private final ExecutorService threads = Executors.newFixedThreadPool(
            2, Thread.ofPlatform().name("wal-", 0).daemon().factory());
    private final Semaphore submitSignal = new Semaphore(0);
    private final LatencyHistogram syncLatency = new LatencyHistogram();
    private final WriteAheadLog log;
    private volatile boolean isClosed;
    private LongUnaryOperator commitDelayNanos = _ -> 0;
    private @Nullable SlowCommitDetector slowCommits;
    private Runnable commitStartListener = () -> {};
    private Runnable commitEndListener = () -> {};

    /** Recovers the log in the existing {@code directory}; throws as {@link WriteAheadLog#open} does. */
    public WalService(Path directory, WalOptions options) {
        try {
            log = WriteAheadLog.open(new FileDisk(directory), options, threads, submitSignal::release);
        } catch (IOException exception) {
            throw new StorageException("cannot open the write-ahead log: directory=" + directory, exception);
        }
    }

    /** Sets what the writer runs before each attempt to commit and after its sync. Call it before {@link #startWriter}. */
    public void setCommitListeners(Runnable startListener, Runnable endListener) {
        commitStartListener = startListener;
        commitEndListener = endListener;
    }

    /**
     * Sets how long the writer waits for more batches before each commit, given the time since the previous one began. Call
     * it before {@link #startWriter}.
     */
    public void setCommitDelay(LongUnaryOperator delayNanos) {
        commitDelayNanos = delayNanos;
    }

    /** Has the log's file work counted by {@code scheduler}, and slow commits logged. Call it before {@link #startWriter}. */
    public void setDiskScheduler(DiskScheduler scheduler) {
        log.setDiskScheduler(scheduler);
        slowCommits = new SlowCommitDetector(scheduler);
    }

    /** Returns the durations of the commits: one write and one sync each. */
    public LatencyHistogram getSyncLatency() {
        return syncLatency;
    }

    public WriteAheadLog getLog() {
        return log;
    }

    /**
     * Starts committing. Both listeners run on the writer thread.
     *
     * @param durabilityListener see {@link WriteAheadLog#syncCommit}
     * @param failureListener must stop the node; nothing becomes durable afterwards
     */
    public void startWriter(IntConsumer durabilityListener, Consumer<Throwable> failureListener) {
        threads.execute(() -> {
            try {
                commitUntilClosed(durabilityListener);
            } catch (RuntimeException | Error failure) {
                // A rotation that races with close() fails to schedule its preparation.
                if (!isClosed) {
                    failureListener.accept(failure);
                }
            }
        });
    }

    /** Stops after the commit in progress. Later batches were never acknowledged, and are dropped. */
    @Override
    public void close() {
        isClosed = true;
        submitSignal.release();
        threads.close();
        log.close();
    }

    // A signal during the previous commit may have left a permit, which ends the first park at once.
    private void waitForMoreBatches(long lastCommitStartNanos) {
        long nowNanos = System.nanoTime();
        long endNanos = nowNanos + commitDelayNanos.applyAsLong(nowNanos - lastCommitStartNanos);
        while (System.nanoTime() < endNanos) {
            LockSupport.parkNanos(endNanos - System.nanoTime());
        }
    }

    private void recordCommit(long startNanos, long endNanos) {
        syncLatency.recordNanos(endNanos - startNanos);
        String slowCommit = slowCommits == null ? null : slowCommits.recordCommit(startNanos, endNanos);
        if (slowCommit != null) {
            LOGGER.info("a write-ahead log commit was slow: {}", slowCommit);
        }
    }

    private void commitUntilClosed(IntConsumer durabilityListener) {
        long commitStartNanos = System.nanoTime();
        while (!isClosed) {
            if (log.hasSubmittedBatches()) {
                waitForMoreBatches(commitStartNanos);
                commitStartNanos = System.nanoTime();
                commitStartListener.run();
                log.writeCommit();
                if (log.isWaitingForSpace()) {
                    LockSupport.parkNanos(DiskFull.RETRY_INTERVAL_NANOS);
                    continue;
                }
                log.syncCommit(durabilityListener);
                commitEndListener.run();
                recordCommit(commitStartNanos, System.nanoTime());
            } else {
                submitSignal.acquireUninterruptibly();
            }
            submitSignal.drainPermits();
        }
    }
}
