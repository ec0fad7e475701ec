package io.twinsite.shard;

import io.twinsite.partition.shard.FollowerPriority;
import io.twinsite.partition.shard.ShardContext;
import io.twinsite.raft.GroupStatus;
import io.twinsite.raft.LogRetention;
import io.twinsite.raft.MultiRaft;
import io.twinsite.scheduler.MemoryBudget;
import io.twinsite.scheduler.Pressure;
import io.twinsite.scheduler.PressureLevel;
import io.twinsite.shard.space.RetentionPolicy;
import io.twinsite.storage.PartitionStorage;
import io.twinsite.storage.ShardStorage;
import io.twinsite.storage.wal.ShardLog;
import io.twinsite.storage.wal.WriteAheadLog;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Connects a shard's Raft groups, write-ahead log and engine: durability reports, backpressure and compaction. */
final class ShardPersistence {
    private static final int UNSYNCED_DIVISOR = 8;

    private static final Logger LOGGER = LoggerFactory.getLogger(ShardPersistence.class);

    private final WriteAheadLog wal;
    private final ShardLog log;
    private final ShardStorage storage;
    private final MultiRaft raft;
    private final RetentionPolicy retentionPolicy;
    private final FollowerPriority followers;
    private final Pressure pressure;
    private final long maxUnsyncedBytes;
    private long reportedBatchNumber;
    private LogRetention retention = LogRetention.ALL_MEMBERS;
    private boolean hasLoggedRetentionEnd;

    ShardPersistence(
            int shardIndex,
            ShardEnvironment environment,
            MultiRaft raft,
            RetentionPolicy retentionPolicy,
            ShardContext context) {
        this.wal = environment.wal();
        this.log = wal.getShard(shardIndex);
        this.storage = environment.engine().getShard(shardIndex);
        this.raft = raft;
        this.followers = context.getFollowerPriority();
        this.pressure = context.getScheduler().getPressure();
        MemoryBudget memory = context.getResourceLimits().getMemory();
        maxUnsyncedBytes = memory.getLimitBytes() / UNSYNCED_DIVISOR;
        memory.addSharedChild("unsynced", maxUnsyncedBytes, log::getPendingBytes);
        this.retentionPolicy = retentionPolicy;
    }

    /** Returns the level of {@link io.twinsite.scheduler.PressureSource#UNSYNCED}. */
    PressureLevel getUnsyncedPressure() {
        return log.getPendingBytes() > maxUnsyncedBytes ? PressureLevel.HIGH : PressureLevel.NORMAL;
    }

    // While the engine is behind, this replica acknowledges nothing, so the leaders' windows stop further entries.
    void reportDurableBatches() {
        long durableBatchNumber = log.pollDurableBatch();
        if (durableBatchNumber > reportedBatchNumber && !isEngineBehind()) {
            reportedBatchNumber = durableBatchNumber;
            raft.onBatchDurable(durableBatchNumber);
        }
    }

    PressureLevel getCleanerPressure() {
        return switch (storage.getCleanerDebtSegmentCount() / RetentionPolicy.DEBT_SEGMENTS_PER_LEVEL) {
            case 0 -> PressureLevel.NORMAL;
            case 1 -> PressureLevel.HIGH;
            default -> PressureLevel.CRITICAL;
        };
    }

    void tick(long nowNanos) {
        if (wal.isWaitingForSpace()) {
            storage.requestFlush();
        }
        storage.tick(nowNanos, _ -> {});
        reportDurableBatches();
        RetentionPolicy.Limit limit = retentionPolicy.findLimit(wal, log);
        logRetentionEnd(limit);
        retention = retentionPolicy.selectRetention(wal, limit);
        log.reclaimSpace(this::compactLog);
    }

    /** Logs once each time that the log has grown beyond its configured size. */
    private void logRetentionEnd(RetentionPolicy.@Nullable Limit limit) {
        if (wal.getRetainedBytes() == 0) {
            hasLoggedRetentionEnd = false;
        } else if (limit != null && retention == LogRetention.ALL_MEMBERS && !hasLoggedRetentionEnd) {
            hasLoggedRetentionEnd = true;
            LOGGER.warn(
                    "log retention ends, so absent replicas will need snapshots: reason={}, retained_bytes={}, spare_bytes={}, engine_bytes={}, entry_count={}",
                    limit,
                    wal.getRetainedBytes(),
                    wal.getRetentionSpace().spareBytes(),
                    wal.getRetentionSpace().engineBytes(),
                    log.countEntries());
        }
    }

    // A follower leaves the last room to the clients, so its backlog causes no pressure.
    private boolean isEngineBehind() {
        return pressure.isAtLeast(PressureLevel.CRITICAL)
                || (storage.isNearPressure() && followers.hasOverdueFollower());
    }

    private void compactLog(int partition, long requestedIndex) {
        PartitionStorage partitionStorage = storage.getPartition(partition);
        long index = Math.min(requestedIndex, partitionStorage.getDurableIndex());
        if (index < Math.min(requestedIndex, partitionStorage.getAppliedIndex())) {
            storage.requestFlush();
        }
        raft.compactLog(partition, index, retention);
        if (log.getFirstIndex(partition) <= requestedIndex
                && wal.getDiskBytes() > retentionPolicy.unconditionalBytes()) {
            relocateIfBlocked(partition, index);
        }
    }

    /** The unapplied entries of a partition without a leader may be their only copy, so they move instead. */
    private void relocateIfBlocked(int partition, long durableIndex) {
        GroupStatus status = raft.getStatus(partition);
        boolean hasLeader = status != null && status.leaderId() != 0;
        // No member's return ends a block by damage, so that is no reason to retain the other partitions' entries.
        boolean isDamaged = status != null && status.damage() != null;
        if (!hasLeader && (isDamaged || retention != LogRetention.ALL_MEMBERS)) {
            raft.compactLog(partition, durableIndex, LogRetention.NONE);
            log.relocateEntries(partition);
        }
    }
}
