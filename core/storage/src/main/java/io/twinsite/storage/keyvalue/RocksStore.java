package io.twinsite.storage.keyvalue;

import io.twinsite.storage.CorruptionException;
import io.twinsite.storage.DamagedPartitionException;
import io.twinsite.storage.EngineClock;
import io.twinsite.storage.KeyRange;
import io.twinsite.storage.StorageException;
import io.twinsite.storage.TableRecord;
import io.twinsite.storage.disk.DiskFull;
import io.twinsite.storage.disk.MediaErrors;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.DBOptions;
import org.rocksdb.FlushOptions;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Status;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/** A {@link KeyValueStore} in RocksDB. Only flush threads write, so a write stall never reaches a shard thread. */
public class RocksStore implements KeyValueStore {
    private final Path directory;
    private final RocksConfiguration configuration;
    private final List<ColumnFamilyHandle> families = new ArrayList<>();
    private final RocksDB database;
    private final Reader latestReader;
    private final SpaceReclaimer spaceReclaimer;
    private final PurgeReclaimer purgeReclaimer;
    private final CommitMarker commitMarker;
    private final LostRangeFiles lostRangeFiles;
    private final Set<String> uncorrectableErrors = ConcurrentHashMap.newKeySet();
    private final PartitionDamage damage = new PartitionDamage();
    private volatile boolean isSpaceScarce;

    @FunctionalInterface
    private interface RocksOperation {
        void run() throws RocksDBException;
    }

    /** Opens or creates the database, and takes ownership of {@code configuration}. */
    public RocksStore(Path directory, RocksConfiguration configuration) {
        this(directory, configuration, SpaceReclaimer.DEFAULT_MIN_DELAY);
    }

    RocksStore(Path directory, RocksConfiguration configuration, Duration minCompactionDelay) {
        this.directory = directory;
        this.configuration = configuration;
        try {
            commitMarker = new CommitMarker(directory);
            commitMarker.verifyFiles();
            DBOptions options = configuration.getDatabaseOptions();
            database = TableBlocks.readCorrected(
                    directory,
                    () -> configuration.isReadOnly()
                            ? openReadOnly(options)
                            : RocksDB.open(options, directory.toString(), configuration.getFamilies(), families));
        } catch (RocksDBException exception) {
            configuration.close();
            throw translateException(exception);
        } catch (StorageException exception) {
            configuration.close();
            throw exception;
        }
        latestReader = new Reader(null);
        spaceReclaimer = new SpaceReclaimer(database, minCompactionDelay);
        purgeReclaimer =
                new PurgeReclaimer(database, directory, spaceReclaimer, families.getFirst(), getConflictFamily());
        if (!configuration.areCompactionsEnabled()) {
            spaceReclaimer.suspendCompactions();
        }
        lostRangeFiles = new LostRangeFiles(directory);
        try {
            commitMarker.verifySequenceNumber(database.getLatestSequenceNumber());
            if (!configuration.isReadOnly()) {
                commitMarker.recordRecovery(database);
                updateLogParity(ProtectedFile::renewParity);
                ProtectedFile.deleteObsoleteParity(directory, Set.of());
                // The previous process may have ended before a compaction that it had scheduled.
                spaceReclaimer.scheduleCompaction(getBacklogFamily());
                purgeReclaimer.resumeAfterStart();
            }
        } catch (StorageException exception) {
            close();
            throw exception;
        }
    }

    // An earlier release's database lacks a family, which this mode cannot create. Its keys are absent from any other.
    private RocksDB openReadOnly(DBOptions options) throws RocksDBException {
        List<byte[]> storedNames;
        try (var defaultOptions = new Options()) {
            storedNames = RocksDB.listColumnFamilies(defaultOptions, directory.toString());
        }
        List<ColumnFamilyDescriptor> storedFamilies = configuration.getFamilies().stream()
                .filter(family -> storedNames.stream().anyMatch(name -> Arrays.equals(name, family.getName())))
                .toList();
        var handles = new ArrayList<ColumnFamilyHandle>();
        var opened = RocksDB.openReadOnly(options, directory.toString(), storedFamilies, handles);
        configuration
                .getFamilies()
                .forEach(family -> families.add(handles.get(Math.max(0, storedFamilies.indexOf(family)))));
        return opened;
    }

