package io.twinsite.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RecoveryEpochTest {
    private static final int GROUP = 0;
    private static final long WALL_SECONDS = 1_800_000_000;

    @Test
    void givesReplacedReplicaAndItsReplacementDistinctEpochs() {
        assertDistinctEpochs(4);
    }

    @Test
    void givesReplacementWithCongruentNodeNumberDistinctEpoch() {
        assertDistinctEpochs(19);
    }

    @Test
    void restartsAfterForcedRecoveryGetDistinctTerms() {
        long restartTerm = RecoveryEpochs.createTermAfterRestart(1, WALL_SECONDS - 10);

        assertLaterRestartHasHigherTerm(RecoveryEpochs.createFirstTerm(restartTerm, WALL_SECONDS, 1));
    }

    @Test
    void restartsAfterElectionWithClockAheadGetDistinctTerms() {
        assertLaterRestartHasHigherTerm(RecoveryEpochs.createTermAfterRestart(1, WALL_SECONDS + 86_400));
    }

    @Test
    void givesEveryNodeNumberItsOwnEpochs() {
        var nodeIdsByEpoch = new HashMap<Long, Integer>();
        for (long wallSeconds = WALL_SECONDS; wallSeconds < WALL_SECONDS + 500; wallSeconds++) {
            for (int nodeId = 1; nodeId <= 999; nodeId++) {
                long epoch = RecoveryEpochs.getEpoch(RecoveryEpochs.createFirstTerm(1, wallSeconds, nodeId));
                assertThat(nodeIdsByEpoch.put(epoch, nodeId)).isIn(null, nodeId);
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"64, 16", "999, 240"})
    void ordersRecoveriesByWallTime(int maxNodeId, int intervalSeconds) {
        long highestTerm = IntStream.rangeClosed(1, maxNodeId)
                .mapToLong(nodeId -> RecoveryEpochs.createFirstTerm(1, WALL_SECONDS, nodeId))
                .max()
                .orElseThrow();

        assertThat(IntStream.rangeClosed(1, maxNodeId))
                .allMatch(nodeId ->
                        RecoveryEpochs.createFirstTerm(1, WALL_SECONDS + intervalSeconds, nodeId) > highestTerm);
    }

    @Test
    void restartsOnOneClockAddOneOffset() {
        long term = RecoveryEpochs.createTermAfterRestart(1, WALL_SECONDS + 100);
        long initialTerm = term;

        for (int count = 0; count < 1_000; count++) {
            term = RecoveryEpochs.createTermAfterRestart(term, WALL_SECONDS + 3L * count) + 1;
        }

        assertThat(term - initialTerm).isLessThan(70_000);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 1_767_225_600, 1_767_225_700, WALL_SECONDS})
    void restartOnAnyClockIsDistinctFromElectionOfEarlierRelease(long wallSeconds) {
        assertThat(RecoveryEpochs.mayFollowRestart(RecoveryEpochs.createTermAfterRestart(1, wallSeconds)))
                .isTrue();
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
