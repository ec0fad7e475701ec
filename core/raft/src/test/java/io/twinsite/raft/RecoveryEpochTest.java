package io.twinsite.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.testing.ExpectedFailure;
import java.util.List;
import org.junit.jupiter.api.Test;

class RecoveryEpochTest {
    private static final int GROUP = 0;

    @Test
    void givesReplacedReplicaAndItsReplacementDistinctEpochs() {
        assertDistinctEpochs(4);
    }

    @Test
    @ExpectedFailure(messagePattern = "recovery epoch")
    void givesReplacementWithCongruentNodeNumberDistinctEpoch() {
        assertDistinctEpochs(19);
    }

    private static void assertDistinctEpochs(int replacementId) {
        var cluster = SimulatedCluster.startConverged(replacementId, RaftSettings.createDefault(1));
        cluster.getNode(3).killProcess();
        cluster.waitUntil(() -> cluster.advanceMembership(GROUP, Membership.ofVoters(List.of(1, 2, replacementId), 1)));
        cluster.getNode(3).startProcess();

        cluster.getNode(3).raft.forceRecovery(GROUP, List.of(3));
        cluster.getNode(replacementId).raft.forceRecovery(GROUP, List.of(replacementId));

        assertThat(RecoveryEpochs.getEpoch(cluster.getStatus(3, GROUP).term()))
                .as("recovery epoch")
                .isNotEqualTo(RecoveryEpochs.getEpoch(
                        cluster.getStatus(replacementId, GROUP).term()));
    }
}