    @Override
    public byte @Nullable [] getValue(byte[] key) {
        return latestReader.getValue(key);
    }

    @Override
    public Cursor openCursor(byte[] fromKey, byte[] toKey) {
        return latestReader.openCursor(fromKey, toKey);
    }

    @Override
    public Snapshot openSnapshot(int partition) {
        return new Reader(database.getSnapshot());
    }

    @Override
    public void commitBatch(Consumer<Batch> batchWriter) {
        try (var batch = new WriteBatch()) {
            var adapter = new BatchAdapter(batch);
            batchWriter.accept(adapter);
            // RocksDB refuses writes after it has run out of space, and resumes by itself once there is some.
            DiskFull.retryWrite(EngineClock.SYSTEM, () -> runOperation(() -> writeDurably(database, batch, families)));
            adapter.commitActions.forEach(Runnable::run);
        }
    }

    /** Writes {@code batch} through RocksDB's log. A subclass may make it durable in another way. */
    protected void writeDurably(RocksDB target, WriteBatch batch, List<ColumnFamilyHandle> allFamilies)
            throws RocksDBException {
        try (var writeOptions = new WriteOptions().setSync(true)) {
            target.write(writeOptions, batch);
        }
        updateLogParity(ProtectedFile::extendParity);
        commitMarker.recordCommit(target);
    }

    @Override
    public PartitionDamage getDamage() {
        return damage;
    }

    @Override
    public List<KeyRange> listLostRanges(int partition) {
        return getLostRanges().listRanges(KeySpace.getPartitionBounds(partition));
    }

    KeyRangeSet getLostRanges() {
        return lostRangeFiles.getRanges();
    }

    void addLostRange(KeyRange range) {
        lostRangeFiles.addRange(range);
    }

    /** Returns the key at which a scan can continue whose first read from {@code fromKey} has failed. */
    byte[] findEndOfDamage(byte[] fromKey) {
        List<KeyRange> lostRanges = getLostRanges()
                .listRanges(new KeyRange(fromKey, KeySpace.ofKey(fromKey).getEndKey()));
        return !lostRanges.isEmpty()
                        && canSeek(new KeyRange(fromKey, lostRanges.getFirst().fromKey()))
                ? lostRanges.getFirst().toKey()
                : new DamageSearch(fromKey, this::canSeek).findEndOfDamage();
    }

    private boolean canSeek(KeyRange range) {
        try (var cursor = new IteratorCursor(new ReadOptions(), range.fromKey(), range.toKey())) {
            var _ = range.isEmpty() || cursor.advanceIterator();
            return true;
        } catch (RocksDBException exception) {
            if (!isDamage(exception)) {
                throw translateException(exception);
            }
            return false;
        }
    }

    /** Starts no more compactions, because one that meets damage makes RocksDB refuse writes. */
    void suspendCompactions() {
        spaceReclaimer.suspendCompactions();
        var options = MutableColumnFamilyOptions.builder()
                .setDisableAutoCompactions(true)
                .build();
        families.forEach(family -> runOperation(() -> database.setOptions(family, options)));
    }

    /** Lists the table and blob files in use. Omits those that are being written, which look damaged. */
    List<Path> listImmutableFiles() {
        try {
            return database.getLiveFiles(false).files.stream()
                    .filter(name -> name.endsWith(".sst") || name.endsWith(".blob"))
                    .map(name -> Path.of(directory.toString(), name))
                    .toList();
        } catch (RocksDBException exception) {
            throw translateException(exception);
        }
    }

    /** Applies {@code update} to the logs and the manifest, whose parity has several writers. */
    final synchronized void updateLogParity(Consumer<ProtectedFile> update) {
        RocksLogFile.listFiles(directory).stream()
                .filter(log -> log.file().toFile().length() > 0)
                .forEach(log -> update.accept(new ProtectedFile(log.file())));
    }

