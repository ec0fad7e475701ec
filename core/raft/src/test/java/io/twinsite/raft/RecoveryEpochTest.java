package io.twinsite.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.testing.ExpectedFailure;
import java.util.List;
import org.junit.jupiter.api.Test;

class RecoveryEpochTest {
    private static final int GROUP = 0;
    private static final long WALL_SECONDS = 1_800_000_000;

    @Test
    void givesReplacedReplicaAndItsReplacementDistinctEpochs() {
        assertDistinctEpochs(4);
    }

    @Test
    @ExpectedFailure(messagePattern = "recovery epoch")
    void givesReplacementWithCongruentNodeNumberDistinctEpoch() {
        assertDistinctEpochs(19);
    }

    @Test
    void restartsAfterForcedRecoveryGetDistinctTerms() {
        long restartTerm = RecoveryEpochs.createTermAfterRestart(1, WALL_SECONDS - 10);

        assertLaterRestartHasHigherTerm(RecoveryEpochs.createFirstTerm(restartTerm, WALL_SECONDS, 1));
    }

    @Test
    @ExpectedFailure(messagePattern = "term of the later restart")
    void restartsAfterElectionWithClockAheadGetDistinctTerms() {
        assertLaterRestartHasHigherTerm(RecoveryEpochs.createTermAfterRestart(1, WALL_SECONDS + 86_400));
    }

    private static void assertLaterRestartHasHigherTerm(long copiedTerm) {
        assertThat(RecoveryEpochs.createTermAfterRestart(copiedTerm, WALL_SECONDS + 20))
                .as("term of the later restart")
                .isGreaterThan(RecoveryEpochs.createTermAfterRestart(copiedTerm, WALL_SECONDS + 10));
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
