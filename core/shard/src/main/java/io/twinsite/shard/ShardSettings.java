package io.twinsite.shard;

import io.twinsite.partition.shard.StoreSettings;
import io.twinsite.raft.RaftSettings;
import io.twinsite.replicator.api.ReplicatorSettings;
import io.twinsite.shard.peer.NodeId;
import io.twinsite.shard.space.RetentionPolicy;

/**
 * The settings that all shards of one node share.
 *
 * @param retention how much of the write-ahead log each shard keeps for replicas that are behind
 */
public record ShardSettings(
        NodeId self,
        int partitionCount,
        int shardCount,
        RetentionPolicy retention,
        RaftSettings raft,
        StoreSettings store,
        ReplicatorSettings replicator) {}
