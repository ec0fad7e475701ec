package io.twinsite.storage.keyvalue;

import io.twinsite.files.Directories;
import io.twinsite.storage.CorruptionException;
import io.twinsite.storage.DamagedPartitionException;
import io.twinsite.storage.ExpiredSnapshotException;
import io.twinsite.storage.KeyRange;
import io.twinsite.storage.ScrubProgress;
import io.twinsite.storage.StorageException;
import io.twinsite.storage.TableRecord;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A RocksDB database that survives damage to its files. RocksDB can neither compact nor drop a damaged file, so a
 * <em>rebuild</em> copies the readable records into a new database, which replaces the old one. Reads and commits
 * continue meanwhile. Only the partitions that lose records are reported as damaged.
 */
public final class RebuildingStore implements KeyValueStore {
    private static final Logger LOGGER = LoggerFactory.getLogger(RebuildingStore.class);
    private static final long POLL_INTERVAL_NANOS = Duration.ofMillis(100).toNanos();
    private static final long RETRY_INTERVAL_NANOS = Duration.ofMinutes(1).toNanos();

    /** The free space that a copy leaves to the node's other files. */
    private static final long MIN_FREE_BYTES = 256L << 20;

    private final RocksOpener opener;
    private final RocksDirectories directories;
    private final RocksScrubber scrubber;
    private final PartitionDamage damage = new PartitionDamage();
    private final Set<Snapshot> openSnapshots = ConcurrentHashMap.newKeySet();

    // Commits share commitLock, and a step of the copy excludes them. Reads share accessLock. Replacing the database
    // takes commitLock and then accessLock.
    private final ReadWriteLock commitLock = new ReentrantReadWriteLock(true);
    private final ReadWriteLock accessLock = new ReentrantReadWriteLock();

    private volatile RocksStore store;
    private volatile @Nullable StoreCopy copy;
    private volatile @Nullable String rebuildCause;
    private volatile @Nullable RuntimeException failure;
    private volatile boolean isSpaceScarce;
    private volatile boolean isConflictLogBehind;
    private boolean isReopened;
    private long nextScrubNanos = System.nanoTime();

    /**
     * Opens or creates the database. The caller must repeat {@link #runRound}.
     *
     * @throws CorruptionException if damage keeps it from opening and may cover every partition
     */
    public RebuildingStore(Path directory, int partitionCount, Supplier<RocksConfiguration> configurationFactory) {
        directories = new RocksDirectories(directory);
        opener = new RocksOpener(directories, partitionCount, configurationFactory);
        store = opener.openAfterStart();
        scrubber = new RocksScrubber(directory, this::listImmutableFiles, this::requestRebuild);
        store.getLostRanges().reportRanges(damage);
    }

    @Override
    public byte @Nullable [] getValue(byte[] key) {
        return readStore(() -> store.getValue(key));
    }

    @Override
    public Cursor openCursor(byte[] fromKey, byte[] toKey) {
        return new LockingCursor(() -> store.openCursor(fromKey, toKey));
    }

    @Override
    public Snapshot openSnapshot(int partition) {
        return readStore(() -> new ExpiringSnapshot(partition));
    }

    @Override
    public void commitBatch(Consumer<Batch> batchWriter) {
        // The writer may wait for other files, so it runs outside the lock.
        var batch = new RecordedBatch();
        batchWriter.accept(batch);
        while (true) {
            RocksStore attemptedStore = store;
            try {
                runLocked(commitLock.readLock(), () -> commitToAllStores(batch));
                return;
            } catch (CorruptionException refusal) {
                runExclusively(() -> reopenStore(attemptedStore, refusal));
            }
        }
    }

    @Override
    public PartitionDamage getDamage() {
        return damage;
    }

    @Override
    public @Nullable List<KeyRange> listLostRanges(int partition) {
        return rebuildCause == null ? store.listLostRanges(partition) : null;
    }

    @Override
    public boolean hasUnlocatedDamage() {
        return rebuildCause != null;
    }

    /** Returns the result of the last {@link #sampleConflictLog}. */
    @Override
    public boolean isConflictLogBehind() {
        return isConflictLogBehind;
    }

