package io.twinsite.server.kv;

import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.ImmediateEventExecutor;
import io.twinsite.model.Key;
import io.twinsite.model.MapRevision;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.api.Verdict;
import io.twinsite.protocol.config.ClusterFile;
import io.twinsite.protocol.kv.ClusterMap;
import io.twinsite.scheduler.MemoryBudget;
import io.twinsite.server.collection.CollectionManifest;
import io.twinsite.server.collection.ManifestSource;
import io.twinsite.shard.admission.FairShare;
import io.twinsite.shard.admission.RequestBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** Records requests, which the test then answers in any order. */
final class FakeBackend implements KvBackend, ManifestSource {
    CollectionManifest siteManifest = CollectionManifest.EMPTY;
    private CollectionManifest cachedManifest = CollectionManifest.EMPTY;

    final List<Request> requests = new ArrayList<>();
    final List<Runnable> lookupTasks = new ArrayList<>();
    final CompletableFuture<Verdict> verdict = new CompletableFuture<>();
    final FairShare fairShare = new FairShare();
    long flushIntervalNanos;

    /** The budget of the latest event loop. */
    MemoryBudget memory = MemoryBudget.createRoot("shard", 0);

    private final List<Consumer<Response>> callbacks = new ArrayList<>();
    private final List<Runnable> listeners = new ArrayList<>();
    private MapRevision revision = new MapRevision(MapRevision.FIRST_EPOCH, 1);
    private long failoverCount;

    void answerRequest(int index, Response response) {
        callbacks.get(index).accept(response);
    }

    Consumer<Response> getCallback(int index) {
        return callbacks.get(index);
    }

    void advanceRevision() {
        setRevision(new MapRevision(revision.epoch(), revision.counter() + 1));
    }

    void failOverNode() {
        advanceRevision();
        failoverCount++;
    }

    void setRevision(MapRevision newRevision) {
        revision = newRevision;
        listeners.forEach(Runnable::run);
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
        memory = MemoryBudget.createRoot("shard", 1 << 30);
        return memory;
    }

    @Override
    public FairShare getFairShare(int shardIndex) {
        return fairShare;
    }

    @Override
    public LongSupplier getFlushInterval(EventExecutor shardExecutor) {
        return () -> flushIntervalNanos;
    }

    @Override
    public void submitBatch(int shardIndex, RequestBatch batch) {
        for (int index = 0; index < batch.getRequestCount(); index++) {
            requests.add(batch.getRequest(index));
            callbacks.add(batch.getCallback(index));
        }
    }

    @Override
    public Executor getLookupExecutor() {
        return lookupTasks::add;
    }

    @Override
    public CompletableFuture<Verdict> findVerdict(Key key, long timestamp) {
        return verdict;
    }

    @Override
    public MapRevision getMapRevision() {
        return revision;
    }

    @Override
    public long getFailoverCount() {
        return failoverCount;
    }

    @Override
    public ClusterMap createClusterMap() {
        return new ClusterMap(
                revision, false, List.of(new ClusterMap.Node("127.0.0.1", 1, 2)), List.of(), new int[] {0});
    }

    @Override
    public void addMapListener(Runnable listener) {
        listeners.add(listener);
    }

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
        return cachedManifest;
    }

    @Override
    public CompletableFuture<CollectionManifest> refreshManifest() {
        cachedManifest = siteManifest;
        return CompletableFuture.completedFuture(siteManifest);
    }
}
