package io.twinsite.storage.logstructured;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.twinsite.storage.CorruptionException;
import io.twinsite.storage.EngineOptions;
import io.twinsite.storage.FreeSpace;
import io.twinsite.storage.ReadScope;
import io.twinsite.storage.ScrubProgress;
import io.twinsite.storage.ShardStorage;
import io.twinsite.storage.StorageEngine;
import io.twinsite.storage.StorageException;
import io.twinsite.storage.changes.ChangeFiles;
import io.twinsite.storage.changes.ChangeRetention;
import io.twinsite.storage.disk.DiskScheduler;
import io.twinsite.storage.engine.BufferedShard;
import io.twinsite.storage.index.IndexFiles;
import io.twinsite.storage.index.IndexFlusher;
import io.twinsite.storage.index.IndexScrubber;
import io.twinsite.storage.index.PartitionIndex;
import io.twinsite.storage.keyvalue.KeySpace;
import io.twinsite.storage.keyvalue.KeyValueStore;
import io.twinsite.storage.segment.Location;
import io.twinsite.storage.segment.LogSegment;
import io.twinsite.storage.segment.LogSegments;
import io.twinsite.storage.segment.Prefetcher;
import io.twinsite.storage.segment.RecordLocator;
import io.twinsite.storage.segment.SegmentAppender;
import io.twinsite.storage.segment.SegmentDisk;
import io.twinsite.storage.segment.SegmentTable;
import io.twinsite.storage.segment.SharedLog;
import io.twinsite.storage.segment.SnapshotFiles;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Keeps documents in the log and in segment files, and their index in index files. RocksDB holds everything else, and commits each flush. */
public final class LogStructuredEngine implements StorageEngine {
    private static final int STORE_READ_THREAD_COUNT = 8;
    private static final byte[] SEED_KEY = new KeySpace(0, KeySpace.FINGERPRINT_SEED).getStartKey();

    private final Deque<AutoCloseable> resources = new ArrayDeque<>();
    private final List<BufferedShard> shards = new ArrayList<>();
    private final EngineEnvironment environment;
    private final KeyValueStore store;
    private final SegmentTable segments;
    private final @Nullable LogSegments logSegments;
    private final IndexFiles indexFiles;
    private final SnapshotFiles snapshotFiles;
    private final ChangeFiles changeFiles;
    private final GarbageCollector garbageCollector;

    /**
     * Opens or creates the engine in the existing {@code directory}. A damaged or missing segment fails only the reads of
     * its records.
     *
     * @throws CorruptionException if the store is damaged or missing
     */
    public LogStructuredEngine(Path directory, EngineOptions options, SharedLog log) {
        this(new FileEnvironment(directory, options), options, Location.MAX_SEGMENT_BYTES, log);
    }

    /** Opens or creates an engine without a log, which copies every record. */
    public LogStructuredEngine(Path directory, EngineOptions options) {
        this(new FileEnvironment(directory, options), options, Location.MAX_SEGMENT_BYTES);
    }

    LogStructuredEngine(Path directory, EngineOptions options, int segmentBytes) {
        this(new FileEnvironment(directory, options), options, segmentBytes);
    }

    LogStructuredEngine(EngineEnvironment environment, EngineOptions options, int segmentBytes) {
        this(environment, options, segmentBytes, null);
    }

    /** Opens or creates the engine in {@code environment}, with segments that are full at {@code segmentBytes}. */
    public LogStructuredEngine(
            EngineEnvironment environment, EngineOptions options, int segmentBytes, @Nullable SharedLog log) {
        this.environment = environment;
        try {
            store = addResource(environment.openStore());
            SegmentDisk disk = environment.openSegmentDisk();
            DiskScheduler diskScheduler = environment.getDiskScheduler();

            segments = addResource(new SegmentTable(disk, diskScheduler));
            logSegments = log == null ? null : new LogSegments(segments, log, diskScheduler);
            snapshotFiles = new SnapshotFiles(
                    disk, diskScheduler, environment.createExecutor("engine-snapshot", 1), segments, segmentBytes);
            indexFiles = new IndexFiles(environment.openIndexDisk(), diskScheduler);
            changeFiles = new ChangeFiles(
                    environment.openChangeDisk(), diskScheduler, ChangeRetention.createDefault(options.shardCount()));
            garbageCollector = startShards(options, segmentBytes);
        } catch (RuntimeException exception) {
            close();
            throw exception;
        }
    }

    @Override
    public ShardStorage getShard(int shardIndex) {
        return shards.get(shardIndex);
    }

    @Override
    public long getDiskBytes() {
        return store.getDiskBytes() + segments.getDiskBytes() + indexFiles.getDiskBytes() + changeFiles.getDiskBytes();
    }

    @Override
    public long getLiveBytes() {
        return segments.getLiveBytes();
    }

    public DiskScheduler getDiskScheduler() {
        return environment.getDiskScheduler();
    }

    @Override
    public long getUnflushedBytes() {
        return shards.stream().mapToLong(BufferedShard::getUnflushedBytes).sum();
    }

