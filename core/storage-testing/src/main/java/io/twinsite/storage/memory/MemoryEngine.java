package io.twinsite.storage.memory;

import io.twinsite.storage.EngineClock;
import io.twinsite.storage.EngineOptions;
import io.twinsite.storage.PartitionStorage;
import io.twinsite.storage.ShardStorage;
import io.twinsite.storage.StorageEngine;
import io.twinsite.storage.changes.ChangeFiles;
import io.twinsite.storage.changes.ChangeRetention;
import io.twinsite.storage.disk.DiskScheduler;
import io.twinsite.storage.engine.BufferedShard;
import io.twinsite.storage.engine.KeyValueDocuments;
import io.twinsite.storage.segment.SegmentDisk;
import io.twinsite.storage.segment.SnapshotFiles;
import java.util.ArrayList;
import java.util.List;

/**
 * A deterministic engine that runs the production buffering, flush and snapshot code without a disk or a thread. A flush
 * commits in the tick that starts it, and is reported by the next.
 */
public final class MemoryEngine implements StorageEngine {
    private final EngineOptions options;
    private final MemoryKeyValueStore store;
    private final MemoryDisk changeDisk;
    private final List<ShardStorage> shards = new ArrayList<>();
    private final List<Runnable> stalledFlushes = new ArrayList<>();
    private boolean isFlushStalled;

    public MemoryEngine(EngineOptions options) {
        this(options, new MemoryKeyValueStore(), new MemoryDisk());
    }

    private MemoryEngine(EngineOptions options, MemoryKeyValueStore store, MemoryDisk changeDisk) {
        this(options, store, changeDisk, changeDisk);
    }

    private MemoryEngine(
            EngineOptions options, MemoryKeyValueStore store, MemoryDisk changeDisk, SegmentDisk changeDiskView) {
        this.options = options;
        this.store = store;
        this.changeDisk = changeDisk;
        var diskScheduler = new DiskScheduler(EngineClock.SYSTEM);
        var snapshotFiles = new SnapshotFiles(new MemoryDisk(), diskScheduler, Runnable::run);
        var changeFiles =
                new ChangeFiles(changeDiskView, diskScheduler, ChangeRetention.createDefault(options.shardCount()));
        for (int shardIndex = 0; shardIndex < options.shardCount(); shardIndex++) {
            shards.add(new BufferedShard(
                    shardIndex,
                    options,
                    store,
                    KeyValueDocuments::new,
                    this::executeFlush,
                    snapshotFiles,
                    changeFiles));
        }
    }

    @Override
    public ShardStorage getShard(int shardIndex) {
        return shards.get(shardIndex);
    }

    public MemoryKeyValueStore getStore() {
        return store;
    }

    public MemoryDisk getChangeDisk() {
        return changeDisk;
    }

    public PartitionStorage getPartition(int partition) {
        return getShard(partition % shards.size()).getPartition(partition);
    }

    /** Completes any flush in progress, then flushes the remaining changes of every shard. */
    public void flushShards() {
        for (ShardStorage shard : shards) {
            shard.requestFlush();
            shard.tick(0, _ -> {});
            shard.tick(0, _ -> {});
        }
    }

    /** Holds back commits while {@code isStalled} is true, as a slow disk does. */
    public void setFlushStalled(boolean isStalled) {
        isFlushStalled = isStalled;
        while (!isStalled && !stalledFlushes.isEmpty()) {
            stalledFlushes.removeFirst().run();
        }
    }

    /** Returns an independent engine with only the flushed state: this engine after a crash, or a copy of its disk. */
    public MemoryEngine copyDurableState() {
        return copyDurableState(options);
    }

    /** Like {@link #copyDurableState()}, but reopens the copy with {@code newOptions}. */
    public MemoryEngine copyDurableState(EngineOptions newOptions) {
        return new MemoryEngine(newOptions, store.copyStore(), changeDisk.copyDisk());
    }

    /** Like {@link #copyDurableState(EngineOptions)}, but the copy keeps its recent changes on {@code otherChangeDisk}. */
    public MemoryEngine copyDurableState(EngineOptions newOptions, SegmentDisk otherChangeDisk) {
        return new MemoryEngine(newOptions, store.copyStore(), new MemoryDisk(), otherChangeDisk);
    }

    @Override
    public long getDiskBytes() {
        return store.getDiskBytes();
    }

    @Override
    public void close() {}

    private void executeFlush(Runnable flush) {
        if (isFlushStalled) {
            stalledFlushes.add(flush);
        } else {
            flush.run();
        }
    }
}
