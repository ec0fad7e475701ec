package io.twinsite.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Covers the four voters of a group whose replica is moving to node 4. */
class RackFailureTest {
    private static final int GROUP = 0;

    private final SimulatedCluster cluster = SimulatedCluster.startConverged(4, RaftSettings.createDefault(1));

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void commitsWithoutOldAndNewVoter(int oldVoterId) {
        Membership target = promoteReplacementOf(oldVoterId);

        List.of(oldVoterId, 4).forEach(nodeId -> cluster.getNode(nodeId).killProcess());

        long value = cluster.commitValues(GROUP, 1);
        cluster.waitUntil(() -> cluster.advanceMembership(GROUP, target));
        cluster.waitUntil(() -> cluster.getValues(2, GROUP).contains(value));
    }

    @Test
    void endsTieBreakingBeforeRemovingTieBreaker() {
        promoteReplacementOf(3);

        cluster.advanceMembership(GROUP, Membership.ofVoters(List.of(1, 3, 4), 0));

        Membership membership =
                cluster.getStatus(cluster.findLeaderId(GROUP), GROUP).membership();
        assertThat(membership.voters()).hasSize(4);
        assertThat(membership.tieBreakers()).isEmpty();
    }

    private Membership promoteReplacementOf(int oldVoterId) {
        var target = Membership.ofVoters(
                Stream.of(1, 2, 3, 4).filter(nodeId -> nodeId != oldVoterId).toList(), 0);
        cluster.waitUntil(() -> cluster.advanceMembership(GROUP, target)
                || cluster.getStatus(1, GROUP).membership().isVoter(4));
        cluster.waitUntilConverged();
        return target;
    }
}
