package io.twinsite.storage.keyvalue;

import io.twinsite.storage.StorageException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.ChecksumType;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompactionOptionsUniversal;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.Env;
import org.rocksdb.Filter;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileManager;
import org.rocksdb.WriteBufferManager;

/** Owns RocksDB's native option objects, and maps key spaces to column families. */
public final class RocksConfiguration implements AutoCloseable {
    private static final int BLOOM_BITS_PER_KEY = 10;
    private static final int AUTOMATIC_SHARD_BITS = -1;
    private static final double INDEX_AND_FILTER_CACHE_FRACTION = 0.5;
    private static final int BACKGROUND_JOB_COUNT = 4;
    private static final int TIERED_SORTED_RUN_COUNT = 8;
    private static final int TIERED_EXTRA_SPACE_PERCENT = 50;
    private static final int INFO_LOG_FILE_COUNT = 3;
    private static final long WRITEBACK_BYTES = 256L << 10;
    private static final long DELETION_STEP_BYTES = 512L << 10;
    private static final long DELETION_BYTES_PER_SECOND = 64L << 20;

    /** Deletions are not paced while the files that wait for one exceed this fraction of all files, themselves included. */
    private static final double MAX_TRASH_RATIO = 0.8;

    private static final long MEMTABLE_BYTES = 32L << 20;

    /**
     * The inbound streams wait once two memtables of conflict records are full. The others take what was admitted by then,
     * without a write stall. The default family has as many, because its flushes wait behind those.
     */
    private static final int CONFLICT_MEMTABLE_COUNT = 6;

    /** Their flushes wait likewise. An outage beside a slow disk keeps all of them full, so there are fewer. */
    private static final int MUTATION_MEMTABLE_COUNT = 3;

    private static final long MIN_BLOB_BYTES = 128L << 10;
    private static final long MIN_MUTATION_BLOB_BYTES = 2L << 10;
    private static final long MAX_LOG_BYTES = 128L << 20;

    static {
        RocksLibrary.loadLibrary();
    }

    private final DBOptions databaseOptions = new DBOptions()
            .setCreateIfMissing(true)
            .setCreateMissingColumnFamilies(true)
            .setMaxBackgroundJobs(BACKGROUND_JOB_COUNT)
            // Waiting for each step's writeback keeps the disk's queue short for the write-ahead log's commits.
            .setBytesPerSync(WRITEBACK_BYTES)
            .setWalBytesPerSync(WRITEBACK_BYTES)
            .setStrictBytesPerSync(true)
            .setWritableFileMaxBufferSize(WRITEBACK_BYTES)
            .setMaxTotalWalSize(MAX_LOG_BYTES)
            .setAllowFAllocate(false)
            .setAvoidFlushDuringShutdown(true)
            // A start on a full disk has no room for a second copy of the log.
            .setAvoidFlushDuringRecovery(true)
            .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
            .setKeepLogFileNum(INFO_LOG_FILE_COUNT);
    private final Filter bloomFilter = new BloomFilter(BLOOM_BITS_PER_KEY);
    private final SstFileManager fileManager = createFileManager();
    private final Cache blockCache;
    private final WriteBufferManager memtableManager;
    private final List<ColumnFamilyDescriptor> families = new ArrayList<>();
    private final int[] familyIndexBySpace = new int[Byte.MAX_VALUE];
    private boolean areCompactionsEnabled = true;
    private boolean isReadOnly;

    /**
     * Configures a default family, which holds most record tables, and families for spilled mutations and conflict records.
     *
     * @param cacheBytes the memory for the memtables and for all blocks of tables, indexes and filters included
     */
    public RocksConfiguration(long cacheBytes) {
        databaseOptions.setSstFileManager(fileManager);
        blockCache = new LRUCache(
                cacheBytes, AUTOMATIC_SHARD_BITS, /* strictCapacityLimit= */ false, INDEX_AND_FILTER_CACHE_FRACTION);
        memtableManager = new WriteBufferManager(Math.max(MEMTABLE_BYTES, cacheBytes / 2), blockCache);
        databaseOptions.setWriteBufferManager(memtableManager);
        separateLargeValues(addFamily("default").setCompressionType(CompressionType.LZ4_COMPRESSION))
                .setMaxWriteBufferNumber(CONFLICT_MEMTABLE_COUNT);
        // A backlog is deleted in the order of its writing, so its blob files become garbage as a whole. Compactions
        // move only its keys, and leave the disk to the write-ahead log. SpaceReclaimer handles the exceptions.
        separateLargeValues(addTieredFamily("mutations", KeySpace.MUTATIONS))
                .setMaxWriteBufferNumber(MUTATION_MEMTABLE_COUNT)
                .setMinBlobSize(MIN_MUTATION_BLOB_BYTES)
                .setEnableBlobGarbageCollection(false);
        // A flush writes the new records of all partitions to one blob file, so a purge by time frees whole files.
        separateLargeValues(addFamily("conflicts", KeySpace.CONFLICT_RECORDS, KeySpace.CONFLICT_COPIES)
                        .setCompressionType(CompressionType.LZ4_COMPRESSION))
                .setMaxWriteBufferNumber(CONFLICT_MEMTABLE_COUNT)
                .setMinBlobSize(0)
                .setBlobFileSize(MEMTABLE_BYTES)
                .setEnableBlobGarbageCollection(false);
    }

