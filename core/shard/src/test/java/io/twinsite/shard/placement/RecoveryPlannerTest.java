package io.twinsite.shard.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.raft.GroupStatus;
import io.twinsite.raft.GroupStatus.BlockedCause;
import io.twinsite.raft.Membership;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class RecoveryPlannerTest {
    private static final Membership MEMBERSHIP = Membership.ofVoters(List.of(1, 2, 3), 0);
    private static final long OLD_HISTORY_ID = 1;
    private static final long HISTORY_ID = 2;

    @Test
    void recoversFromTheOnlyReplicaWithDataAndKeepsAllVoters() {
        GroupStatus empty = createStatus(HISTORY_ID, 5, 0, BlockedCause.MAJORITY_LOST);
        GroupStatus survivor = createStatus(HISTORY_ID, 5, 10, BlockedCause.MAJORITY_LOST);

        assertThat(planRecovery(empty, survivor, empty))
                .containsExactly(new PlacementOrder(PlacementOrder.Action.FORCE_RECOVERY, 0, 2, MEMBERSHIP, 0));
    }

    @Test
    void startsPartitionWithoutRemovedInitialMemberOnlyIfNoNodeKnowsItsHistory() {
        GroupStatus empty = createStatus(0, 0, 0, BlockedCause.AWAITING_REPORTS);

        assertThat(planEmptyStart(empty, empty))
                .extracting(order -> order.membership().voters())
                .containsExactly(List.of(2, 3));
        assertThat(planEmptyStart(empty, createStatus(HISTORY_ID, 5, 0, BlockedCause.AWAITING_REPORTS)))
                .isEmpty();
    }

    private static List<PlacementOrder> planEmptyStart(GroupStatus second, GroupStatus third) {
        var replicas = new SiteReplicas(1, new TreeMap<>(Map.of(2, List.of(second), 3, List.of(third))));
        return RecoveryPlanner.planEmptyStart(replicas, Set.of(0), String::valueOf);
    }

    @Test
    void doesNotRepeatRecoveryOfWhichOtherReplicasHaveNotHeard() {
        GroupStatus empty = createStatus(HISTORY_ID, 5, 0, BlockedCause.MAJORITY_LOST);
        GroupStatus source = createStatus(HISTORY_ID, 6, 11, BlockedCause.QUORUM_UNAVAILABLE);

        assertThat(planRecovery(empty, source, empty)).isEmpty();
    }

    @Test
    void prefersNewerHistoryToHigherTermWhenEveryReplicaIsBlocked() {
        GroupStatus old = createStatus(OLD_HISTORY_ID, 9, 100, BlockedCause.CONFLICTING_HISTORIES);
        GroupStatus current = createStatus(HISTORY_ID, 2, 10, BlockedCause.LOG_INCOMPLETE);

        assertThat(planRecovery(old, old, current))
                .extracting(PlacementOrder::node)
                .containsExactly(3);
    }

    // An uncommitted promotion of an empty replica gives the longest log a larger quorum than the others know of.
    @Test
    void ignoresElectionThatNeedsTheVoteOfLongerLogWithoutMajority() {
        GroupStatus longest = createStatus(HISTORY_ID, 5, 12, BlockedCause.MAJORITY_LOST);
        GroupStatus shorter = createStatus(HISTORY_ID, 5, 10, BlockedCause.ELECTION_IN_PROGRESS);
        GroupStatus empty = createStatus(HISTORY_ID, 5, 0, BlockedCause.LOG_INCOMPLETE);

        assertThat(planRecovery(shorter, longest, empty))
                .extracting(PlacementOrder::node)
                .containsExactly(2);
    }

    @Test
    void recoversDamagedPartitionPreferablyFromIntactReplica() {
        GroupStatus damaged = createStatus(HISTORY_ID, 5, 12, BlockedCause.DATA_DAMAGED);
        GroupStatus stale = createStatus(HISTORY_ID, 5, 10, BlockedCause.LOG_INCOMPLETE);

        assertThat(planRecovery(damaged, stale, damaged))
                .extracting(PlacementOrder::node)
                .containsExactly(2);
        assertThat(planRecovery(damaged, damaged, damaged)).hasSize(1);
    }

    @Test
    void namesLossOfAllDataIfSourceHasOnlyItsLog() {
        GroupStatus damaged = createStatus(HISTORY_ID, 5, 12, BlockedCause.DATA_DAMAGED);
        var replicas = new SiteReplicas(1, new TreeMap<>(Map.of(1, List.of(damaged))));

        assertThat(RecoveryPlanner.listLosses(replicas, planRecovery(damaged).getFirst()))
                .singleElement()
                .asString()
                .startsWith("all data");
    }

    @Test
    void recoversIfRestartedVoterRefusesCandidateBecauseOfDamagedLog() {
        GroupStatus damaged = createStatus(HISTORY_ID, 5, 12, BlockedCause.DATA_DAMAGED);
        GroupStatus restarted = createStatus(HISTORY_ID, 5, 9, BlockedCause.LOG_INCOMPLETE);
        GroupStatus candidate = createStatus(HISTORY_ID, 5, 10, BlockedCause.ELECTION_IN_PROGRESS);

        assertThat(planRecovery(damaged, restarted, candidate))
                .extracting(PlacementOrder::node)
                .containsExactly(3);
    }

    @Test
    void awaitsElectionOfLongestLog() {
        GroupStatus longest = createStatus(HISTORY_ID, 5, 12, BlockedCause.ELECTION_IN_PROGRESS);
        GroupStatus shorter = createStatus(HISTORY_ID, 5, 10, BlockedCause.MAJORITY_LOST);

        assertThat(planRecovery(shorter, longest, shorter)).isEmpty();
    }

    /** Node 3 is the only survivor, and a node's rack is its number modulo 3. */
    @ParameterizedTest
    @CsvSource({"'6 7 9', '3 7'", "'6', '3 6'", "'', '3'"})
    void addsSecondVoterPreferablyFromAnotherRack(String spareNodes, String expectedVoters) {
        var statusesByNode = new TreeMap<Integer, List<GroupStatus>>();
        statusesByNode.put(3, List.of(createStatus(HISTORY_ID, 5, 10, BlockedCause.MAJORITY_LOST)));
        parseNodes(spareNodes).forEach(node -> statusesByNode.put(node, List.of()));

        assertThat(RecoveryPlanner.planRecovery(new SiteReplicas(1, statusesByNode), node -> "rack-" + node % 3))
                .containsExactly(new PlacementOrder(
                        PlacementOrder.Action.FORCE_RECOVERY,
                        0,
                        3,
                        Membership.ofVoters(parseNodes(expectedVoters), 0),
                        0));
    }

    private static List<Integer> parseNodes(String nodes) {
        return Pattern.compile("\\d+")
                .matcher(nodes)
                .results()
                .map(match -> Integer.valueOf(match.group()))
                .toList();
    }

    /** Takes the statuses of nodes 1, 2 and so on. */
    private static List<PlacementOrder> planRecovery(GroupStatus... statuses) {
        var statusesByNode = new TreeMap<Integer, List<GroupStatus>>();
        for (GroupStatus status : statuses) {
            statusesByNode.put(statusesByNode.size() + 1, List.of(status));
        }
        return RecoveryPlanner.planRecovery(new SiteReplicas(1, statusesByNode), node -> "rack-" + node);
    }

    private static GroupStatus createStatus(long historyId, long term, long lastIndex, BlockedCause cause) {
        long lastTerm = lastIndex == 0 ? 0 : term;
        return new GroupStatus(
                0,
                GroupStatus.Role.FOLLOWER,
                historyId,
                term,
                0,
                MEMBERSHIP,
                1,
                lastIndex,
                lastTerm,
                0,
                0,
                true,
                cause,
                List.of(),
                List.of(),
                cause == BlockedCause.DATA_DAMAGED ? "injected" : null);
    }
}
