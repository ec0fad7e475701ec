package io.twinsite.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.raft.GroupStatus.FollowerStatus;
import io.twinsite.testing.ExpectedFailure;
import org.junit.jupiter.api.Test;

/** A follower needs a snapshot whose transfer is slow, compared with the leader's log retention or with 60 s. */
class SnapshotRateTest {
    private static final int GROUP = 0;
    private static final int SNAPSHOT_BYTES_PER_SECOND = 10_000;
    private static final int VALUE_COUNT = 5_000;

    /** The transfer time of {@link #VALUE_COUNT} values at {@link #SNAPSHOT_BYTES_PER_SECOND}. */
    private static final long TRANSFER_MILLIS = 1_000L * VALUE_COUNT * Long.BYTES / SNAPSHOT_BYTES_PER_SECOND;

    private static final long WRITE_INTERVAL_MILLIS = 20;
    private static final long TIMEOUT_MILLIS = 60_000;

    private final SimulatedCluster cluster = SimulatedCluster.startConverged(
            3, new RaftSettings(1, 500, 20_000, 50_000, 256, 1, SNAPSHOT_BYTES_PER_SECOND));
    private final SimulatedNode leader = cluster.getNode(1);
    private final SimulatedNode follower = cluster.getNode(3);

    @Test
    void catchesUpIfLogRetentionIsShorterThanRateLimitedTransfer() {
        compactBehindIsolatedFollower();

        writeUntilCaughtUp(TRANSFER_MILLIS / 2);

        assertThat(cluster.getEventCount("import finished")).isEqualTo(2);
        cluster.waitUntilConverged();
    }

    @Test
    void restoresRateLimitAfterCatchUp() {
        compactBehindIsolatedFollower();
        writeUntilCaughtUp(TRANSFER_MILLIS / 2);
        compactBehindIsolatedFollower();

        long elapsedMillis = cluster.waitUntil(() -> cluster.getEventCount("import finished") == 3);

        assertThat(elapsedMillis).isGreaterThan(2 * TRANSFER_MILLIS);
    }

    @Test
    @ExpectedFailure(messagePattern = "(?s).*milliseconds until the follower has caught up.*")
    void catchesUpIfLogRetentionIsShorterThanFastestTransfer() {
        compactBehindIsolatedFollower();

        writeUntilCaughtUp(TRANSFER_MILLIS / 40);
    }

    @Test
    @ExpectedFailure(messagePattern = "(?s)Liveness: timeoutMillis=60000.*isReceivingSnapshot=true.*")
    void convergesWithinSixtySecondsWithoutWrites() {
        cluster.commitValues(GROUP, 15 * VALUE_COUNT);
        compactBehindIsolatedFollower();

        cluster.waitUntilConverged();
    }

    private void compactBehindIsolatedFollower() {
        cluster.network.isolateNode(follower.nodeId);
        cluster.loop.advanceTime(5_000);
        cluster.commitValues(GROUP, VALUE_COUNT);
        leader.compactLogs(true);
        cluster.network.healLinks();
    }

    /** Forces a compaction of the leader's log every {@code retentionMillis}, as a full write-ahead log does. */
    private void writeUntilCaughtUp(long retentionMillis) {
        for (long elapsedMillis = 0; !areFollowersCaughtUp(); elapsedMillis += WRITE_INTERVAL_MILLIS) {
            assertThat(elapsedMillis)
                    .as("milliseconds until the follower has caught up")
                    .isLessThan(TIMEOUT_MILLIS);
            cluster.tryProposeValue(GROUP);
            cluster.loop.advanceTime(WRITE_INTERVAL_MILLIS);
            if (elapsedMillis % retentionMillis == 0) {
                leader.compactLogs(true);
            }
        }
    }

    private boolean areFollowersCaughtUp() {
        return cluster.getStatus(leader.nodeId, GROUP).followers().stream().allMatch(FollowerStatus::isCaughtUp);
    }
}
