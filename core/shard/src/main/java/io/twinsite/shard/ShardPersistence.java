package io.twinsite.shard;

import io.twinsite.raft.GroupStatus;
import io.twinsite.raft.LogRetention;
import io.twinsite.raft.MultiRaft;
import io.twinsite.storage.PartitionStorage;
import io.twinsite.storage.ShardStorage;
import io.twinsite.storage.wal.ShardLog;
import io.twinsite.storage.wal.WriteAheadLog;

/** Connects a shard's Raft groups, write-ahead log and engine: durability reports, backpressure and compaction. */
final class ShardPersistence {
    static final long MAX_PENDING_WAL_BYTES = 128L << 20;

    private final WriteAheadLog wal;
    private final ShardLog log;
    private final ShardStorage storage;
    private final MultiRaft raft;
    private final long maxWalBytes;
    private long reportedBatchNumber;

    ShardPersistence(int shardIndex, ShardEnvironment environment, MultiRaft raft, long maxWalBytes) {
        this.wal = environment.wal();
        this.log = wal.getShard(shardIndex);
        this.storage = environment.engine().getShard(shardIndex);
        this.raft = raft;
        this.maxWalBytes = maxWalBytes;
    }

    long getPendingWalBytes() {
        return log.getPendingBytes();
    }

    // While the engine is behind, this replica acknowledges nothing, so the leaders' windows stop further entries.
    void reportDurableBatches() {
        long durableBatchNumber = log.pollDurableBatch();
        if (durableBatchNumber > reportedBatchNumber && !storage.isUnderPressure()) {
            reportedBatchNumber = durableBatchNumber;
            raft.onBatchDurable(durableBatchNumber);
        }
    }

    // Logs are compacted only when their space is needed, so that a restarted node rarely needs a snapshot.
    void tick(long nowNanos) {
        storage.tick(nowNanos, _ -> {});
        reportDurableBatches();
        log.reclaimSpace(this::compactLog);
    }

    private boolean hasLeader(int partition) {
        GroupStatus status = raft.getStatus(partition);
        return status != null && status.leaderId() != 0;
    }

    private void compactLog(int partition, long requestedIndex) {
        PartitionStorage partitionStorage = storage.getPartition(partition);
        long index = Math.min(requestedIndex, partitionStorage.getDurableIndex());
        if (index < Math.min(requestedIndex, partitionStorage.getAppliedIndex())) {
            storage.requestFlush();
        }
        if (wal.getDiskBytes() > maxWalBytes) {
            raft.compactLog(partition, index, LogRetention.NONE);
            // The entries of a blocked partition may be their only copy.
            if (!hasLeader(partition) && log.getFirstIndex(partition) <= requestedIndex) {
                log.relocateEntries(partition);
            }
        } else {
            raft.compactLog(partition, index, LogRetention.ALL_MEMBERS);
        }
    }
}
