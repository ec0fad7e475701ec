package io.twinsite.shard;

import io.twinsite.raft.MultiRaft;
import io.twinsite.storage.DamagedDocumentException;
import io.twinsite.storage.DamagedPartitionException;
import io.twinsite.storage.ShardStorage;

/**
 * Turns damage in a shard's storage into the repair of the affected replicas. Damage may interrupt an operation at any
 * read, which is safe because a damaged replica proposes, applies and confirms nothing more.
 */
public final class DamageBarrier {
    private final ShardStorage storage;
    private final MultiRaft raft;

    DamageBarrier(ShardStorage storage, MultiRaft raft) {
        this.storage = storage;
        this.raft = raft;
    }

    /** Reports damage that a caller met while it read from the shard. */
    public void reportDamage(DamagedPartitionException damage) {
        raft.reportDamage(damage.getPartition(), String.valueOf(damage.getMessage()));
    }

    /** Runs {@code step}, which must be able to continue with the other partitions' work in a later call. */
    void runStep(Runnable step) {
        try {
            step.run();
        } catch (DamagedPartitionException damage) {
            reportDamage(damage);
        } catch (DamagedDocumentException damage) {
            // The interrupted operation cannot be repeated after the record's repair.
            raft.reportDamage(damage.getPartition(), String.valueOf(damage.getMessage()));
        }
    }

    /** Reports the damage that the engine has found by itself, or in an earlier run. */
    void reportStoredDamage() {
        storage.getDamagedPartitions().forEach((partition, cause) -> {
            if (raft.getStatus(partition) == null) {
                // Damage may cover the keys of a partition of which this node has no replica.
                storage.getPartition(partition).clear();
            } else {
                raft.reportDamage(partition, cause);
            }
        });
    }
}
