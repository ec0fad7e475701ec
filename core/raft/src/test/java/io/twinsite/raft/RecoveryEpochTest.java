package io.twinsite.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.testing.ExpectedFailure;
import java.util.List;
import org.junit.jupiter.api.Test;

class RecoveryEpochTest {
    private static final int GROUP = 0;

    /** Both nodes are the third member of the membership that they know. */
    @Test
    @ExpectedFailure(messagePattern = "recovery epoch")
    void givesReplacedReplicaAndItsReplacementDistinctEpochs() {
        var cluster = SimulatedCluster.startConverged(4, RaftSettings.createDefault(1));
        cluster.getNode(3).killProcess();
        cluster.waitUntil(() -> cluster.advanceMembership(GROUP, Membership.ofVoters(List.of(1, 2, 4), 1)));
        cluster.getNode(3).startProcess();

        cluster.getNode(3).raft.forceRecovery(GROUP, List.of(3));
        cluster.getNode(4).raft.forceRecovery(GROUP, List.of(4));

        assertThat(RecoveryEpochs.getEpoch(cluster.getStatus(3, GROUP).term()))
                .as("recovery epoch")
                .isNotEqualTo(
                        RecoveryEpochs.getEpoch(cluster.getStatus(4, GROUP).term()));
    }
}
