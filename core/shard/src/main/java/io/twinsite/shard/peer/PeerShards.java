package io.twinsite.shard.peer;

import io.twinsite.model.ShardId;
import java.util.HashMap;
import java.util.Map;

/**
 * Addresses one shard's frames to the shards of other nodes, whose shard counts may differ. A node's count is assumed to
 * equal the local one until a frame or a connection states it.
 */
public final class PeerShards {
    private final ShardId localShard;
    private final ShardTransport transport;
    private final Map<NodeId, Integer> shardCountsByNode = new HashMap<>();

    public PeerShards(ShardId localShard, ShardTransport transport) {
        this.localShard = localShard;
        this.transport = transport;
    }

    /** Sends {@code frame} to every shard of {@code target} that overlaps the local one. */
    public void sendToNode(NodeId target, FrameKind kind, byte[] frame) {
        for (int shardIndex : localShard.listOverlappingIndexes(getShardCount(target))) {
            transport.sendFrame(target, shardIndex, kind, frame, frame.length);
        }
    }

    /** Sends {@code frame} to the owner of {@code partition}. If {@code target} has just restarted, it may reach another shard. */
    public void sendToPartition(NodeId target, int partition, FrameKind kind, byte[] frame) {
        transport.sendFrame(target, getShardIndex(target, partition), kind, frame, frame.length);
    }

    public ShardId getLocalShard() {
        return localShard;
    }

    public int getShardIndex(NodeId node, int partition) {
        return partition % getShardCount(node);
    }

    public void recordShardCount(NodeId node, int shardCount) {
        shardCountsByNode.put(node, shardCount);
    }

    public int getShardCount(NodeId node) {
        return shardCountsByNode.getOrDefault(node, localShard.count());
    }
}
