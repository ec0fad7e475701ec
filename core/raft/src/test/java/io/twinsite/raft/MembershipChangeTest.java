package io.twinsite.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.raft.GroupStatus.Role;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MembershipChangeTest {
    private static final int GROUP = 0;

    private final SimulatedCluster cluster = SimulatedCluster.startConverged(6, RaftSettings.createDefault(1));

    @Test
    void movesEveryReplicaUnderLoadWithThreeOrFourVoters() {
        var target = Membership.ofVoters(List.of(4, 5, 6), 5);

        cluster.waitUntil(() -> {
            if (cluster.tryProposeValue(GROUP) != 0) {
                assertThat(cluster.getStatus(cluster.findLeaderId(GROUP), GROUP)
                                .membership()
                                .voters())
                        .hasSizeBetween(3, 4);
            }
            return cluster.advanceMembership(GROUP, target);
        });
        cluster.waitUntilConverged();

        assertThat(cluster.findLeaderId(GROUP)).isEqualTo(5);
        assertThat(cluster.getStatus(1, GROUP).role()).isEqualTo(Role.REMOVED);
        assertThat(cluster.getEventCount("ambiguous proposal")).isZero();
    }

    @Test
    void replacesDeadReplicaWhichRemovesItselfOnReturnAndCanRejoin() {
        long value = cluster.commitValues(GROUP, 10);
        cluster.getNode(3).killProcess();

        moveGroup(List.of(1, 2, 4));
        cluster.getNode(3).startProcess();
        cluster.waitUntilConverged();

        assertThat(cluster.getValues(4, GROUP)).contains(value);
        assertThat(cluster.getStatus(3, GROUP).lastIndex()).isZero();
        moveGroup(List.of(2, 3, 4));
        assertThat(cluster.getValues(3, GROUP)).contains(value);
    }

    @Test
    void doesNotPromoteUnreachableLearner() {
        cluster.getNode(4).killProcess();

        for (int step = 0; step < 100; step++) {
            assertThat(cluster.advanceMembership(GROUP, Membership.ofVoters(List.of(1, 2, 4), 1)))
                    .isFalse();
            cluster.commitValues(GROUP, 1);
        }

        assertThat(cluster.getStatus(1, GROUP).membership()).isEqualTo(new Membership(List.of(1, 2, 3), List.of(4), 1));
    }

    @Test
    void wipedInitialMemberLearnsOfItsRemovalFromRemovedReplicas() {
        moveGroup(List.of(4, 5, 6));

        restartWithEmptyDisk(cluster.getNode(1));
        cluster.waitUntilConverged();

        assertThat(cluster.getStatus(1, GROUP).role()).isEqualTo(Role.REMOVED);
    }

    @Test
    void removesOrphanByAnnouncement() {
        moveGroup(List.of(4, 5, 6));
        cluster.getNode(2).killProcess();
        cluster.getNode(3).killProcess();
        restartWithEmptyDisk(cluster.getNode(1));
        cluster.loop.advanceTime(5_000);
        assertThat(cluster.getStatus(1, GROUP).awaitedNodes()).containsExactly(2, 3);

        cluster.getNode(4).raft.announceMembership(GROUP, 1);
        cluster.waitUntilConverged();

        assertThat(cluster.getStatus(1, GROUP).role()).isEqualTo(Role.REMOVED);
    }

    @Test
    void removesOrphanByAnnouncementAfterItsSalvage() {
        moveGroup(List.of(4, 5, 6));
        cluster.getNode(5).killProcess();
        cluster.getNode(6).killProcess();
        SimulatedNode survivor = cluster.getNode(1);
        survivor.raft.forceRecovery(GROUP, List.of(1));
        cluster.waitUntil(() -> {
            survivor.raft.announceMembership(GROUP, 4);
            cluster.loop.advanceTime(3_000);
            return cluster.getEventCount("salvage started") == 1;
        });
        assertThat(cluster.getStatus(4, GROUP).lastIndex()).isZero();

        survivor.raft.announceMembership(GROUP, 4);
        cluster.waitUntilConverged();

        assertThat(cluster.getStatus(4, GROUP).role()).isEqualTo(Role.REMOVED);
    }

    @Test
    void electsLeaderIfOnlyLearnerHasCopyOfDamagedEntry() {
        cluster.waitUntil(() -> cluster.advanceMembership(GROUP, new Membership(List.of(1, 2, 3), List.of(4), 1)));
        cluster.waitUntilConverged();
        cluster.network.isolateNode(2);
        cluster.network.isolateNode(3);
        cluster.tryProposeValue(GROUP);
        cluster.tryProposeValue(GROUP);
        cluster.loop.advanceTime(100);
        long lastIndex = cluster.getStatus(4, GROUP).lastIndex();
        assertThat(lastIndex).isEqualTo(cluster.getStatus(2, GROUP).lastIndex() + 2);
        cluster.nodes.forEach(SimulatedNode::killProcess);
        var disk = cluster.getNode(1).copyDisk();
        disk.logStore().damageEntry(GROUP, lastIndex - 1);
        cluster.getNode(1).replaceDisk(disk);

        cluster.network.healLinks();
        cluster.nodes.forEach(SimulatedNode::startProcess);
        cluster.loop.advanceTime(30_000);

        assertThat(cluster.findLeaderId(GROUP))
                .as("leaderId with blockedCause=%s", cluster.getStatus(1, GROUP).blockedCause())
                .isNotZero();
    }

    @Test
    void stopsHeartbeatsToDeadFormerMembers() {
        moveGroup(List.of(1));
        cluster.getNode(2).killProcess();
        cluster.getNode(3).killProcess();
        cluster.loop.advanceTime(2 * cluster.settings.getStallTimeoutMillis());
        cluster.network.frameCount = 0;

        cluster.commitValues(GROUP, 1);
        cluster.loop.advanceTime(1_000);

        assertThat(cluster.network.frameCount).isZero();
    }

    @Test
    void clearsRemovedReplicaAgainAfterCrashRestoresItsEngine() {
        SimulatedNode removed = cluster.getNode(3);
        removed.flushEngine();
        cluster.waitUntil(() -> cluster.advanceMembership(GROUP, Membership.ofVoters(List.of(1, 2, 4), 1)));
        var oldEngine = removed.copyDisk().engine();
        cluster.waitUntil(
                () -> PersistentState.decode(removed.copyDisk().logStore().getState(GROUP))
                        .isClearPending());
        cluster.loop.advanceTime(2L * removed.maxSyncMillis);

        removed.killProcess();
        assertThat(removed.copyDisk().engine().get(GROUP)).isNotEmpty().isEqualTo(oldEngine.get(GROUP));
        removed.startProcess();

        assertThat(cluster.getValues(3, GROUP)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void electsLeaderIfOnlyLearnerOutlivesTermThatSupersededItsPromotion(boolean isLogCompacted) {
        var target = Membership.ofVoters(List.of(1, 2, 4), 1);
        cluster.advanceMembership(GROUP, target);
        long value = cluster.commitValues(GROUP, 10);
        cluster.waitUntilConverged();
        if (isLogCompacted) {
            cluster.getNode(1).compactLogs(LogRetention.NONE);
        }
        cluster.network.isolateNode(1);
        cluster.advanceMembership(GROUP, target);
        assertThat(cluster.getStatus(1, GROUP).membership().voters()).containsExactly(1, 2, 3, 4);

        restartWithEmptyDisk(electLeaderThatReachesOnlyLearner());
        cluster.network.clearFaults();
        moveGroup(target.voters());

        assertThat(cluster.getValues(4, GROUP)).contains(value);
    }

    @Test
    void keepsCommittedPromotionThatLaggingLearnerLacks() {
        var target = Membership.ofVoters(List.of(1, 2, 4), 1);
        cluster.advanceMembership(GROUP, target);
        cluster.commitValues(GROUP, 10);
        cluster.waitUntilConverged();
        cluster.network.isolateNode(4);
        cluster.advanceMembership(GROUP, target);
        long value = cluster.commitValues(GROUP, 1);
        cluster.getNode(1).killProcess();
        assertThat(cluster.getStatus(2, GROUP).commitIndex())
                .isLessThan(cluster.getStatus(2, GROUP).lastIndex() - 1);

        cluster.network.healLinks();
        cluster.network.dropFilter = message -> message instanceof Message.VoteGranted;
        cluster.loop.advanceTime(10L * cluster.settings.electionTimeoutMillis());
        cluster.network.clearFaults();
        cluster.commitValues(GROUP, 1);

        assertThat(cluster.getValues(cluster.findLeaderId(GROUP), GROUP)).contains(value);
    }

    /** Returns node 2 or 3, once the first entry of its term is on node 4 and on no other voter. */
    private SimulatedNode electLeaderThatReachesOnlyLearner() {
        cluster.network.dropFilter = message -> message instanceof Message.Append;
        cluster.waitUntil(() -> isLeader(2) || isLeader(3));
        int leaderId = isLeader(2) ? 2 : 3;
        cluster.network.cutLink(leaderId, isLeader(2) ? 3 : 2);
        cluster.network.dropFilter = null;
        long term = cluster.getStatus(leaderId, GROUP).term();
        cluster.waitUntil(() -> cluster.getStatus(4, GROUP).lastTerm() == term);
        return cluster.getNode(leaderId);
    }

    private boolean isLeader(int nodeId) {
        return cluster.getStatus(nodeId, GROUP).role() == Role.LEADER;
    }

    private void moveGroup(List<Integer> voters) {
        cluster.waitUntil(() -> cluster.advanceMembership(GROUP, Membership.ofVoters(voters, voters.getFirst())));
        cluster.waitUntilConverged();
    }

    private static void restartWithEmptyDisk(SimulatedNode node) {
        node.killProcess();
        node.replaceDisk(SimulatedNode.Disk.createEmpty());
        node.startProcess();
    }
}