    /** Like {@link #addFamily}, with the compaction style that rewrites large values least often. */
    public ColumnFamilyOptions addTieredFamily(String name, int... spaceIds) {
        try (var compaction = new CompactionOptionsUniversal()) {
            return addFamily(name, spaceIds)
                    .setCompactionStyle(CompactionStyle.UNIVERSAL)
                    .setLevel0FileNumCompactionTrigger(TIERED_SORTED_RUN_COUNT)
                    .setCompactionOptionsUniversal(
                            compaction.setMaxSizeAmplificationPercent(TIERED_EXTRA_SPACE_PERCENT));
        }
    }

    /** Adds an uncompressed column family that holds {@code spaceIds}, and returns its options for tuning. */
    public ColumnFamilyOptions addFamily(String name, int... spaceIds) {
        var options = new ColumnFamilyOptions()
                .setWriteBufferSize(MEMTABLE_BYTES)
                .setCompressionType(CompressionType.NO_COMPRESSION)
                .setTableFormatConfig(
                        createTableConfig().setFilterPolicy(bloomFilter).setPartitionFilters(true));
        for (int spaceId : spaceIds) {
            familyIndexBySpace[spaceId] = families.size();
        }
        families.add(new ColumnFamilyDescriptor(name.getBytes(StandardCharsets.UTF_8), options));
        return options;
    }

    /** Returns the options for tuning. */
    public DBOptions getDatabaseOptions() {
        return databaseOptions;
    }

    /** Call it after adding the families. */
    RocksConfiguration disableCompactions() {
        areCompactionsEnabled = false;
        families.forEach(family -> family.getOptions().setDisableAutoCompactions(true));
        return this;
    }

    /** Opens the database for reading only, and lets a table file that does not open fail only the reads that need it. */
    RocksConfiguration tolerateDamagedFiles() {
        isReadOnly = true;
        databaseOptions.setParanoidChecks(false).setCreateIfMissing(false).setCreateMissingColumnFamilies(false);
        // A scan needs no filter, so damage to one loses nothing.
        families.forEach(family -> family.getOptions().setTableFormatConfig(createTableConfig()));
        return disableCompactions();
    }

    boolean areCompactionsEnabled() {
        return areCompactionsEnabled;
    }

    boolean isReadOnly() {
        return isReadOnly;
    }

    List<ColumnFamilyDescriptor> getFamilies() {
        return families;
    }

    int getFamilyIndex(int spaceId) {
        return familyIndexBySpace[spaceId];
    }

    @Override
    public void close() {
        families.forEach(family -> family.getOptions().close());
        databaseOptions.close();
        bloomFilter.close();
        memtableManager.close();
        blockCache.close();
        fileManager.close();
    }

    private BlockBasedTableConfig createTableConfig() {
        return new BlockBasedTableConfig()
                // Unlike RocksDB's default checksum, CRC32C locates a flipped bit.
                .setChecksumType(ChecksumType.kCRC32c)
                .setBlockCache(blockCache)
                // Otherwise each open table holds its index and its filter outside the cache.
                .setCacheIndexAndFilterBlocks(true)
                .setCacheIndexAndFilterBlocksWithHighPriority(true)
                // A cache miss then reads 4 KiB of an index or a filter, and not its megabyte.
                .setIndexType(IndexType.kTwoLevelIndexSearch);
    }

    // Deleting a large file at once can block the disk while its blocks are discarded.
    private static SstFileManager createFileManager() {
        try {
            return new SstFileManager(
                    Env.getDefault(), null, DELETION_BYTES_PER_SECOND, MAX_TRASH_RATIO, DELETION_STEP_BYTES);
        } catch (RocksDBException exception) {
            throw new StorageException("cannot create RocksDB's file manager", exception);
        }
    }

    // A seek reads one whole block of each table file, even if its key is absent, so no block may hold megabytes.
    private static ColumnFamilyOptions separateLargeValues(ColumnFamilyOptions options) {
        return options.setEnableBlobFiles(true)
                .setMinBlobSize(MIN_BLOB_BYTES)
                .setBlobCompressionType(options.compressionType())
                .setEnableBlobGarbageCollection(true)
                .setBlobGarbageCollectionAgeCutoff(1);
    }
}
