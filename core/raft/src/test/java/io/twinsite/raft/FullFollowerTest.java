package io.twinsite.raft;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 3 is behind and stores no entries, so no barrier commits without node 2, whose disk is replaced. */
class FullFollowerTest {
    private static final int GROUP = 0;

    private final SimulatedCluster cluster = SimulatedCluster.startConverged(3, RaftSettings.createDefault(1));

    @ParameterizedTest
    @ValueSource(longs = {0, 5_000})
    void admitsEmptyReplicaOnlyAfterFullVoterConfirmsLeadership(long downtimeMillis) {
        cluster.getNode(3).isDiskFull = true;
        long acknowledgedValue = cluster.commitValues(GROUP, 10);
        SimulatedNode emptyNode = cluster.getNode(2);
        emptyNode.killProcess();
        emptyNode.replaceDisk(SimulatedNode.Disk.createEmpty());
        cluster.loop.advanceTime(downtimeMillis);
        cluster.network.dropFilter = message -> message instanceof Message.ReadConfirmed;

        emptyNode.startProcess();
        cluster.loop.advanceTime(10_000);
        assertThat(cluster.getStatus(2, GROUP).isRecovering()).isTrue();

        cluster.network.clearFaults();
        cluster.waitUntil(() -> !cluster.getStatus(2, GROUP).isRecovering());
        long laterValue = cluster.commitValues(GROUP, 1);
        assertThat(cluster.invariants.getCommittedValues(GROUP)).contains(acknowledgedValue, laterValue);
    }
}
