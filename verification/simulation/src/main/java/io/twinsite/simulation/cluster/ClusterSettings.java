package io.twinsite.simulation.cluster;

import io.twinsite.partition.compression.CompressionSettings;
import io.twinsite.partition.shard.StoreSettings;
import io.twinsite.raft.RaftSettings;
import io.twinsite.replicator.api.ReplicatorSettings;
import io.twinsite.shard.ShardSettings;
import io.twinsite.shard.peer.NodeId;
import io.twinsite.shard.space.RetentionPolicy;
import io.twinsite.storage.EngineOptions;
import io.twinsite.storage.wal.WalOptions;
import java.time.Duration;
import java.util.List;

/**
 * One run's configuration. Buffers and thresholds are mostly tiny, so that a short run reaches the code for log
 * compaction, snapshots, fragmentation, elision, discarding and overload.
 *
 * @param shardCounts the values from which each boot of a node draws its shard count
 * @param wallClockResolution a coarse value makes the two sites issue equal timestamps
 */
public record ClusterSettings(
        int nodesPerSite,
        int partitionCount,
        List<Integer> shardCounts,
        Duration wallClockResolution,
        WalOptions wal,
        EngineOptions engine,
        int engineSegmentBytes,
        RaftSettings raft,
        StoreSettings store,
        ReplicatorSettings replicator,
        CompressionSettings compression,
        PlacementSettings placement) {

    /** Draws the settings. {@code nodesPerSite} is 0 for a random small cluster. */
    public static ClusterSettings drawSettings(Scheduler scheduler, int nodesPerSite) {
        int nodeCount = nodesPerSite > 0 ? nodesPerSite : scheduler.pickElement(List.of(3, 3, 3, 4, 5));
        int partitionCount =
                nodesPerSite > 0 ? 2 * Integer.highestOneBit(nodesPerSite) : scheduler.pickElement(List.of(1, 2, 4));
        int shardCount = Math.min(partitionCount, scheduler.pickElement(List.of(1, 2, 4)));
        return new ClusterSettings(
                nodeCount,
                partitionCount,
                scheduler.drawBoolean(0.3) ? List.of(1, 2, 3, 4) : List.of(shardCount),
                scheduler.pickElement(List.of(Duration.ofNanos(1), Duration.ofMillis(250))),
                new WalOptions(shardCount, 64 << 10, scheduler.pickElement(List.of(2, 4, 32))),
                EngineOptions.createDefault(partitionCount, shardCount)
                        .withFlushPolicy(
                                scheduler.pickElement(List.of(16 << 10, 1 << 20)),
                                Duration.ofMillis(scheduler.pickElement(List.of(50, 300, 5000)))),
                scheduler.pickElement(List.of(1 << 10, 4 << 10, 32 << 10)),
                drawRaftSettings(scheduler, partitionCount),
                drawStoreSettings(scheduler),
                new ReplicatorSettings(
                        ReplicatorSettings.DEFAULTS.frameInterval(),
                        ReplicatorSettings.DEFAULTS.acknowledgementInterval(),
                        scheduler.pickElement(List.of(Duration.ZERO, ReplicatorSettings.DEFAULTS.elisionThreshold()))),
                scheduler.drawBoolean(0.25)
                        ? new CompressionSettings(256, 8 << 10, Duration.ofMillis(500), Duration.ofSeconds(6))
                        : CompressionSettings.DEFAULTS,
                PlacementSettings.drawSettings(scheduler));
    }

    public ClusterSettings withShardCounts(List<Integer> newShardCounts) {
        return new ClusterSettings(
                nodesPerSite,
                partitionCount,
                newShardCounts,
                wallClockResolution,
                wal,
                engine,
                engineSegmentBytes,
                raft,
                store,
                replicator,
                compression,
                placement);
    }

    public boolean mayDiscardBodies() {
        return store.backlogBudgetBytes() < StoreSettings.DEFAULTS.backlogBudgetBytes();
    }

    int drawShardCount(Scheduler scheduler) {
        return shardCounts.size() == 1 ? shardCounts.getFirst() : scheduler.pickElement(shardCounts);
    }

    WalOptions toWalOptions(int shardCount) {
        return new WalOptions(shardCount, wal.segmentBytes(), wal.retainedSegmentCount());
    }

    ShardSettings toShardSettings(NodeId nodeId, int shardCount) {
        var retention = new RetentionPolicy(2L * wal.segmentBytes() * wal.retainedSegmentCount(), Long.MAX_VALUE);
        return new ShardSettings(nodeId, partitionCount, shardCount, retention, raft, store, replicator);
    }

    private static RaftSettings drawRaftSettings(Scheduler scheduler, int partitionCount) {
        var defaults = RaftSettings.createDefault(partitionCount);
        return new RaftSettings(
                defaults.groupIdLimit(),
                defaults.electionTimeoutMillis(),
                scheduler.pickElement(List.of(8 << 10, defaults.peerWindowBytes())),
                scheduler.pickElement(List.of(0L, defaults.entryCacheBytes())),
                scheduler.pickElement(List.of(1 << 10, defaults.snapshotChunkBytes())),
                scheduler.pickElement(List.of(1, defaults.maxConcurrentSnapshots())));
    }

    private static StoreSettings drawStoreSettings(Scheduler scheduler) {
        var defaults = StoreSettings.DEFAULTS;
        return defaults.withRetentions(Duration.ofMillis(scheduler.pickElement(List.of(1, 500, 60_000))), null)
                .withMemoryBudgets(scheduler.drawBoolean(0.2) ? 8 << 10 : defaults.maxPendingBytes(), 8 << 10)
                .withEntryFragmentBytes(scheduler.drawBoolean(0.4) ? 1 << 10 : defaults.entryFragmentBytes())
                .withBacklogBudget(scheduler.drawBoolean(0.2) ? 2 << 10 : defaults.backlogBudgetBytes());
    }
}
