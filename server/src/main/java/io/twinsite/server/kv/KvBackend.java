package io.twinsite.server.kv;

import io.netty.util.concurrent.EventExecutor;
import io.twinsite.model.Key;
import io.twinsite.model.MapRevision;
import io.twinsite.partition.api.Verdict;
import io.twinsite.protocol.kv.ClusterMap;
import io.twinsite.protocol.kv.KvStatus;
import io.twinsite.scheduler.MemoryBudget;
import io.twinsite.server.collection.ManifestSource;
import io.twinsite.shard.admission.FairShare;
import io.twinsite.shard.admission.RequestBatch;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/** What the KV port needs from its node. Thread-safe. */
interface KvBackend {
    String getBucket();

    ManifestSource getManifests();

    int getPartitionCount();

    /** Partition {@code p} belongs to shard {@code p % shardCount}. */
    int getShardCount();

    EventExecutor getShardExecutor(int shardIndex);

    /** Returns the root budget of the shard that runs on {@code shardExecutor}. */
    MemoryBudget getShardMemory(EventExecutor shardExecutor);

    FairShare getFairShare(int shardIndex);

    /** Returns the least nanoseconds between two flushes of a connection on {@code shardExecutor}, for use on that executor. */
    LongSupplier getFlushInterval(EventExecutor shardExecutor);

    /** Runs {@code task} on the executor of the shard, in time for its next round. */
    default void executeBeforeRound(int shardIndex, Runnable task) {
        getShardExecutor(shardIndex).execute(task);
    }

    /** Called on the executor of the shard. Keeps no reference to {@code batch}. */
    void submitBatch(int shardIndex, RequestBatch batch);

    /** Returns the executor that parses large bodies for lookups. */
    Executor getLookupExecutor();

    /** Finds the verdict of one of this site's writes, or fails with a {@link RefusedException}. */
    CompletableFuture<Verdict> findVerdict(Key key, long timestamp);

    default DcpBackend getDcpBackend() {
        throw new RefusedException(KvStatus.NOT_SUPPORTED, "this node has no change feed");
    }

    /** Returns the revision that {@link #createClusterMap} would report, without building the map. */
    MapRevision getMapRevision();

    /** Returns a number that rises once the map reflects that a node has lost its last partition without a handover. */
    long getFailoverCount();

    ClusterMap createClusterMap();

    void addMapListener(Runnable listener);
}
