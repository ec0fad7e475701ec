package io.twinsite.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.raft.GroupStatus.BlockedCause;
import io.twinsite.testing.ExpectedFailure;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The log of the replica that bootstraps a group is damaged before another voter has stored the first entry. */
class DamagedFirstEntryTest {
    private static final int GROUP = 0;
    private static final int DAMAGED_ID = 1;
    private static final int INTACT_ID = 2;

    private final SimulatedCluster cluster =
            new SimulatedCluster(new SplittableRandom(1), 3, RaftSettings.createDefault(1));

    @BeforeEach
    void damageOnlyLog() {
        cluster.network.dropFilter = message -> message instanceof Message.Append;
        cluster.waitUntil(() -> cluster.getStatus(INTACT_ID, GROUP).term() > 1);

        SimulatedNode node = cluster.getNode(DAMAGED_ID);
        node.flushEngine();
        node.killProcess();
        var disk = node.copyDisk();
        disk.logStore().damageLogEnd(GROUP);
        node.replaceDisk(disk);
        cluster.network.clearFaults();
        node.startProcess();
        cluster.loop.advanceTime(30_000);
    }

    @Test
    @ExpectedFailure(messagePattern = "(?s)blocked cause after the damage.*LOG_INCOMPLETE")
    void electsLeaderAfterDamageOfOneLog() {
        assertThat(cluster.getStatus(INTACT_ID, GROUP).blockedCause())
                .as("blocked cause after the damage")
                .isEqualTo(BlockedCause.NONE);
    }

    @Test
    void servesAfterForcedRecovery() {
        cluster.getNode(DAMAGED_ID).raft.forceRecovery(GROUP, SimulatedCluster.INITIAL_VOTERS);

        long value = cluster.commitValues(GROUP, 1);

        cluster.waitUntilConverged();
        assertThat(cluster.nodes)
                .allSatisfy(node ->
                        assertThat(cluster.getValues(node.nodeId, GROUP)).contains(value));
    }
}
