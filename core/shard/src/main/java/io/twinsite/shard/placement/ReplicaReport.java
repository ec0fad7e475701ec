package io.twinsite.shard.placement;

import static java.util.Objects.requireNonNull;

import io.twinsite.partition.Partition;
import io.twinsite.raft.GroupStatus;
import io.twinsite.shard.Shard;
import io.twinsite.shard.space.DiskUsage;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The replicas of one shard or node.
 *
 * @param operationCounts for each led partition, a counter that rises with every request and every mutation from the other site; null from releases 0.1.0 and 0.1.1
 * @param diskUsage null for one shard, and from releases before 0.3.0
 */
public record ReplicaReport(
        List<GroupStatus> statuses,
        @Nullable Map<Integer, Long> operationCounts,
        @Nullable DiskUsage diskUsage) {
    public static ReplicaReport ofShard(Shard shard) {
        var statuses = new ArrayList<GroupStatus>();
        var operationCounts = new TreeMap<Integer, Long>();
        for (int groupId : shard.getRaft().getGroupIds()) {
            GroupStatus status = requireNonNull(shard.getRaft().getStatus(groupId));
            if (status.role() != GroupStatus.Role.REMOVED) {
                statuses.add(status);
            }
            Partition partition = shard.findPartition(groupId);
            if (partition != null && partition.isLeader()) {
                operationCounts.put(groupId, shard.getOperationCount(groupId));
            }
        }
        return new ReplicaReport(statuses, operationCounts, null);
    }

    public static ReplicaReport mergeReports(List<ReplicaReport> reports, DiskUsage diskUsage) {
        var statuses = new ArrayList<GroupStatus>();
        var operationCounts = new TreeMap<Integer, Long>();
        for (ReplicaReport report : reports) {
            statuses.addAll(report.statuses());
            operationCounts.putAll(requireNonNull(report.operationCounts()));
        }
        return new ReplicaReport(statuses, operationCounts, diskUsage);
    }

    @Nullable
    Long findOperationCount(int partition) {
        return operationCounts == null ? null : operationCounts.get(partition);
    }
}