    /** Returns the nanoseconds until the next call. It may wait for RocksDB's mutex, so no shard may call it. */
    public long sampleConflictLog() {
        isConflictLogBehind = failure == null && readStore(() -> store.hasConflictMemtableBacklog());
        return POLL_INTERVAL_NANOS;
    }

    @Override
    public ScrubProgress getScrubProgress() {
        return scrubber.getProgress();
    }

    @Override
    public long getDiskBytes() {
        return store.getDiskBytes();
    }

    @Override
    public void setSpaceScarce(boolean isScarce) {
        isSpaceScarce = isScarce;
        runLocked(accessLock.readLock(), () -> store.setSpaceScarce(isScarce));
    }

    /** Takes one step of the rebuild or the scrub, and returns the nanoseconds to wait. One thread may call it. */
    public long runRound() {
        if (failure != null) {
            return RETRY_INTERVAL_NANOS;
        }
        try {
            return rebuildCause == null ? continueScrub() : continueRebuild();
        } catch (FailedWriteException exception) {
            failure = exception;
            return RETRY_INTERVAL_NANOS;
        } catch (RuntimeException exception) {
            LOGGER.error("cannot replace or verify RocksDB's files: directory={}", directories.current(), exception);
            abandonCopy();
            return RETRY_INTERVAL_NANOS;
        }
    }

    @Override
    public void close() {
        abandonCopy();
        runExclusively(this::closeStore);
    }

    private void requestRebuild(String cause) {
        if (rebuildCause == null) {
            LOGGER.error("RocksDB is damaged, and its readable records will be copied: cause={}", cause);
            rebuildCause = cause;
        }
    }

    private List<Path> listImmutableFiles() {
        return readStore(() -> store.listImmutableFiles());
    }

    private long continueScrub() {
        store.getLostRanges().reportRanges(damage);
        if (store.getLostRanges().isEmpty()) {
            Directories.deleteRecursively(directories.getReplaced());
        }
        if (scrubber.protectNextFile()) {
            // The new file has a record in the manifest.
            store.updateLogParity(ProtectedFile::extendParity);
            return 0;
        }
        if (System.nanoTime() - nextScrubNanos >= 0) {
            long delayNanos = scrubber.verifyNextFile();
            nextScrubNanos = System.nanoTime() + delayNanos;
        }
        return Math.clamp(nextScrubNanos - System.nanoTime(), 0, POLL_INTERVAL_NANOS);
    }

    private long continueRebuild() {
        StoreCopy runningCopy = copy;
        long requiredBytes = MIN_FREE_BYTES + (runningCopy == null ? store.getDiskBytes() : 0);
        long usableBytes = directories.current().toFile().getUsableSpace();
        if (usableBytes < requiredBytes || isSpaceScarce) {
            LOGGER.error(
                    "a damaged RocksDB file cannot be replaced until the disk has room: free_bytes={}, required_bytes={}",
                    usableBytes,
                    requiredBytes);
            abandonCopy();
            return RETRY_INTERVAL_NANOS;
        }
        if (runningCopy == null) {
            runLocked(accessLock.readLock(), () -> store.suspendCompactions());
            opener.repairAllFiles();
            StoreCopy newCopy = opener.startCopy();
            runLocked(commitLock.writeLock(), () -> copy = newCopy);
        } else if (!runningCopy.isComplete()) {
            runLocked(commitLock.writeLock(), () -> runningCopy.copyNextRecords(store));
        } else {
            // Reads wait for the replacement, so it should have little of RocksDB's log to replay.
            runningCopy.getTarget().flushMemtables();
            runExclusively(() -> installCopy(runningCopy));
        }
        return 0;
    }

    private void installCopy(StoreCopy completeCopy) {
        copy = null;
        completeCopy.getTarget().close();
        replaceStore(opener::installCopy);
        isReopened = false;
        store.getLostRanges().reportRanges(damage);
        rebuildCause = null;
        scrubber.abandonPass();
        nextScrubNanos = System.nanoTime();
        LOGGER.warn("replaced RocksDB's damaged files: directory={}", directories.current());
    }

