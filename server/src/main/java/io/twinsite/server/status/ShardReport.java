package io.twinsite.server.status;

import static java.util.Objects.requireNonNull;

import io.twinsite.partition.Partition;
import io.twinsite.partition.api.PartitionStatus;
import io.twinsite.partition.shard.StoreCounter;
import io.twinsite.partition.shard.StoreCounters;
import io.twinsite.raft.GroupStatus;
import io.twinsite.recovery.LeaderRecovery;
import io.twinsite.recovery.ReplicaRecovery;
import io.twinsite.replicator.api.ReplicatorStatus;
import io.twinsite.shard.Shard;
import io.twinsite.shard.clock.ClockStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One shard's state at one instant.
 *
 * @param blockedGroups the replicas that know no leader
 * @param waitingReplicaCount the replicas, followers too, whose partition started empty and waits for the other site
 * @param counters those that are not zero
 * @param budgetUsedBytes what counts against the backlog's disk budget: the mutation logs of followers too
 * @param clockSkewMillis this node's clock minus the time of its site
 */
public record ShardReport(
        List<LedPartition> ledPartitions,
        List<BlockedGroup> blockedGroups,
        int replicaCount,
        int recoveringReplicaCount,
        int waitingReplicaCount,
        ReplicatorStatus replicator,
        Map<StoreCounter, Long> counters,
        long budgetUsedBytes,
        long clockSkewMillis,
        ClockStatus clocks,
        ShardDamage damage) {
    /**
     * A partition that the shard leads.
     *
     * @param awaitingPeer see {@link Partition#isAwaitingPeer}
     * @param servingAlone whether it has not reached the other site since {@code site serve-empty}
     * @param awaitingPeerLeader whether it has gone backward, and refuses reads until the other site has a leader
     * @param futureVersionCount see {@link Partition#getFutureVersionCount}
     */
    public record LedPartition(
            int partition,
            long term,
            List<Integer> voters,
            PartitionStatus status,
            boolean awaitingPeer,
            boolean servingAlone,
            boolean awaitingPeerLeader,
            @Nullable Long futureVersionCount) {}

    /**
     * Why a partition has no leader, according to one of its replicas.
     *
     * @param awaitingPeer whether the group is empty, and must learn from the other site which nodes may hold it
     */
    public record BlockedGroup(
            int partition, GroupStatus.BlockedCause cause, List<Integer> awaitedNodes, boolean awaitingPeer) {
        BlockedGroup(int partition, GroupStatus.BlockedCause cause, List<Integer> awaitedNodes) {
            this(partition, cause, awaitedNodes, false);
        }

        // A replica awaits its own node only while that node cannot collect reports.
        static BlockedGroup fromStatus(GroupStatus group) {
            boolean isAwaitingPeer = group.role() == GroupStatus.Role.FOLLOWER
                    && group.blockedCause() == GroupStatus.BlockedCause.AWAITING_REPORTS
                    && group.awaitedNodes().containsAll(group.membership().voters());
            return new BlockedGroup(group.groupId(), group.blockedCause(), group.awaitedNodes(), isAwaitingPeer);
        }
    }

    /** Runs on the shard's thread. */
    static ShardReport fromShard(Shard shard) {
        var ledPartitions = new ArrayList<LedPartition>();
        var blockedGroups = new ArrayList<BlockedGroup>();
        int replicaCount = 0;
        int recoveringCount = 0;
        int waitingCount = 0;
        int damagedCount = 0;
        for (int groupId : shard.getRaft().getGroupIds()) {
            GroupStatus group = requireNonNull(shard.getRaft().getStatus(groupId));
            Partition partition = shard.findPartition(groupId);
            if (partition == null || group.role() == GroupStatus.Role.REMOVED) {
                continue;
            }
            replicaCount++;
            recoveringCount += group.isRecovering() ? 1 : 0;
            damagedCount += group.damage() != null ? 1 : 0;
            waitingCount += ReplicaRecovery.of(partition).isAwaitingPeer() ? 1 : 0;
            if (partition.isLeader()) {
                ledPartitions.add(new LedPartition(
                        groupId,
                        group.term(),
                        group.membership().voters(),
                        partition.getVisibleStatus(),
                        ReplicaRecovery.of(partition).isAwaitingPeer(),
                        LeaderRecovery.of(partition)
                                .getOutboundHandshake()
                                .getIdentity()
                                .isServingAlone(),
                        LeaderRecovery.of(partition).getOutboundHandshake().isAwaitingPeerLeader(),
                        partition.getFutureVersionCount()));
            } else if (group.blockedCause() != GroupStatus.BlockedCause.NONE) {
                blockedGroups.add(BlockedGroup.fromStatus(group));
                waitingCount += blockedGroups.getLast().awaitingPeer() ? 1 : 0;
            }
        }
        // Release 0.3.0 cannot decode a report that names a later counter. Those stay zero until cluster version 4.
        StoreCounters counts = shard.getStoreContext().getCounters();
        var counters = Stream.of(StoreCounter.values())
                .filter(counter -> counts.getCount(counter) > 0)
                .collect(Collectors.toMap(Function.identity(), counts::getCount));
        return new ShardReport(
                ledPartitions,
                blockedGroups,
                replicaCount,
                recoveringCount,
                waitingCount,
                shard.getReplicator().getStatus(),
                counters,
                shard.getStoreContext().getBacklogBudget().getUsedBytes(),
                shard.getClockSkewMillis(),
                shard.getSiteClock().getStatus(),
                new ShardDamage(
                        shard.getRecordRepairer().getStatus(),
                        damagedCount,
                        shard.getRaft().getRepairCount()));
    }
}
