package io.twinsite.server.status;

import io.twinsite.protocol.http.NodeStatus;
import io.twinsite.protocol.http.ScrubStatus;
import io.twinsite.replicator.api.ReplicatorStatus.LinkStatus;
import io.twinsite.replicator.api.ReplicatorStatus.Outbound;
import io.twinsite.replicator.api.ReplicatorStatus.StreamStatus;
import io.twinsite.shard.clock.ClockStatus;
import io.twinsite.shard.peer.NodeId;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One node's state at one instant. */
public record NodeReport(NodeId node, Resources resources, Rates rates, List<ShardReport> shards) {
    /**
     * How close a disk is to its reserve.
     *
     * @param secondsUntilFull null if there is no estimate
     */
    public record DiskState(
            boolean full, long reserveBytes, @Nullable Long secondsUntilFull) {}

    /** The state of the process and its disk. */
    public record Resources(
            String version,
            int clusterVersion,
            long uptimeMillis,
            long processCpuMillis,
            long heapUsedBytes,
            long diskFreeBytes,
            long diskTotalBytes,
            long engineBytes,
            long walBytes,
            long walRetainedBytes,
            long backlogBudgetBytes,
            DiskState disk,
            List<ScrubStatus> scrubs,
            boolean quarantinedData,
            int salvagedFileCount) {}

    /** Averages over the last few seconds. */
    public record Rates(
            double linkBytesPerSecond,
            double backlogGrowthBytesPerSecond,
            double budgetGrowthBytesPerSecond,
            double futureTimestampsPerSecond) {}

    Stream<Outbound> streamSenders() {
        return shards.stream().map(shard -> shard.replicator().outbound());
    }

    Stream<StreamStatus> streamBacklogs() {
        return streamSenders().flatMap(sender -> sender.streams().stream());
    }

    Stream<LinkStatus> streamLinks() {
        return shards.stream().flatMap(shard -> shard.replicator().links().stream());
    }

    Stream<ShardReport.LedPartition> streamLedPartitions() {
        return shards.stream().flatMap(shard -> shard.ledPartitions().stream());
    }

    Stream<ClockStatus> streamClocks() {
        return shards.stream().map(ShardReport::clocks);
    }

    Stream<ShardDamage> streamDamage() {
        return shards.stream().map(ShardReport::damage);
    }

    long sumBacklogBytes() {
        return streamBacklogs().mapToLong(StreamStatus::backlogBytes).sum();
    }

    long sumBudgetUsedBytes() {
        return shards.stream().mapToLong(ShardReport::budgetUsedBytes).sum();
    }

    int countWaitingReplicas() {
        return shards.stream().mapToInt(ShardReport::waitingReplicaCount).sum();
    }

    long getClockSkewMillis() {
        return shards.getFirst().clockSkewMillis();
    }

    NodeStatus toNodeStatus() {
        return new NodeStatus(
                node.toString(),
                true,
                resources.version(),
                resources.clusterVersion(),
                resources.uptimeMillis(),
                (int) streamLedPartitions().count(),
                shards.stream().mapToInt(ShardReport::replicaCount).sum(),
                shards.stream().mapToInt(ShardReport::recoveringReplicaCount).sum(),
                resources.processCpuMillis(),
                resources.heapUsedBytes(),
                resources.diskFreeBytes(),
                resources.diskTotalBytes(),
                streamLinks().mapToLong(LinkStatus::sentBytes).sum(),
                streamLinks().mapToLong(LinkStatus::receivedBytes).sum(),
                DamageSummaries.summarizeNode(this),
                null,
                false);
    }
}
