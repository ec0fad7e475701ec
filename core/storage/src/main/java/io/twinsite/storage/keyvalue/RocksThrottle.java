package io.twinsite.storage.keyvalue;

import io.twinsite.storage.disk.DiskClass;
import io.twinsite.storage.disk.DiskScheduler;
import java.util.concurrent.TimeUnit;
import org.rocksdb.RateLimiter;

/**
 * Puts RocksDB's flushes and compactions under the disk scheduler. A burst gets a paced share of the disk. Work that
 * lasts gets twice as much every second, because RocksDB would otherwise stall the engine's commits.
 */
public final class RocksThrottle implements AutoCloseable {
    private static final long ROUND_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final int ROUNDS_PER_SECOND = 10;
    private static final int MAX_DOUBLING_COUNT = 6;
    private static final long REFILL_PERIOD_MICROS = 5_000;

    static {
        RocksLibrary.loadLibrary();
    }

    private final DiskScheduler scheduler;
    private final RateLimiter limiter;
    private long chargedBytes;
    private int busyRoundCount;

    public RocksThrottle(DiskScheduler scheduler) {
        this.scheduler = scheduler;
        this.limiter = new RateLimiter(scheduler.getPacedBytesPerSecond(), REFILL_PERIOD_MICROS);
    }

    /** Returns the limiter for the options of each database. They keep it alive after {@link #close}. */
    public RateLimiter getLimiter() {
        return limiter;
    }

    /** Charges the last round's writes, sets the next one's rate, and returns its length. One thread may call it. */
    public long runRound() {
        long byteCount = limiter.getTotalBytesThrough() - chargedBytes;
        chargedBytes += byteCount;
        scheduler.chargeBytes(DiskClass.KEY_VALUE, byteCount);
        long pacedRate = scheduler.getPacedBytesPerSecond();
        boolean isBusy = byteCount * ROUNDS_PER_SECOND >= pacedRate / 2;
        busyRoundCount = Math.clamp(busyRoundCount + (isBusy ? 1 : -1), 0, MAX_DOUBLING_COUNT * ROUNDS_PER_SECOND);
        limiter.setBytesPerSecond(pacedRate << (busyRoundCount / ROUNDS_PER_SECOND));
        return ROUND_NANOS;
    }

    @Override
    public void close() {
        limiter.close();
    }
}
