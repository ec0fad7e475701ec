package io.twinsite.storage.keyvalue;

import io.twinsite.storage.CorruptionException;
import io.twinsite.storage.EngineClock;
import io.twinsite.storage.StorageException;
import io.twinsite.storage.TableRecord;
import io.twinsite.storage.disk.DiskFull;
import java.io.File;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyHandle;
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
    private final CommitMarker commitMarker;
    private volatile boolean isSpaceScarce;

    @FunctionalInterface
    private interface RocksOperation {
        void run() throws RocksDBException;
    }

    /** Opens or creates the database, and takes ownership of {@code configuration}. */
    public RocksStore(Path directory, RocksConfiguration configuration) {
        this.directory = directory;
        this.configuration = configuration;
        try {
            database = RocksDB.open(
                    configuration.getDatabaseOptions(), directory.toString(), configuration.getFamilies(), families);
        } catch (RocksDBException exception) {
            configuration.close();
            throw translateException(exception);
        }
        latestReader = new Reader(null);
        spaceReclaimer = new SpaceReclaimer(database);
        commitMarker = new CommitMarker(directory);
        try {
            commitMarker.verifySequenceNumber(database.getLatestSequenceNumber());
        } catch (StorageException exception) {
            close();
            throw exception;
        }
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
            batchWriter.accept(new BatchAdapter(batch));
            // RocksDB refuses writes after it has run out of space, and resumes by itself once there is some.
            DiskFull.retryWrite(EngineClock.SYSTEM, () -> runOperation(() -> writeDurably(database, batch, families)));
        }
    }

    /** Writes {@code batch} through RocksDB's log. A subclass may make it durable in another way. */
    protected void writeDurably(RocksDB target, WriteBatch batch, List<ColumnFamilyHandle> allFamilies)
            throws RocksDBException {
        try (var writeOptions = new WriteOptions().setSync(true)) {
            target.write(writeOptions, batch);
        }
        // RocksDB publishes a sequence number only after syncing it, also for another shard's commit.
        synchronized (commitMarker) {
            commitMarker.recordSequenceNumber(target.getLatestSequenceNumber());
        }
    }

    @Override
    public void setSpaceScarce(boolean isScarce) {
        if (isScarce && !isSpaceScarce) {
            spaceReclaimer.scheduleCompaction(families.getFirst());
        }
        isSpaceScarce = isScarce;
    }

    @Override
    public long getDiskBytes() {
        long byteCount = 0;
        for (var file : Objects.requireNonNullElse(directory.toFile().listFiles(), new File[0])) {
            byteCount += file.length();
        }
        return byteCount;
    }

    @Override
    public final void close() {
        spaceReclaimer.close();
        latestReader.close();
        database.close();
        configuration.close();
    }

    private ColumnFamilyHandle getFamily(byte[] key) {
        return families.get(configuration.getFamilyIndex(KeySpace.getSpaceId(key)));
    }

    private void runOperation(RocksOperation operation) {
        try {
            operation.run();
        } catch (RocksDBException exception) {
            throw translateException(exception);
        }
    }

    private StorageException translateException(RocksDBException exception) {
        Status status = exception.getStatus();
        return status != null && status.getCode() == Status.Code.Corruption
                ? new CorruptionException("RocksDB data is damaged: directory=" + directory, exception)
                : new StorageException("RocksDB failed: directory=" + directory, exception);
    }

    private final class BatchAdapter implements Batch {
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
            if (isSpaceScarce && getFamily(key).equals(families.getFirst())) {
                spaceReclaimer.scheduleCompaction(families.getFirst());
            }
            scheduleBlobReclamation(key);
        }

        @Override
        public void deleteRange(byte[] fromKey, byte[] toKey) {
            runOperation(() -> batch.deleteRange(getFamily(fromKey), fromKey, toKey));
            spaceReclaimer.scheduleCompaction(getFamily(fromKey));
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
            try {
                return database.get(getFamily(key), readOptions, key);
            } catch (RocksDBException exception) {
                throw translateException(exception);
            }
        }

        @Override
        public Cursor openCursor(byte[] fromKey, byte[] toKey) {
            // Backlogs and queues are scanned once. Filling the cache would cost the shard page faults and gain
            // nothing.
            return new IteratorCursor(new ReadOptions(readOptions).setFillCache(false), fromKey, toKey);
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
        private final Slice upperBound;
        private final RocksIterator iterator;

        // Advancing loads the next value, which may be large, so it waits until that value is requested.
        private boolean isAtReturnedRecord;

        IteratorCursor(ReadOptions readOptions, byte[] fromKey, byte[] toKey) {
            this.readOptions = readOptions;
            this.upperBound = new Slice(toKey);
            this.iterator = database.newIterator(getFamily(fromKey), readOptions.setIterateUpperBound(upperBound));
            iterator.seek(fromKey);
        }

        @Override
        public @Nullable TableRecord readNext() {
            if (isAtReturnedRecord) {
                iterator.next();
            }
            isAtReturnedRecord = iterator.isValid();
            if (!isAtReturnedRecord) {
                runOperation(iterator::status);
                return null;
            }
            return new TableRecord(iterator.key(), iterator.value());
        }

        @Override
        public void close() {
            iterator.close();
            readOptions.close();
            upperBound.close();
        }
    }
}
