package io.twinsite.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.raft.flow.ReturnPacer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReturnPacerTest {
    private static final int GROUP_COUNT = 120;
    private static final int RETURNING_NODE_ID = 3;
    private static final int RETURNING_GROUP_COUNT = GROUP_COUNT / 3;
    private static final int STEP_MILLIS = 50;
    private static final int LOADED_ENTRIES_PER_STEP = 200;

    private final SimulatedCluster cluster =
            SimulatedCluster.startConverged(3, RaftSettings.createDefault(GROUP_COUNT));

    @Test
    void returnsLeadershipsAtOnceWithoutLoad() {
        assertThat(measureReturnMillis(0, 0)).isLessThanOrEqualTo(200);
    }

    @Test
    void returnsOneLeadershipPerIntervalAndLeaderUnderLoad() {
        int expectedMillis = RETURNING_GROUP_COUNT / 2 * ReturnPacer.MAX_INTERVAL_MILLIS;

        assertThat(measureReturnMillis(LOADED_ENTRIES_PER_STEP, 0))
                .isBetween(expectedMillis * 3L / 4, expectedMillis * 3L / 2);
    }

    @Test
    void returnsAllLeadershipsMoreSlowlyToSaturatedNode() {
        assertThat(measureReturnMillis(LOADED_ENTRIES_PER_STEP, STEP_MILLIS - 10))
                .isGreaterThan(RETURNING_GROUP_COUNT / 4L * ReturnPacer.DECLINE_MILLIS);
    }

    /** Returns the time from the first to the last return of a leadership. */
    private long measureReturnMillis(int entriesPerStep, int pauseMillisPerStep) {
        cluster.network.isolateNode(RETURNING_NODE_ID);
        cluster.loop.advanceTime(2_000);
        cluster.network.healLinks();
        long returnMillis = 0;
        for (int step = 0; step < 1_000 && countLedGroups() < RETURNING_GROUP_COUNT; step++) {
            // Node 1 leads group 0, and node 2 follows it.
            IntStream.range(0, entriesPerStep).forEach(_ -> cluster.tryProposeValue(0));
            if (entriesPerStep > 0) {
                cluster.nodes.forEach(
                        node -> node.serveClients(node.nodeId == RETURNING_NODE_ID ? pauseMillisPerStep : 1));
            }
            if (pauseMillisPerStep > 0) {
                cluster.getNode(RETURNING_NODE_ID).pauseProcess(pauseMillisPerStep);
            }
            cluster.loop.advanceTime(STEP_MILLIS);
            returnMillis += countLedGroups() > 0 ? STEP_MILLIS : 0;
        }
        assertThat(countLedGroups()).isEqualTo(RETURNING_GROUP_COUNT);
        return returnMillis;
    }

    private long countLedGroups() {
        return cluster.getGroupIds()
                .filter(groupId -> cluster.findLeaderId(groupId) == RETURNING_NODE_ID)
                .count();
    }
}
