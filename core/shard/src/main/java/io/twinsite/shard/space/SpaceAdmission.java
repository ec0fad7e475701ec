package io.twinsite.shard.space;

import io.twinsite.model.NodeClock;
import io.twinsite.partition.api.ErrorCode;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response.Failure;
import io.twinsite.partition.api.Update;
import io.twinsite.partition.shard.BacklogBudget;
import io.twinsite.partition.shard.MergeSpace;
import io.twinsite.raft.MultiRaft;
import java.util.BitSet;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** Decides what one shard's leaders admit, and what its followers store, while disks of the site are full. */
public final class SpaceAdmission {
    /** A site whose backlog has drained has room for a moment, until the other site's backlog fills it again. */
    private static final long RESERVE_SHARING_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final SiteSpace site;
    private final MultiRaft raft;
    private final BacklogBudget backlog;
    private final CatchUpRate catchUpRate;
    private final NodeClock clock;
    private boolean isSharingReserve;
    private long lastFullNanos;

    public SpaceAdmission(
            SiteSpace site, MultiRaft raft, BacklogBudget backlog, CatchUpRate catchUpRate, NodeClock clock) {
        this.catchUpRate = catchUpRate;
        this.clock = clock;
        this.site = site;
        this.raft = raft;
        this.backlog = backlog;
    }

    /** Returns whether the leader of {@code partition} may take {@code request}. */
    public boolean canAdmitRequest(int partition, Request request) {
        if (!site.hasFullNode() || !(request instanceof Request.Write || request instanceof Request.Lock)) {
            return true;
        }
        boolean isDelete = request instanceof Request.Write write && write.update() instanceof Update.Delete;
        return isDelete ? hasQuorumBelow(partition, SpaceLevel.EXHAUSTED) : canAdmitData(partition);
    }

    /** Returns whether the leader of {@code partition} may take a request that adds data. */
    public boolean canAdmitData(int partition) {
        return !site.hasFullNode() || hasQuorumBelow(partition, SpaceLevel.FULL);
    }

    public Failure createRefusal(int partition) {
        return new Failure(
                ErrorCode.DISK_FULL,
                "the partition's disks are full; delete data or add space: partition=%d, full_nodes=%s"
                        .formatted(partition, site.listFullNodes()));
    }

    /**
     * Returns whether the leader of {@code partition} may take the other site's mutations. A full site whose own backlog
     * became overdue gives them the upper half of the reserve: the other site may be full too, and frees as much as it
     * delivers, so one of the two always has room. That outlasts this site's backlog, which may drain first. So does a
     * partition that assists the recovery of the other site, which refuses reads until the merge ends.
     */
    public boolean canReceiveStream(int partition, BooleanSupplier isAssistingRecovery) {
        if (site.hasFullNode()) {
            isSharingReserve |= backlog.isOverdue();
            lastFullNanos = clock.getMonotonicNanos();
        } else if (isSharingReserve) {
            isSharingReserve = clock.getMonotonicNanos() - lastFullNanos < RESERVE_SHARING_TIMEOUT_NANOS;
        }
        return !site.hasFullNode()
                || hasQuorumBelow(
                        partition,
                        isSharingReserve || isAssistingRecovery.getAsBoolean() ? SpaceLevel.CRITICAL : SpaceLevel.FULL);
    }

    public MergeSpace getMergeSpace(int partition) {
        if (!site.hasFullNode() || hasQuorumBelow(partition, SpaceLevel.FULL)) {
            return MergeSpace.AMPLE;
        }
        return hasQuorumBelow(partition, SpaceLevel.EXHAUSTED) ? MergeSpace.SCARCE : MergeSpace.NONE;
    }

    /** See {@link io.twinsite.raft.RaftHost#canStoreEntries}. */
    public boolean canStoreEntries(int partition, boolean isCatchUp) {
        return switch (site.getLocalLevel()) {
            case AVAILABLE, FULL -> true;
            case CRITICAL ->
                (!isCatchUp || catchUpRate.hasBudget())
                        && (isNeededForQuorum(partition) || site.hasPeersWithLessData());
            case EXHAUSTED -> !isCatchUp && isNeededForQuorum(partition);
        };
    }

    /** Returns the partitions whose local replica waits for its admission, for {@link SpaceReport#recoveringPartitions}. */
    public BitSet findRecoveringPartitions() {
        var partitions = new BitSet();
        for (int partition : raft.getGroupIds()) {
            partitions.set(partition, raft.isAwaitingAdmission(partition));
        }
        return partitions;
    }

    // The leader then admits no puts either, so its entries are small or free space.
    private boolean isNeededForQuorum(int partition) {
        return !raft.hasReachableQuorum(partition, node -> site.canCommitBelow(node, partition, SpaceLevel.CRITICAL));
    }

    private boolean hasQuorumBelow(int partition, SpaceLevel limit) {
        return site.getLocalLevel() != SpaceLevel.EXHAUSTED
                && raft.hasReachableQuorum(partition, node -> site.canCommitBelow(node, partition, limit));
    }
}
