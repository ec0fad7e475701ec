package io.twinsite.shard;

import io.twinsite.partition.shard.StoreSettings;
import io.twinsite.raft.RaftSettings;
import io.twinsite.replicator.api.ReplicatorSettings;
import io.twinsite.shard.peer.NodeId;

/**
 * The settings that all shards of one node share.
 *
 * @param maxWalBytes the size of the write-ahead log above which it is compacted even past a follower that is catching up
 */
public record ShardSettings(
        NodeId self,
        int partitionCount,
        int shardCount,
        long maxWalBytes,
        RaftSettings raft,
        StoreSettings store,
        ReplicatorSettings replicator) {}