    /** Returns whether a full memtable of conflict records waits for the flush of another. */
    boolean hasConflictMemtableBacklog() {
        try {
            return database.isOwningHandle()
                    && database.getLongProperty(getConflictFamily(), "rocksdb.num-immutable-mem-table") > 1;
        } catch (RocksDBException exception) {
            throw translateException(exception);
        }
    }

    void flushMemtables() {
        try (var options = new FlushOptions().setWaitForFlush(true).setAllowWriteStall(true)) {
            runOperation(() -> database.flush(options, families));
        }
    }

    /** Returns whether {@code failure} means that stored bytes are wrong, unreadable or missing. */
    static boolean isDamage(Exception failure) {
        Status status = failure instanceof RocksDBException exception ? exception.getStatus() : null;
        String message = String.valueOf(failure.getMessage());
        boolean isRead = status == null || message.contains("read");
        return (status != null && status.getCode() == Status.Code.Corruption)
                || (isRead && (MediaErrors.isCauseOf(failure) || message.contains("No such file or directory")));
    }

    static StorageException translateFileException(String message, IOException exception) {
        return isDamage(exception)
                ? new CorruptionException(message, exception)
                : new StorageException(message, exception);
    }

    @Override
    public void setSpaceScarce(boolean isScarce) {
        if (isScarce && !isSpaceScarce) {
            spaceReclaimer.startCompaction(getBacklogFamily());
            spaceReclaimer.scheduleCompaction(families.getFirst());
            spaceReclaimer.scheduleCompaction(getConflictFamily());
        }
        isSpaceScarce = isScarce;
    }

    @Override
    public long getDiskBytes() {
        long byteCount = 0;
        for (var file : Objects.requireNonNullElse(directory.toFile().listFiles(), new File[0])) {
            byteCount += file.length();
        }
        for (ProtectedFile file : ProtectedFile.listFiles(directory)) {
            byteCount += file.getParityFile().toFile().length();
        }
        return byteCount;
    }

    @Override
    public final void close() {
        if (!database.isOwningHandle()) {
            return;
        }
        spaceReclaimer.close();
        latestReader.close();
        database.close();
        configuration.close();
    }

    private ColumnFamilyHandle getFamily(byte[] key) {
        return families.get(configuration.getFamilyIndex(KeySpace.getSpaceId(key)));
    }

    private ColumnFamilyHandle getBacklogFamily() {
        return families.get(configuration.getFamilyIndex(KeySpace.MUTATIONS));
    }

    private ColumnFamilyHandle getConflictFamily() {
        return families.get(configuration.getFamilyIndex(KeySpace.CONFLICT_RECORDS));
    }

    private void runOperation(RocksOperation operation) {
        try {
            operation.run();
        } catch (RocksDBException exception) {
            throw translateException(exception);
        }
    }

    private StorageException translateException(RocksDBException exception) {
        return isDamage(exception)
                ? new CorruptionException("RocksDB data is damaged: directory=" + directory, exception)
                : new StorageException("RocksDB failed: directory=" + directory, exception);
    }

    private StorageException translateReadException(RocksDBException exception, byte[] key) {
        int partition = KeySpace.ofKey(key).partition();
        return isDamage(exception)
                ? new DamagedPartitionException(partition, "RocksDB data is damaged: partition=" + partition, exception)
                : translateException(exception);
    }

    private final class BatchAdapter implements Batch {
        final List<Runnable> commitActions = new ArrayList<>();
        private final WriteBatch batch;

        BatchAdapter(WriteBatch batch) {
            this.batch = batch;
        }

        @Override
        public void putValue(byte[] key, byte[] value) {
            runOperation(() -> batch.put(getFamily(key), key, value));
            scheduleBlobReclamation(key);
        }

        @Override
        public void deleteValue(byte[] key) {
            runOperation(() -> batch.delete(getFamily(key), key));
            if (isSpaceScarce && KeySpace.getSpaceId(key) <= KeySpace.PARTITION_STATE) {
                spaceReclaimer.scheduleCompaction(getFamily(key));
            }
            if (KeySpace.getSpaceId(key) == KeySpace.CONFLICT_IDS) {
                purgeReclaimer.countPurgedRecord();
            }
            scheduleBlobReclamation(key);
        }

