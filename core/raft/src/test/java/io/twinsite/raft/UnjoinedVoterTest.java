package io.twinsite.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.raft.GroupStatus.BlockedCause;
import io.twinsite.raft.SimulatedNode.Disk;
import io.twinsite.testing.ExpectedFailure;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A new group commits with two voters, and one of them loses its disk before the third has ever joined. */
class UnjoinedVoterTest {
    private static final int GROUP = 0;
    private static final int SURVIVOR_ID = 1;
    private static final int UNJOINED_ID = 2;
    private static final int LOST_ID = 3;
    private static final long OBSERVATION_MILLIS = 30_000;

    private final SimulatedCluster cluster =
            new SimulatedCluster(new SplittableRandom(1), 3, RaftSettings.createDefault(1));
    private long committedValue;

    @BeforeEach
    void loseDiskBesideUnjoinedVoter() {
        cluster.waitUntil(() -> cluster.getStatus(SURVIVOR_ID, GROUP).hasData());
        cluster.network.cutLink(SURVIVOR_ID, UNJOINED_ID);
        committedValue = cluster.commitValues(GROUP, 1);

        SimulatedNode lostNode = cluster.getNode(LOST_ID);
        lostNode.killProcess();
        lostNode.replaceDisk(Disk.createEmpty());
        cluster.loop.advanceTime(OBSERVATION_MILLIS);
        lostNode.startProcess();
        cluster.network.healLinks();
        cluster.loop.advanceTime(OBSERVATION_MILLIS);
    }

    @Test
    @ExpectedFailure(messagePattern = "(?s)blocked cause after the loss.*MAJORITY_LOST")
    void electsLeaderAfterLossOfOneDisk() {
        assertThat(cluster.getStatus(SURVIVOR_ID, GROUP).blockedCause())
                .as("blocked cause after the loss")
                .isEqualTo(BlockedCause.NONE);
    }

    @Test
    void keepsCommittedValueInForcedRecovery() {
        cluster.getNode(SURVIVOR_ID).raft.forceRecovery(GROUP, SimulatedCluster.INITIAL_VOTERS);

        cluster.waitUntilConverged();
        assertThat(cluster.nodes)
                .allSatisfy(node ->
                        assertThat(cluster.getValues(node.nodeId, GROUP)).contains(committedValue));
    }
}
