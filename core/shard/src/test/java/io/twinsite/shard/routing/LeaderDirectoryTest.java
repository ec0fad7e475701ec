package io.twinsite.shard.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.NodeClock;
import io.twinsite.model.Site;
import io.twinsite.shard.peer.NodeId;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

final class LeaderDirectoryTest implements NodeClock {
    private final LeaderDirectory directory = new LeaderDirectory(Site.EAST, 2);

    @Test
    void keepsTheLeaderOfTheHighestTerm() {
        var notificationCount = new AtomicInteger();
        directory.addListener(notificationCount::incrementAndGet);

        directory.recordLocalLeader(0, 3, 7, 0);
        directory.recordLocalLeader(0, 1, 6, 0);
        directory.recordLocalLeader(1, 2, 1, 0);

        assertThat(directory.getLeaderMap().leaders()).containsExactly(3, 2);
        assertThat(directory.getRevision().counter()).isEqualTo(8);
        assertThat(notificationCount).hasValue(2);
    }

    @Test
    void countsFailoverOnlyForLossOfLastPartitionWithoutLease() {
        directory.recordLocalLeader(0, 1, 1, 0);
        directory.recordLocalLeader(1, 1, 1, 0);
        directory.getRetainedNodes().addLease(1);
        directory.recordLocalLeader(0, 2, 2, 0);
        directory.recordLocalLeader(1, 2, 2, 0);
        directory.recordLocalLeader(0, 3, 3, 0);
        assertThat(directory.getFailoverCount()).isZero();

        directory.recordLocalLeader(1, 3, 3, 0);

        assertThat(directory.getFailoverCount()).isOne();
    }

    @Test
    void acceptsLowerLocalTermOnlyOnceTheClaimIsNoLongerRepeated() {
        directory.recordLocalLeader(0, 1, 9, 0);
        directory.recordLocalLeader(0, 1, 9, Duration.ofSeconds(4).toNanos());

        directory.recordLocalLeader(0, 2, 2, Duration.ofSeconds(6).toNanos());
        assertThat(directory.getLeader(Site.EAST, 0)).isEqualTo(1);

        directory.recordLocalLeader(0, 2, 2, Duration.ofSeconds(10).toNanos());
        directory.recordLocalLeader(0, 2, 2, Duration.ofSeconds(12).toNanos());
        assertThat(directory.getLeader(Site.EAST, 0)).isEqualTo(2);
        assertThat(directory.getRevision().counter()).isEqualTo(10);
    }

    @Test
    void keepsRevisionWhenDelayedClaimsOfLowerTermArriveAfterEachPause() {
        for (int resumeSeconds = 0; resumeSeconds <= 20; resumeSeconds += 10) {
            long resumeNanos = Duration.ofSeconds(resumeSeconds).toNanos();
            directory.recordLocalLeader(0, 2, 2, resumeNanos);
            directory.recordLocalLeader(0, 2, 2, resumeNanos + 1);
            directory.recordLocalLeader(0, 1, 9, resumeNanos + 2);
        }

        assertThat(directory.getRevision().counter()).isEqualTo(9);
    }

    /** A running node hears nothing from the leader for 6 s, and then two delayed announcements of a deposed one. */
    @Test
    void agreesOnRevisionAfterTwoDelayedClaims() {
        var connectedDirectory = new LeaderDirectory(Site.EAST, 2);
        connectedDirectory.recordLocalLeader(0, 1, 9, 0);
        directory.recordLocalLeader(0, 1, 9, 0);
        announceEpochs(connectedDirectory);

        directory.recordLocalLeader(0, 2, 2, Duration.ofSeconds(6).toNanos());
        directory.recordLocalLeader(0, 2, 2, Duration.ofSeconds(8).toNanos());
        directory.recordLocalLeader(0, 1, 9, Duration.ofSeconds(9).toNanos());
        announceEpochs(connectedDirectory);

        assertThat(directory.getRevision())
                .as("revision after the delayed claims")
                .isEqualTo(connectedDirectory.getRevision());
    }

    @Test
    void acceptsLowerRemoteTermOnlyAfterTheClaimExpires() {
        directory.recordRemoteLeader(0, 1, 9, 0);

        directory.recordRemoteLeader(0, 2, 1, Duration.ofSeconds(1).toNanos());
        assertThat(directory.getLeader(Site.WEST, 0)).isEqualTo(1);

        directory.recordRemoteLeader(0, 2, 1, Duration.ofSeconds(6).toNanos());
        assertThat(directory.getLeader(Site.WEST, 0)).isEqualTo(2);
    }

    @Override
    public long getWallNanos() {
        return 0;
    }

    @Override
    public long getMonotonicNanos() {
        return 0;
    }

    private void announceEpochs(LeaderDirectory receiver) {
        var _ = directory.startEpochIfDue(this);
        receiver.receiveEpochs(new NodeId(Site.EAST, 3), directory.getEpochs());
    }
}