        @Override
        public void deleteRange(byte[] fromKey, byte[] toKey) {
            runOperation(() -> batch.deleteRange(getFamily(fromKey), fromKey, toKey));
            var range = new KeyRange(fromKey, toKey);
            if (isSpaceScarce || getFamily(fromKey).equals(getBacklogFamily())) {
                spaceReclaimer.scheduleCompaction(getFamily(fromKey));
            } else if (range.equals(KeySpace.ofKey(fromKey).getRange())) {
                runOperation(() -> spaceReclaimer.scheduleRangeCompaction(getFamily(fromKey), range));
            }
            acceptLoss(range);
        }

        @Override
        public void acceptLoss(KeyRange range) {
            commitActions.add(() -> lostRangeFiles.removeRange(range));
        }

        // Any change to a backlog may leave garbage in a blob file, which RocksDB's own compactions do not rewrite.
        private void scheduleBlobReclamation(byte[] key) {
            if (KeySpace.getSpaceId(key) == KeySpace.MUTATIONS) {
                spaceReclaimer.scheduleCompaction(getFamily(key));
            }
        }
    }

    private final class Reader implements Snapshot {
        private final org.rocksdb.@Nullable Snapshot snapshot;
        private final ReadOptions readOptions;

        Reader(org.rocksdb.@Nullable Snapshot snapshot) {
            this.snapshot = snapshot;
            this.readOptions = new ReadOptions().setSnapshot(snapshot);
        }

        @Override
        public byte @Nullable [] getValue(byte[] key) {
            getLostRanges().throwIfContained(key);
            try {
                return TableBlocks.readCorrected(
                        directory, uncorrectableErrors, () -> database.get(getFamily(key), readOptions, key));
            } catch (RocksDBException exception) {
                throw translateReadException(exception, key);
            }
        }

        @Override
        public Cursor openCursor(byte[] fromKey, byte[] toKey) {

            // Backlogs and queues are scanned once. Filling the cache would cost the shard page faults and gain
            // nothing.
            return getLostRanges()
                    .openGuardedCursor(
                            fromKey,
                            toKey,
                            (from, to) ->
                                    new IteratorCursor(new ReadOptions(readOptions).setFillCache(false), from, to));
        }

        @Override
        public void close() {
            readOptions.close();
            if (snapshot != null) {
                database.releaseSnapshot(snapshot);
            }
        }
    }

    private final class IteratorCursor implements Cursor {
        private final ReadOptions readOptions;
        private final byte[] fromKey;
        private final Slice upperBound;
        private @Nullable RocksIterator iterator;
        private @Nullable TableRecord lastRecord;

        IteratorCursor(ReadOptions readOptions, byte[] fromKey, byte[] toKey) {
            this.fromKey = fromKey;
            this.upperBound = new Slice(toKey);
            this.readOptions = readOptions.setIterateUpperBound(upperBound);
        }

        @Override
        public @Nullable TableRecord readNext() {
            try {
                return TableBlocks.readCorrected(directory, uncorrectableErrors, this::advanceIterator)
                        ? lastRecord
                        : null;
            } catch (RocksDBException exception) {
                throw translateReadException(exception, fromKey);
            }
        }

        @Override
        public void close() {
            closeIterator();
            readOptions.close();
            upperBound.close();
        }

        // Advancing loads the next value, which may be large, so it waits until that value is requested.
        private boolean advanceIterator() throws RocksDBException {
            RocksIterator current = iterator;
            if (current == null) {
                current = database.newIterator(getFamily(fromKey), readOptions);
                iterator = current;
                current.seek(lastRecord == null ? fromKey : lastRecord.getSuccessorKey());
            } else if (current.isValid()) {
                current.next();
            }
            if (current.isValid()) {
                lastRecord = new TableRecord(current.key(), current.value());
                return true;
            }
            try {
                current.status();
                return false;
            } catch (RocksDBException exception) {
                // An iterator keeps its error, so a retry needs a new one.
                closeIterator();
                throw exception;
            }
        }

        private void closeIterator() {
            if (iterator != null) {
                iterator.close();
                iterator = null;
            }
        }
    }
}
