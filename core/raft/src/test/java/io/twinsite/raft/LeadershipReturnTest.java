package io.twinsite.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.raft.flow.LoadPolicy;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LeadershipReturnTest {
    private static final int GROUP_COUNT = 120;
    private static final int RETURNING_NODE_ID = 3;
    private static final int RETURNING_GROUP_COUNT = GROUP_COUNT / 3;
    private static final int STEP_MILLIS = 50;
    private static final int TURN_MILLIS = 5;
    private static final int LOADED_ENTRIES_PER_STEP = 200;

    private final SimulatedCluster cluster =
            SimulatedCluster.startConverged(3, RaftSettings.createDefault(GROUP_COUNT));

    @Test
    void returnsLeadershipsAtOnceWithoutLoad() {
        assertThat(measureReturnMillis(0)).isLessThanOrEqualTo(200);
    }

    @Test
    void returnsLeadershipsToBusyNodeOverTheRampTime() {
        assertThat(measureReturnMillis(LOADED_ENTRIES_PER_STEP))
                .isBetween(LoadPolicy.RAMP_MILLIS * 3L / 4, LoadPolicy.RAMP_MILLIS * 3L / 2);
    }

    @Test
    void returnsNoLeadershipWhileNodeIsMuchSlowerThanItsPeers() {
        displaceLeaderships();
        IntStream.range(0, 400).forEach(_ -> runStep(LOADED_ENTRIES_PER_STEP, STEP_MILLIS - 10));
        assertThat(countLedGroups()).isZero();

        IntStream.range(0, 400).forEach(_ -> runStep(LOADED_ENTRIES_PER_STEP, 0));

        assertThat(countLedGroups()).isEqualTo(RETURNING_GROUP_COUNT);
    }

    /** Each false suspicion doubles the timeout for the node, up to 4 s. */
    @Test
    void catchesUpRestartedNodeAtOnceAfterFalseSuspicions() {
        SimulatedNode node = cluster.getNode(RETURNING_NODE_ID);
        for (int pauseMillis : new int[] {700, 1_400, 2_800}) {
            node.pauseProcess(pauseMillis);
            cluster.loop.advanceTime(pauseMillis + 300);
        }
        node.crashProcess();
        cluster.loop.advanceTime(1_000);
        long value = cluster.commitValues(0, 1);

        node.startProcess();

        assertThat(cluster.waitUntil(
                        () -> cluster.getValues(RETURNING_NODE_ID, 0).contains(value)))
                .isLessThan(300);
    }

    /** Returns the time from the first to the last return of a leadership. */
    private long measureReturnMillis(int entriesPerStep) {
        displaceLeaderships();
        long returnMillis = 0;
        for (int step = 0; step < 1_000 && countLedGroups() < RETURNING_GROUP_COUNT; step++) {
            runStep(entriesPerStep, 0);
            returnMillis += countLedGroups() > 0 ? STEP_MILLIS : 0;
        }
        assertThat(countLedGroups()).isEqualTo(RETURNING_GROUP_COUNT);
        return returnMillis;
    }

    private void displaceLeaderships() {
        cluster.network.isolateNode(RETURNING_NODE_ID);
        cluster.loop.advanceTime(2_000);
        cluster.network.healLinks();
    }

    private void runStep(int entryCount, int pauseMillis) {
        // Node 1 leads group 0, and node 2 follows it.
        IntStream.range(0, entryCount).forEach(_ -> cluster.tryProposeValue(0));
        if (entryCount > 0) {
            cluster.nodes.forEach(node -> node.serveClients(TURN_MILLIS));
        }
        if (pauseMillis > 0) {
            cluster.getNode(RETURNING_NODE_ID).pauseProcess(pauseMillis);
        }
        cluster.loop.advanceTime(STEP_MILLIS);
    }

    private long countLedGroups() {
        return cluster.getGroupIds()
                .filter(groupId -> cluster.findLeaderId(groupId) == RETURNING_NODE_ID)
                .count();
    }
}
