package io.twinsite.server.kv;

import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.ImmediateEventExecutor;
import io.twinsite.model.Key;
import io.twinsite.model.MapRevision;
import io.twinsite.model.NodeClock;
import io.twinsite.model.Site;
import io.twinsite.partition.Partition;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.api.Verdict;
import io.twinsite.partition.compression.CompressionSettings;
import io.twinsite.partition.compression.DictionaryRegistry;
import io.twinsite.partition.shard.ShardContext;
import io.twinsite.partition.shard.StoreSettings;
import io.twinsite.protocol.config.ClusterFile;
import io.twinsite.protocol.kv.ClusterMap;
import io.twinsite.raft.ReadIndexCallback;
import io.twinsite.raft.ReplicatedLog;
import io.twinsite.recovery.ReplicaRecovery;
import io.twinsite.scheduler.MemoryBudget;
import io.twinsite.server.collection.CollectionManifest;
import io.twinsite.server.collection.ManifestSource;
import io.twinsite.shard.admission.FairShare;
import io.twinsite.shard.admission.RequestBatch;
import io.twinsite.storage.EngineOptions;
import io.twinsite.storage.memory.MemoryEngine;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** A real partition in memory, whose log commits each entry one turn after it is proposed. */
final class PartitionBackend implements KvBackend, ManifestSource, ReplicatedLog, NodeClock {
    private static final StoreSettings SETTINGS = StoreSettings.DEFAULTS.withMemoryBudgets(64 << 20, 4096);
    private static final long EPOCH_NANOS = 1_800_000_000_000_000_000L;

    private final ArrayDeque<Runnable> completions = new ArrayDeque<>();
    private final DictionaryRegistry dictionaries = new DictionaryRegistry(CompressionSettings.DEFAULTS, Runnable::run);
    private final ShardContext context;
    private final Partition partition;
    private long lastIndex;
    private long nowNanos;

    PartitionBackend() {
        var storage = new MemoryEngine(EngineOptions.createDefault(1, 1)).getShard(0);
        context = new ShardContext(Site.EAST, this, new SplittableRandom(1), SETTINGS, storage, dictionaries, _ -> {});
        partition = new Partition(0, context, this, ReplicaRecovery::new);
        partition.apply(++lastIndex, new byte[0], 0);
        partition.onLeadershipAcquired(1);
    }

    void runUntilIdle(Duration elapsed) {
        nowNanos += elapsed.toNanos();
        context.tick();
        for (context.flush(); !completions.isEmpty(); context.flush()) {
            completions.remove().run();
        }
    }

    void close() {
        dictionaries.close();
    }

    @Override
    public long propose(byte[] payload, int length) {
        long index = ++lastIndex;
        completions.add(() -> partition.apply(index, payload, payload.length));
        return index;
    }

    @Override
    public void requestReadIndex(ReadIndexCallback callback) {
        completions.add(() -> callback.onReadIndex(true));
    }

    @Override
    public long getWallNanos() {
        return EPOCH_NANOS + nowNanos;
    }

    @Override
    public long getMonotonicNanos() {
        return nowNanos;
    }

    @Override
    public int getPartitionCount() {
        return 1;
    }

    @Override
    public int getShardCount() {
        return 1;
    }

    @Override
    public EventExecutor getShardExecutor(int shardIndex) {
        return ImmediateEventExecutor.INSTANCE;
    }

    @Override
    public MemoryBudget getShardMemory(EventExecutor shardExecutor) {
        return MemoryBudget.createRoot("shard", 1 << 30);
    }

    @Override
    public FairShare getFairShare(int shardIndex) {
        return new FairShare();
    }

    @Override
    public LongSupplier getFlushInterval(EventExecutor shardExecutor) {
        return () -> 0;
    }

    @Override
    public void submitBatch(int shardIndex, RequestBatch batch) {
        for (int index = 0; index < batch.getRequestCount(); index++) {
            Request request = batch.getRequest(index);
            Consumer<Response> callback = batch.getCallback(index);
            completions.add(() -> partition.submit(request, callback));
        }
    }

    @Override
    public Executor getLookupExecutor() {
        return Runnable::run;
    }

    @Override
    public CompletableFuture<Verdict> findVerdict(Key key, long timestamp) {
        return CompletableFuture.completedFuture(Verdict.PENDING);
    }

    @Override
    public MapRevision getMapRevision() {
        return new MapRevision(MapRevision.FIRST_EPOCH, 0);
    }

    @Override
    public long getFailoverCount() {
        return 0;
    }

    @Override
    public ClusterMap createClusterMap() {
        return new ClusterMap(getMapRevision(), false, List.of(), List.of(), new int[] {ClusterMap.NO_LEADER});
    }

    @Override
    public void addMapListener(Runnable listener) {}

    @Override
    public String getBucket() {
        return ClusterFile.DEFAULT_BUCKET;
    }

    @Override
    public ManifestSource getManifests() {
        return this;
    }

    @Override
    public CollectionManifest getCachedManifest() {
        return CollectionManifest.EMPTY;
    }

    @Override
    public CompletableFuture<CollectionManifest> refreshManifest() {
        return CompletableFuture.completedFuture(CollectionManifest.EMPTY);
    }
}