    private void abandonCopy() {
        runLocked(commitLock.writeLock(), () -> {
            StoreCopy abandonedCopy = copy;
            copy = null;
            if (abandonedCopy != null) {
                abandonedCopy.getTarget().close();
                directories.recoverFromCrash();
            }
        });
    }

    private void commitToAllStores(RecordedBatch batch) {
        throwIfFailed();
        store.commitBatch(batch::writeChanges);
        StoreCopy runningCopy = copy;
        if (runningCopy != null) {
            runningCopy.getTarget().commitBatch(batch::writeChanges);
        }
        opener.backUpSeed(store);
    }

    // RocksDB refuses all writes after a compaction has met damage, until it is opened again.
    private void reopenStore(RocksStore attemptedStore, CorruptionException refusal) {
        throwIfFailed();
        if (!attemptedStore.equals(store)) {
            return;
        }
        if (isReopened) {
            throw refusal;
        }
        requestRebuild(String.valueOf(refusal.getMessage()));
        replaceStore(opener::openWithoutCompactions);
        isReopened = true;
    }

    private void replaceStore(Supplier<RocksStore> storeFactory) {
        closeStore();
        try {
            store = storeFactory.get();
        } catch (RuntimeException exception) {
            // Not a CorruptionException, because the next start can rebuild a database that does not open.
            failure = new StorageException("cannot reopen RocksDB: directory=" + directories.current(), exception);
            throwIfFailed();
        }
    }

    private void closeStore() {
        openSnapshots.forEach(Snapshot::close);
        store.close();
    }

    @Override
    public void throwIfFailed() {
        RuntimeException exception = failure;
        if (exception != null) {
            throw exception;
        }
    }

    private <T extends @Nullable Object> T readStore(Supplier<T> read) {
        accessLock.readLock().lock();
        try {
            throwIfFailed();
            return read.get();
        } catch (DamagedPartitionException exception) {
            // A lost key range has no cause, and no damaged file.
            if (exception.getCause() != null) {
                requestRebuild(String.valueOf(exception.getMessage()));
            }
            throw exception;
        } finally {
            accessLock.readLock().unlock();
        }
    }

    private void runExclusively(Runnable action) {
        runLocked(commitLock.writeLock(), () -> runLocked(accessLock.writeLock(), action));
    }

    private static void runLocked(Lock lock, Runnable action) {
        lock.lock();
        try {
            action.run();
        } finally {
            lock.unlock();
        }
    }

    /** Keeps the database from being replaced until the thread that opened the cursor closes it. */
    private final class LockingCursor implements Cursor {
        private final Cursor cursor;

        LockingCursor(Supplier<Cursor> cursorFactory) {
            cursor = readStore(() -> {
                Cursor openedCursor = cursorFactory.get();
                accessLock.readLock().lock();
                return openedCursor;
            });
        }

        @Override
        public @Nullable TableRecord readNext() {
            return readStore(cursor::readNext);
        }

        @Override
        public void close() {
            cursor.close();
            accessLock.readLock().unlock();
        }
    }

    /** A snapshot that ends when the database is replaced. */
    private final class ExpiringSnapshot implements Snapshot {
        private final int partition;
        private final Snapshot snapshot;

        ExpiringSnapshot(int partition) {
            this.partition = partition;
            this.snapshot = store.openSnapshot(partition);
            openSnapshots.add(this);
        }

        @Override
        public byte @Nullable [] getValue(byte[] key) {
            return readStore(() -> requireSnapshot().getValue(key));
        }

        @Override
        public Cursor openCursor(byte[] fromKey, byte[] toKey) {
            return new LockingCursor(() -> requireSnapshot().openCursor(fromKey, toKey));
        }

        @Override
        public void close() {
            runLocked(accessLock.readLock(), () -> {
                if (openSnapshots.remove(this)) {
                    snapshot.close();
                }
            });
        }

        private Snapshot requireSnapshot() {
            if (!openSnapshots.contains(this)) {
                throw new ExpiredSnapshotException(partition);
            }
            return snapshot;
        }
    }
}
