package io.twinsite.storage.keyvalue;

import io.twinsite.storage.StorageException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Frees the space of purged conflict records. A compaction of the record family copies only keys, and deletes the blob
 * files that no key refers to. One of the index family copies all its live rows, so it waits for more garbage.
 */
final class PurgeReclaimer {
    private static final int INDEX_ROWS_PER_RECORD = 2;

    /** A copy takes at most this share of the free space, so that a purge does not fill the disk. */
    private static final double MAX_COPY_SHARE = 0.25;

    /** Other families' writes cause flushes too, which leave small blob files at a low rate of conflicts. */
    private static final int TOLERATED_BLOB_FILE_COUNT = 1024;

    /** A purge counts as finished after this fraction of the compactions' delay without a deletion. */
    private static final int QUIET_PERIODS_PER_DELAY = 6;

    private static final long MAX_KEY_BYTES_AFTER_START = 256L << 20;

    private final RocksDB database;
    private final Path directory;
    private final SpaceReclaimer reclaimer;
    private final ColumnFamilyHandle indexFamily;
    private final ColumnFamilyHandle recordFamily;
    private final AtomicLong purgedCount = new AtomicLong();
    private final AtomicBoolean isScheduled = new AtomicBoolean();
    private volatile long lastPurgeNanos;

    // The values of purgedCount when each family was last compacted. Only the reclaimer's thread uses them.
    private long reclaimedRecordCount;
    private long reclaimedIndexCount;

    PurgeReclaimer(
            RocksDB database,
            Path directory,
            SpaceReclaimer reclaimer,
            ColumnFamilyHandle indexFamily,
            ColumnFamilyHandle recordFamily) {
        this.database = database;
        this.directory = directory;
        this.reclaimer = reclaimer;
        this.indexFamily = indexFamily;
        this.recordFamily = recordFamily;
        reclaimer.setRewriteRule(recordFamily, this::shouldRewriteRecords);
    }

    /** Compacts the record family if that is cheap, because the previous process may have ended after a purge. */
    void resumeAfterStart() {
        if (getTableBytes(recordFamily) <= MAX_KEY_BYTES_AFTER_START && getBlobBytes(recordFamily) > 0) {
            reclaimer.scheduleCompaction(recordFamily);
        }
    }

    void countPurgedRecord() {
        purgedCount.incrementAndGet();
        lastPurgeNanos = System.nanoTime();
        if (!isScheduled.getAndSet(true)) {
            reclaimer.scheduleTask(this::reclaimSpace);
        }
    }

    private void reclaimSpace() {
        isScheduled.set(false);
        long count = purgedCount.get();
        double recordShare = estimateShare(recordFamily, count - reclaimedRecordCount);
        // The compaction frees at least the bytes that it writes.
        if (recordShare * getBlobBytes(recordFamily) >= (1 - recordShare) * getTableBytes(recordFamily)) {
            reclaimedRecordCount = count;
            reclaimer.compactFamily(recordFamily);
        }
        double indexShare = estimateShare(indexFamily, INDEX_ROWS_PER_RECORD * (count - reclaimedIndexCount));
        if (indexShare >= SpaceReclaimer.MAX_DELETED_SHARE
                && hasSpaceForCopy((1 - indexShare) * (getTableBytes(indexFamily) + getBlobBytes(indexFamily)))) {
            reclaimedIndexCount = count;
            reclaimer.compactFamily(indexFamily);
        }
    }

    // During a purge, files are partly garbage because its partitions do not advance together.
    private boolean shouldRewriteRecords(SpaceReclaimer.BlobFiles files) {
        if (!files.isFragmented(TOLERATED_BLOB_FILE_COUNT)) {
            return false;
        }
        if (purgedCount.get() > 0
                && System.nanoTime() - lastPurgeNanos < reclaimer.getMinDelay().toNanos() / QUIET_PERIODS_PER_DELAY) {
            reclaimer.scheduleCompaction(recordFamily);
            return false;
        }
        return hasSpaceForCopy((double) files.totalBytes() - files.garbageBytes());
    }

    private boolean hasSpaceForCopy(double copyBytes) {
        return copyBytes <= MAX_COPY_SHARE * directory.toFile().getUsableSpace();
    }

    // RocksDB's estimate still includes the rows of deleted ranges.
    private double estimateShare(ColumnFamilyHandle family, long deletedRowCount) {
        return (double) deletedRowCount
                / Math.max(1, Math.max(deletedRowCount, getProperty(family, "rocksdb.estimate-num-keys")));
    }

    private long getTableBytes(ColumnFamilyHandle family) {
        return getProperty(family, "rocksdb.live-sst-files-size");
    }

    private long getBlobBytes(ColumnFamilyHandle family) {
        return getProperty(family, "rocksdb.live-blob-file-size");
    }

    private long getProperty(ColumnFamilyHandle family, String name) {
        try {
            return database.getLongProperty(family, name);
        } catch (RocksDBException exception) {
            throw new StorageException("cannot read a property of RocksDB: name=" + name, exception);
        }
    }
}
