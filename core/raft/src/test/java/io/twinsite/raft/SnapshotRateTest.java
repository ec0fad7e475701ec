package io.twinsite.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.raft.GroupStatus.FollowerStatus;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A follower needs a snapshot whose transfer is slow, compared with the leader's log retention or with 60 s. */
class SnapshotRateTest {
    private static final int GROUP = 0;
    private static final int SNAPSHOT_BYTES_PER_SECOND = 10_000;
    private static final int VALUE_COUNT = 5_000;

    /** The transfer time of {@link #VALUE_COUNT} values at {@link #SNAPSHOT_BYTES_PER_SECOND}. */
    private static final long TRANSFER_MILLIS = 1_000L * VALUE_COUNT * Long.BYTES / SNAPSHOT_BYTES_PER_SECOND;

    private static final long WRITE_INTERVAL_MILLIS = 20;
    private static final long TIMEOUT_MILLIS = 60_000;

    private final SimulatedCluster cluster =
            SimulatedCluster.startConverged(3, new RaftSettings(1, 500, 20_000, 50_000, 256, 1));
    private final SimulatedNode leader = cluster.getNode(1);
    private final SimulatedNode follower = cluster.getNode(3);

    @BeforeEach
    void limitExportRate() {
        cluster.exportBytesPerSecond = SNAPSHOT_BYTES_PER_SECOND;
    }

    @ParameterizedTest
    @EnumSource(names = {"ALL_MEMBERS", "PROGRESSING_MEMBERS"})
    void needsOneSnapshotIfCompactionIsDueThroughoutTransfer(LogRetention retention) {
        compactBehindIsolatedFollower();

        writeUntilCaughtUp(TRANSFER_MILLIS / 40, retention);

        assertThat(cluster.getEventCount("import started")).isEqualTo(1);
        cluster.waitUntilConverged();
    }

    /** The leader's log is at a limit that overrides the retention for a snapshot in progress. */
    @Test
    void catchesUpIfCompactionIsForcedThroughoutTransfer() {
        compactBehindIsolatedFollower();

        writeUntilCaughtUp(TRANSFER_MILLIS / 2, LogRetention.NONE);

        assertThat(cluster.getEventCount("import started")).isEqualTo(1);
        cluster.waitUntilConverged();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void survivesCrashOfEitherEndWhileEntriesAccompanySnapshot(int crashedNodeId) {
        compactBehindIsolatedFollower();
        cluster.waitUntil(() -> {
            cluster.tryProposeValue(GROUP);
            leader.compactLogs(LogRetention.NONE);
            return cluster.getStatus(follower.nodeId, GROUP).damage() != null;
        });

        cluster.getNode(crashedNodeId).killProcess();
        cluster.getNode(crashedNodeId).startProcess();
        cluster.waitUntilConverged();

        assertThat(cluster.getValues(3, GROUP)).hasSizeGreaterThan(VALUE_COUNT).isEqualTo(cluster.getValues(2, GROUP));
    }

    /** The two leaders offer twice as many snapshots as the follower imports at once, so offers time out. */
    @Test
    void readsEachStateOnceIfOffersWaitForImportSlots() {
        int groupCount = 6;
        var manyGroups = SimulatedCluster.startConverged(3, new RaftSettings(groupCount, 500, 20_000, 50_000, 256, 2));
        manyGroups.exportBytesPerSecond = 1_000;
        manyGroups.getNode(3).killProcess();
        manyGroups.loop.advanceTime(1_000);
        manyGroups.getGroupIds().forEach(groupId -> manyGroups.commitValues(groupId, 1_500));
        manyGroups.getRunningNodes().forEach(node -> node.compactLogs(LogRetention.NONE));

        manyGroups.getNode(3).startProcess();
        manyGroups.loop.advanceTime(TIMEOUT_MILLIS);
        manyGroups.waitUntilConverged();

        assertThat(manyGroups.getEventCount("import finished")).isEqualTo(groupCount);
        assertThat(manyGroups.getEventCount("state read in full")).isEqualTo(groupCount);
    }

    /** The slower disk needs 64 s to read the state. */
    @ParameterizedTest
    @ValueSource(ints = {1, 10})
    void convergesAtReadRateOfDiskWithoutWrites(int diskSpeedup) {
        cluster.exportBytesPerSecond = (long) diskSpeedup * SNAPSHOT_BYTES_PER_SECOND;
        long readMillis = 16 * TRANSFER_MILLIS / diskSpeedup;
        cluster.commitValues(GROUP, 15 * VALUE_COUNT);
        compactBehindIsolatedFollower();

        cluster.loop.advanceTime(readMillis);

        assertThat(cluster.waitUntil(this::areFollowersCaughtUp)).isLessThan(2_000);
        assertThat(cluster.getEventCount("import started")).isEqualTo(1);
        cluster.waitUntilConverged();
    }

    private void compactBehindIsolatedFollower() {
        cluster.network.isolateNode(follower.nodeId);
        cluster.loop.advanceTime(5_000);
        cluster.commitValues(GROUP, VALUE_COUNT);
        leader.compactLogs(LogRetention.NONE);
        cluster.network.healLinks();
    }

    /** Requests a compaction of the leader's whole log every {@code intervalMillis}. */
    private void writeUntilCaughtUp(long intervalMillis, LogRetention retention) {
        for (long elapsedMillis = 0; !areFollowersCaughtUp(); elapsedMillis += WRITE_INTERVAL_MILLIS) {
            assertThat(elapsedMillis)
                    .as("milliseconds until the follower has caught up")
                    .isLessThan(TIMEOUT_MILLIS);
            cluster.tryProposeValue(GROUP);
            cluster.loop.advanceTime(WRITE_INTERVAL_MILLIS);
            if (elapsedMillis % intervalMillis == 0) {
                leader.compactLogs(retention);
            }
        }
    }

    private boolean areFollowersCaughtUp() {
        return cluster.getStatus(leader.nodeId, GROUP).followers().stream().allMatch(FollowerStatus::isCaughtUp);
    }
}
