package io.twinsite.shard.placement;

import io.twinsite.raft.Membership;
import io.twinsite.raft.MultiRaft;

/**
 * One call of a partition's Raft group, to be made on {@code node}.
 *
 * @param orphanNode the addressee of {@link Action#REMOVE_ORPHAN}, otherwise 0
 */
public record PlacementOrder(Action action, int partition, int node, Membership membership, int orphanNode) {
    /** The first two are safe whenever and however often they are executed. */
    public enum Action {
        ADVANCE_MEMBERSHIP,
        REMOVE_ORPHAN,
        FORCE_RECOVERY
    }

    public void executeOn(MultiRaft raft) {
        switch (action) {
            case ADVANCE_MEMBERSHIP -> raft.advanceMembership(partition, membership);
            case REMOVE_ORPHAN -> raft.announceMembership(partition, orphanNode);
            case FORCE_RECOVERY -> raft.forceRecovery(partition, membership.voters());
        }
    }
}
