package io.twinsite.shard.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.raft.GroupStatus;
import io.twinsite.raft.GroupStatus.BlockedCause;
import io.twinsite.raft.GroupStatus.FollowerStatus;
import io.twinsite.raft.GroupStatus.Role;
import io.twinsite.raft.Membership;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class SiteReplicasTest {
    private static final Membership MEMBERSHIP = Membership.ofVoters(List.of(1, 2, 3), 1);

    @Test
    void countsFollowerTowardQuorumOnlyAfterItsReplay() {
        assertThat(createReplicas(true).findPartitionsDependingOn(Set.of(2), Set.of()))
                .containsExactly(0);
        assertThat(createReplicas(true).findPartitionsDependingOn(Set.of(3), Set.of()))
                .isEmpty();
        assertThat(createReplicas(false).findPartitionsDependingOn(Set.of(2), Set.of()))
                .isEmpty();
        assertThat(createReplicas(false).findPartitionsDependingOn(Set.of(2), /* stalledNodes= */ Set.of(1)))
                .containsExactly(0);
    }

    @Test
    void partitionWithoutAnyReportMayDependOnEveryNode() {
        var statusesByNode = new TreeMap<Integer, List<GroupStatus>>();
        statusesByNode.put(4, List.of());

        assertThat(new SiteReplicas(1, statusesByNode).findPartitionsDependingOn(Set.of(2), Set.of()))
                .containsExactly(0);
    }

    /** The leader's report may precede the follower's exit. */
    @Test
    void countsNoFollowerWithoutReportTowardQuorum() {
        var statusesByNode = createStatuses(false);
        statusesByNode.remove(3);
        var replicas = new SiteReplicas(1, statusesByNode);

        assertThat(replicas.findPartitionsDependingOn(Set.of(2), Set.of())).containsExactly(0);
        assertThat(replicas.findPartitionsDependingOn(Set.of(3), Set.of())).isEmpty();
    }

    private static SiteReplicas createReplicas(boolean isNode3Replaying) {
        return new SiteReplicas(1, createStatuses(isNode3Replaying));
    }

    /** Node 1 leads the only partition, and both followers hold its whole log. */
    private static SortedMap<Integer, List<GroupStatus>> createStatuses(boolean isNode3Replaying) {
        var followers = List.of(
                new FollowerStatus(2, 1, true, false, false, true), new FollowerStatus(3, 1, true, false, false, true));
        var statusesByNode = new TreeMap<Integer, List<GroupStatus>>();
        statusesByNode.put(1, List.of(createStatus(Role.LEADER, false, followers)));
        statusesByNode.put(2, List.of(createStatus(Role.FOLLOWER, false, List.of())));
        statusesByNode.put(3, List.of(createStatus(Role.FOLLOWER, isNode3Replaying, List.of())));
        return statusesByNode;
    }

    private static GroupStatus createStatus(Role role, boolean isRecovering, List<FollowerStatus> followers) {
        return new GroupStatus(
                0,
                role,
                1,
                1,
                1,
                MEMBERSHIP,
                1,
                1,
                1,
                1,
                1,
                isRecovering,
                BlockedCause.NONE,
                List.of(),
                followers,
                null);
    }
}
