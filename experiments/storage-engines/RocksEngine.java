import io.twinsite.storage.EngineOptions;
import io.twinsite.storage.ShardStorage;
import io.twinsite.storage.StorageEngine;
import io.twinsite.storage.engine.BufferedShard;
import io.twinsite.storage.engine.KeyValueDocuments;
import io.twinsite.storage.keyvalue.RocksConfiguration;
import io.twinsite.storage.keyvalue.RocksStore;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.FlushOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/** Keeps everything in RocksDB, without RocksDB's log: each commit flushes all column families atomically. */
public final class RocksEngine implements StorageEngine {
    private final ExecutorService flushThreads = Executors.newCachedThreadPool(
            Thread.ofPlatform().name("engine-flush-", 0).daemon().factory());
    private final RocksStore store;
    private final List<BufferedShard> shards;

    public RocksEngine(Path directory, EngineOptions options) {
        var configuration = new RocksConfiguration(options.cacheBytes());
        configuration.getDatabaseOptions().setAtomicFlush(true);
        configuration.addFamily("metadata", KeyValueDocuments.METADATA_SPACE_ID);
        configuration.addTieredFamily("content", KeyValueDocuments.CONTENT_SPACE_ID);
        store = new RocksStore(directory, configuration) {
            @Override
            protected void writeDurably(RocksDB target, WriteBatch batch, List<ColumnFamilyHandle> allFamilies)
                    throws RocksDBException {
                try (var writeOptions = new WriteOptions().setDisableWAL(true);
                        var flushOptions = new FlushOptions().setWaitForFlush(true)) {
                    target.write(writeOptions, batch);
                    target.flush(flushOptions, allFamilies);
                }
            }
        };
        var snapshotFiles = new SnapshotFiles(new SegmentDirectory(directory), EngineClock.SYSTEM, Runnable::run);
        shards = IntStream.range(0, options.shardCount())
                .mapToObj(index ->
                        new BufferedShard(index, options, store, KeyValueDocuments::new, flushThreads, snapshotFiles))
                .toList();
    }

    @Override
    public ShardStorage getShard(int shardIndex) {
        return shards.get(shardIndex);
    }

    @Override
    public long getDiskBytes() {
        return store.getDiskBytes();
    }

    @Override
    public void close() {
        flushThreads.close();
        store.close();
    }
}