    @Override
    public void setFreeSpace(FreeSpace space) {
        store.setSpaceScarce(space.isScarce());
        garbageCollector.setFreeSpace(space);
        snapshotFiles.setFreeSpace(space);
        changeFiles.setFreeSpace(space);
    }

    @Override
    public ScrubProgress getScrubProgress() {
        return garbageCollector.getScrubProgress();
    }

    @Override
    public ScrubProgress getKeyValueScrubProgress() {
        return store.getScrubProgress();
    }

    @Override
    public void close() {
        environment.stopThreads();
        try {
            while (!resources.isEmpty()) {
                resources.pop().close();
            }
        } catch (Exception exception) {
            throw StorageException.wrapFailure("cannot close the engine", exception);
        }
    }

    private GarbageCollector startShards(EngineOptions options, int segmentBytes) {
        List<PartitionIndex> indexes = recoverIndexes(options.partitionCount());
        var epochs = new ReclamationEpochs(options.shardCount());
        var compactor = addResource(new SegmentCompactor(segments, indexes));
        var sorter = new SegmentSorter(compactor, getDiskScheduler(), options.flushInterval());
        var scrubber = new SegmentScrubber(
                segments, indexes, compactor, epochs, environment.createScrubTracker(), options.flushInterval());
        var indexScrubber = addResource(new IndexScrubber(
                indexFiles, options.flushInterval(), environment.getClock().getNanos()));
        var scanThreads = environment.createExecutor("engine-readahead", Prefetcher.SCAN_THREAD_COUNT);
        var shared = new SharedComponents(
                segments,
                indexes,
                loadFingerprintHasher(),
                new Prefetcher(segments, environment.createExecutor("engine-prefetch", Prefetcher.THREAD_COUNT)),
                new Prefetcher(segments, scanThreads),
                scanThreads,
                new FileOrderScans(segments, epochs),
                epochs,
                new GarbageCollector(
                        segments,
                        indexes,
                        compactor,
                        sorter,
                        scrubber,
                        indexFiles,
                        indexScrubber,
                        epochs,
                        segmentBytes,
                        options.flushInterval()));
        var storeThreads = environment.createExecutor("engine-store-read", STORE_READ_THREAD_COUNT);
        for (int shardIndex = 0; shardIndex < options.shardCount(); shardIndex++) {
            var readScope = new ReadScope();

            List<PartitionIndex> shardIndexes = IntStream.iterate(
                            shardIndex,
                            partition -> partition < indexes.size(),
                            partition -> partition + options.shardCount())
                    .mapToObj(indexes::get)
                    .toList();
            var backend = new SegmentBackend(
                    shardIndex,
                    shared,
                    logSegments == null ? RecordLocator.NONE : logSegments.createLocator(shardIndex),
                    addResource(new SegmentAppender(segments, segmentBytes)),
                    addResource(new IndexFlusher(indexFiles, shardIndexes, options.flushBytes())),
                    readScope);
            var shard = new BufferedShard(
                    shardIndex,
                    options,
                    store,
                    backend,
                    environment.createExecutor("engine-flush-" + shardIndex, 1),
                    snapshotFiles,
                    changeFiles,
                    readScope,
                    storeThreads);
            shards.add(shard);
        }
        // A scan may read the buffers of the shards, so it closes first.
        var _ = addResource(shared.scans());
        if (logSegments != null) {
            logSegments.attachToLog();
        }
        environment.startLoop("engine-gc", shared.garbageCollector()::runRound);
        return shared.garbageCollector();
    }

    private List<PartitionIndex> recoverIndexes(int partitionCount) {
        List<PartitionIndex> indexes = IntStream.range(0, partitionCount)
                .mapToObj(partition -> addResource(new PartitionIndex(partition, segments)))
                .toList();
        environment.runInParallel(indexes.stream()
                .<Runnable>map(index ->
                        () -> store.getDamage().runOrRecordDamage(() -> index.recoverEntries(store, indexFiles)))
                .toList());
        return indexes;
    }

    private Hasher64 loadFingerprintHasher() {
        byte[] storedSeed = store.getValue(SEED_KEY);
        var seed = ByteBuffer.wrap(storedSeed == null ? createSeed() : storedSeed);
        return Hashing.polymurHash2_0(0, seed.getLong(), seed.getLong());
    }

    private byte[] createSeed() {
        // The log outlives an engine that was quarantined.
        long segmentCount = segments.listSegments().stream()
                .filter(segment -> !(segment instanceof LogSegment))
                .count();
        if (segmentCount > 0) {
            throw new CorruptionException("the engine has segments but no index: segmentCount=" + segmentCount);
        }
        byte[] seed = new byte[2 * Long.BYTES];
        environment.getRandom().nextBytes(seed);
        store.commitBatch(batch -> batch.putValue(SEED_KEY, seed));
        return seed;
    }

    /** Registers {@code resource} to be closed before those added earlier. */
    private <T extends AutoCloseable> T addResource(T resource) {
        resources.push(resource);
        return resource;
    }
}
