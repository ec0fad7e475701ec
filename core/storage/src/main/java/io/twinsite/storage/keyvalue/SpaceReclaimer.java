package io.twinsite.storage.keyvalue;

import io.twinsite.storage.KeyRange;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.Range;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SizeApproximationFlag;
import org.rocksdb.Slice;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compacts a column family some time after a deletion. RocksDB compacts only in response to new data, so it would keep a
 * drained backlog on disk indefinitely.
 */
final class SpaceReclaimer implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(SpaceReclaimer.class);
    static final Duration DEFAULT_MIN_DELAY = Duration.ofMinutes(1);

    /** Keeps compaction of a large family to a small share of the time. */
    private static final int DELAY_PER_COMPACTION_TIME = 20;

    /** Blob files are rewritten once they hold half a byte of garbage for each live byte. */
    private static final int BLOB_BYTES_PER_TOLERATED_GARBAGE_BYTE = 3;

    // Each compaction flushes a growing backlog into one more blob file, however little it grew.
    private static final int TOLERATED_BLOB_FILE_COUNT = 32;
    private static final long BLOB_BYTES_PER_ADDITIONAL_FILE = 8L << 20;

    /** A family is compacted once range deletions have removed this share of it. */
    static final double MAX_DELETED_SHARE = 0.25;

    private static final KeyRange ALL_KEYS = new KeyRange(new byte[0], new byte[] {-1, -1, -1});

    private final RocksDB database;
    private final CompactRangeOptions options = new CompactRangeOptions().setExclusiveManualCompaction(false);
    private final CompactRangeOptions rewriteOptions = new CompactRangeOptions()
            .setExclusiveManualCompaction(false)
            .setBottommostLevelCompaction(CompactRangeOptions.BottommostLevelCompaction.kForce);
    private final Map<ColumnFamilyHandle, RewriteRule> rewriteRules = new ConcurrentHashMap<>();
    private final Set<ColumnFamilyHandle> scheduledFamilies = ConcurrentHashMap.newKeySet();
    private final ScheduledThreadPoolExecutor scheduler = new ScheduledThreadPoolExecutor(
            1, Thread.ofPlatform().name("engine-reclaim").daemon().factory());
    private final Map<ColumnFamilyHandle, Double> deletedShareByFamily = new ConcurrentHashMap<>();
    private final long minDelayNanos;
    private volatile long delayNanos;

    /** Decides whether a family's live blobs are copied to new files. */
    @FunctionalInterface
    interface RewriteRule {
        boolean shouldRewrite(BlobFiles files);
    }

    /** The blob files of one family. {@code totalBytes} includes the garbage. */
    record BlobFiles(long fileCount, long totalBytes, long garbageBytes) {
        boolean isFragmented(int toleratedFileCount) {
            return garbageBytes * BLOB_BYTES_PER_TOLERATED_GARBAGE_BYTE > totalBytes
                    || fileCount > toleratedFileCount + totalBytes / BLOB_BYTES_PER_ADDITIONAL_FILE;
        }
    }

    SpaceReclaimer(RocksDB database, Duration minDelay) {
        this.minDelayNanos = minDelay.toNanos();
        this.delayNanos = minDelayNanos;
        this.database = database;
        scheduler.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
    }

    /** Cancels the running compaction and all later ones. */
    void suspendCompactions() {
        options.setCanceled(true);
        rewriteOptions.setCanceled(true);
    }

    void setRewriteRule(ColumnFamilyHandle family, RewriteRule rule) {
        rewriteRules.put(family, rule);
    }

    Duration getMinDelay() {
        return Duration.ofNanos(minDelayNanos);
    }

    /** Runs {@code task} on the thread of the compactions, after their delay. */
    void scheduleTask(Runnable task) {
        var _ = scheduler.schedule(task, delayNanos, TimeUnit.NANOSECONDS);
    }

    void scheduleCompaction(ColumnFamilyHandle family) {
        if (scheduledFamilies.add(family)) {
            scheduleTask(() -> compactFamily(family));
        }
    }

    /**
     * Schedules a compaction for the deletion of {@code range}, if that frees enough. However small the range is, its
     * compaction rewrites the family's newest tables, each of which has records of all partitions. RocksDB's own
     * compactions remove the other ranges.
     */
    void scheduleRangeCompaction(ColumnFamilyHandle family, KeyRange range) throws RocksDBException {
        long familyBytes = estimateTableBytes(family, ALL_KEYS);
        // The estimates exclude blobs, of which the range is assumed to hold the same share.
        double share = familyBytes == 0 ? 1 : (double) estimateTableBytes(family, range) / familyBytes;
        long blobBytes = database.getLongProperty(family, "rocksdb.live-blob-file-size");
        // That option is the size of the newest tables.
        if (share * (familyBytes + blobBytes) >= database.getOptions(family).maxBytesForLevelBase()) {
            scheduleTask(() -> compactRange(family, range));
        } else if (deletedShareByFamily.merge(family, share, Double::sum) >= MAX_DELETED_SHARE) {
            scheduleCompaction(family);
        }
    }

    /** Like {@link #scheduleCompaction}, without the delay. */
    void startCompaction(ColumnFamilyHandle family) {
        scheduler.execute(() -> compactFamily(family));
    }

    @Override
    public void close() {
        suspendCompactions();
        scheduler.close();
        options.close();
        rewriteOptions.close();
    }

    void compactFamily(ColumnFamilyHandle family) {
        scheduledFamilies.remove(family);
        deletedShareByFamily.remove(family);
        compactRange(family, ALL_KEYS);
    }

    private void compactRange(ColumnFamilyHandle family, KeyRange range) {
        long startNanos = System.nanoTime();
        try {
            database.compactRange(family, range.fromKey(), range.toKey(), options);
            rewriteBlobFilesIfFragmented(family);
        } catch (RocksDBException exception) {
            // RocksDB fails the next commit if the cause affects stored data.
            if (!options.canceled()) {
                LOGGER.warn("cannot reclaim the space of deleted records", exception);
                scheduleCompaction(family);
            }
        }
        delayNanos = Math.max(minDelayNanos, (System.nanoTime() - startNanos) * DELAY_PER_COMPACTION_TIME);
    }

    private long estimateTableBytes(ColumnFamilyHandle family, KeyRange range) {
        try (var fromKey = new Slice(range.fromKey());
                var toKey = new Slice(range.toKey())) {
            return database.getApproximateSizes(
                            family,
                            List.of(new Range(fromKey, toKey)),
                            SizeApproximationFlag.INCLUDE_FILES,
                            SizeApproximationFlag.INCLUDE_MEMTABLES)[0];
        }
    }

    private void rewriteBlobFilesIfFragmented(ColumnFamilyHandle family) throws RocksDBException {
        var files = new BlobFiles(
                database.getLongProperty(family, "rocksdb.num-blob-files"),
                database.getLongProperty(family, "rocksdb.live-blob-file-size"),
                database.getLongProperty(family, "rocksdb.live-blob-file-garbage-size"));
        RewriteRule rule = rewriteRules.get(family);
        if (rule == null ? !files.isFragmented(TOLERATED_BLOB_FILE_COUNT) : !rule.shouldRewrite(files)) {
            return;
        }
        boolean wasEnabled = database.getOptions(family).enableBlobGarbageCollection();
        setBlobGarbageCollection(family, true);
        try {
            // A leveled family has no table above its last level now, and would have nothing to compact.
            database.compactRange(family, null, null, rule == null ? options : rewriteOptions);
        } finally {
            setBlobGarbageCollection(family, wasEnabled);
        }
    }

    private void setBlobGarbageCollection(ColumnFamilyHandle family, boolean isEnabled) throws RocksDBException {
        database.setOptions(
                family,
                MutableColumnFamilyOptions.builder()
                        .setEnableBlobGarbageCollection(isEnabled)
                        .build());
    }
}
