package io.twinsite.shard.placement;

import io.twinsite.shard.space.DiskUsage;
import java.util.HashMap;
import java.util.Map;

/**
 * Decides which nodes have disk space for more replicas. A replica is assumed to have the site's mean size, and a node
 * that reports no {@link DiskUsage} to have space.
 */
public final class ReceiverSpace {
    /** A move starts only if it leaves this multiple of the reserve, so that the receiver still admits puts. */
    private static final double START_RESERVE_RATIO = 1.25;

    /** A move is cancelled below this multiple of the reserve, before the receiver is full. */
    private static final double CANCEL_RESERVE_RATIO = 1.0625;

    /** A capacity counts as increased above this multiple of the reserve, which is less than the gap between the two. */
    private static final double MIN_INCREASE_RESERVE_RATIO = 0.125;

    private final Map<Integer, DiskUsage> usagesByNode = new HashMap<>();
    private final long replicaBytes;

    ReceiverSpace(Map<Integer, ReplicaReport> reportsByNode) {
        long engineBytes = 0;
        long replicaCount = 0;
        for (var entry : reportsByNode.entrySet()) {
            DiskUsage usage = entry.getValue().diskUsage();
            if (usage != null) {
                usagesByNode.put(entry.getKey(), usage);
                engineBytes += usage.engineBytes();
                replicaCount += entry.getValue().statuses().size();
            }
        }
        replicaBytes = engineBytes / Math.max(1, replicaCount);
    }

    /** Returns whether {@code node} can store {@code replicaCount} more replicas. */
    public boolean canStartMoves(int node, int replicaCount) {
        return hasFreeSpace(node, replicaCount * replicaBytes, START_RESERVE_RATIO);
    }

    boolean canContinueMoves(int node) {
        return hasFreeSpace(node, 0, CANCEL_RESERVE_RATIO);
    }

    /** Returns {@link DiskUsage#capacityBytes}, or {@link Long#MAX_VALUE} if {@code node} reports none. */
    long getCapacityBytes(int node) {
        DiskUsage usage = usagesByNode.get(node);
        return usage == null ? Long.MAX_VALUE : usage.capacityBytes();
    }

    boolean hasCapacityIncreased(int node, long previousBytes) {
        DiskUsage usage = usagesByNode.get(node);
        return usage != null
                && usage.capacityBytes() - previousBytes > usage.reserveBytes() * MIN_INCREASE_RESERVE_RATIO;
    }

    private boolean hasFreeSpace(int node, long addedBytes, double reserveRatio) {
        DiskUsage usage = usagesByNode.get(node);
        return usage == null || usage.freeBytes() - addedBytes >= usage.reserveBytes() * reserveRatio;
    }
}
