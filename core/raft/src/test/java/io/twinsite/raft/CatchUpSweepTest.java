package io.twinsite.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CatchUpSweepTest {
    private static final RaftSettings SETTINGS = new RaftSettings(6, 500, 2_000, 50_000, 256, 1);

    // Node 1 leads both groups.
    private static final int BUSY_GROUP = 0;
    private static final int QUIET_GROUP = 3;
    private static final int BACKLOG_ENTRY_COUNT = 2_000;

    private final SimulatedCluster cluster = SimulatedCluster.startConverged(3, SETTINGS);
    private final SimulatedNode follower = cluster.getNode(3);

    @Test
    void readsLogStoreInOrderAlthoughGroupsDifferInLag() {
        cluster.network.isolateNode(follower.nodeId);
        cluster.loop.advanceTime(1_000);
        IntStream.range(0, 20).forEach(_ -> {
            cluster.commitValues(BUSY_GROUP, BACKLOG_ENTRY_COUNT / 20);
            cluster.commitValues(QUIET_GROUP, 2);
        });

        cluster.network.healLinks();
        cluster.waitUntilConverged();

        List<Long> offsets = cluster.getNode(1).getLogReadOffsets();
        assertThat(offsets).hasSizeGreaterThan(BACKLOG_ENTRY_COUNT);
        long highestOffset = 0;
        for (long offset : offsets) {
            assertThat(highestOffset - offset).isLessThanOrEqualTo(SETTINGS.getMaxCatchUpLeadBytes());
            highestOffset = Math.max(highestOffset, offset);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void letsGroupPassTheSweepWhenItsQuorumNeedsTheFollower(boolean isOtherFollowerReachable) {
        startSlowCatchUp();
        if (isOtherFollowerReachable) {
            cluster.getNode(2).minSyncMillis = 50_000;
            cluster.getNode(2).maxSyncMillis = 50_000;
        } else {
            cluster.network.isolateNode(2);
        }

        cluster.commitValues(QUIET_GROUP, 1);

        assertThat(cluster.getStatus(3, BUSY_GROUP).lastIndex()).isLessThan(BACKLOG_ENTRY_COUNT / 2);
    }

    @Test
    void keepsEntriesOfGroupThatWaitsForTheSweepLongerThanStallTimeout() {
        startSlowCatchUp();
        cluster.loop.advanceTime(SETTINGS.getStallTimeoutMillis() + 1_000);
        assertThat(cluster.getStatus(3, QUIET_GROUP).lastIndex())
                .isLessThan(cluster.getStatus(1, QUIET_GROUP).lastIndex());

        cluster.getNode(1).compactLogs(LogRetention.PROGRESSING_MEMBERS);
        cluster.waitUntilConverged();

        assertThat(cluster.getEventCount("import started")).isZero();
    }

    @Test
    void doesNotHoldVoterBackForLearnerThatReadsOlderEntries() {
        var largerCluster = SimulatedCluster.startConverged(4, SETTINGS);
        var target = Membership.ofVoters(List.of(1, 2, 4), 1);
        largerCluster.waitUntil(() -> largerCluster.advanceMembership(QUIET_GROUP, target));
        largerCluster.commitValues(BUSY_GROUP, BACKLOG_ENTRY_COUNT);
        largerCluster.network.isolateNode(4);
        largerCluster.loop.advanceTime(1_000);
        long lastValue = largerCluster.commitValues(QUIET_GROUP, 100);
        largerCluster.getNode(4).minSyncMillis = 100;
        largerCluster.getNode(4).maxSyncMillis = 100;
        largerCluster.network.healLinks();

        largerCluster.waitUntil(() -> largerCluster.advanceMembership(BUSY_GROUP, target)
                || largerCluster.getValues(4, QUIET_GROUP).contains(lastValue));

        assertThat(largerCluster.getStatus(4, BUSY_GROUP).lastIndex()).isBetween(1L, BACKLOG_ENTRY_COUNT / 2L);
    }

    /** Starts a catch-up in which all of the busy group's entries precede those of the quiet group. */
    private void startSlowCatchUp() {
        cluster.network.isolateNode(follower.nodeId);
        cluster.loop.advanceTime(1_000);
        cluster.commitValues(BUSY_GROUP, BACKLOG_ENTRY_COUNT);
        cluster.commitValues(QUIET_GROUP, 2);
        follower.minSyncMillis = 100;
        follower.maxSyncMillis = 100;
        cluster.network.healLinks();
        cluster.loop.advanceTime(1_000);
    }
}
