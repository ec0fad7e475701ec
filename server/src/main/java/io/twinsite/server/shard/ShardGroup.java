package io.twinsite.server.shard;

import io.twinsite.model.LatencyHistogram;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import io.twinsite.server.peer.PeerChannel;
import io.twinsite.shard.Shard;
import io.twinsite.shard.admission.RequestBatch;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/** Gives any thread access to a node's shards. Functions run on the shard's thread, so they must be short. */
public final class ShardGroup {
    private final List<ShardRunner> runners;
    private final int partitionCount;

    public ShardGroup(List<ShardRunner> runners, int partitionCount) {
        this.runners = List.copyOf(runners);
        this.partitionCount = partitionCount;
    }

    /**
     * Passes {@code request} to this node's replica. {@code callback} runs once, on the partition's shard thread and
     * possibly during this call, and must neither block nor throw. A node without a replica answers as not the leader.
     */
    public void submitRequest(Request request, Consumer<Response> callback) {
        runners.get(request.key().getPartition(partitionCount) % runners.size()).submitRequest(request, callback);
    }

    /** Like {@link #submitRequest} for each request, on the thread of their shard. Keeps no reference to {@code batch}. */
    public void submitBatch(int shardIndex, RequestBatch batch) {
        runners.get(shardIndex).submitBatch(batch);
    }

    public ShardRunner getRunner(int shardIndex) {
        return runners.get(shardIndex);
    }

    public <T> CompletableFuture<T> callShard(int shardIndex, Function<Shard, T> function) {
        return runners.get(shardIndex).callShard(function);
    }

    /** Returns the results in shard order. */
    public <T> CompletableFuture<List<T>> callAllShards(Function<Shard, T> function) {
        List<CompletableFuture<T>> calls =
                runners.stream().map(runner -> runner.callShard(function)).toList();
        return CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> calls.stream().map(CompletableFuture::join).toList());
    }

    /** Returns every shard's histogram of {@code stage}, without waiting for the shards. */
    public List<LatencyHistogram> listHistograms(ShardLatencies.Stage stage) {
        return runners.stream()
                .map(runner -> runner.getLatencies().getHistogram(stage))
                .toList();
    }

    /** Returns the longest {@link io.twinsite.scheduler.RoundSchedule#getSyncDelayNanos} of the shards. */
    public long findSyncDelayNanos(long elapsedNanos) {
        long delayNanos = 0;
        for (ShardRunner runner : runners) {
            delayNanos = Math.max(delayNanos, runner.getRounds().getSyncDelayNanos(elapsedNanos));
        }
        return delayNanos;
    }

    public List<PeerChannel> listPeerChannels() {
        return runners.stream().map(ShardRunner::getPeerChannel).toList();
    }

    /** Runs {@code action} on every shard. */
    public CompletableFuture<?> updateAllShards(Consumer<Shard> action) {
        return callAllShards(shard -> {
            action.accept(shard);
            return shard.getIndex();
        });
    }
}
