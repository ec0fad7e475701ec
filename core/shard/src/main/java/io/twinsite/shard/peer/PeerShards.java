package io.twinsite.shard.peer;

import io.twinsite.model.ClusterVersion;
import io.twinsite.model.ShardId;
import java.util.HashMap;
import java.util.List;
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

    /** Returns false for a connected node of a release before 0.2.0, which ignores requests for copies and snapshots. */
    public boolean answersRepairRequests(NodeId node, int partition) {
        return transport.getPeerVersion(node, getShardIndex(node, partition)) >= ClusterVersion.V2;
    }

    /**
     * Returns whether all {@code members} at the site of {@code self} are connected, and no connected member runs a release
     * before 0.3.0. Such a member at the other site allows a rollback, and cannot show a loser's request.
     */
    public boolean isSiteUpgraded(NodeId self, List<NodeId> members) {
        return members.stream().filter(member -> !member.equals(self)).allMatch(member -> {
            int shardIndex = getShardIndex(member, localShard.index());
            return transport.isPeerConnected(member, shardIndex)
                    ? transport.getPeerVersion(member, shardIndex) >= ClusterVersion.V3
                    : member.site() != self.site();
        });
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
