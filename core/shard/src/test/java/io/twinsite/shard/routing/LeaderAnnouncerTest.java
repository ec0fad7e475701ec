package io.twinsite.shard.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.NodeClock;
import io.twinsite.model.ShardId;
import io.twinsite.model.Site;
import io.twinsite.shard.peer.NodeId;
import io.twinsite.shard.peer.PeerShards;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

final class LeaderAnnouncerTest implements NodeClock {
    private static final NodeId SELF = new NodeId(Site.EAST, 1);
    private static final NodeId PEER = new NodeId(Site.EAST, 2);

    private final LeaderDirectory directory = new LeaderDirectory(Site.EAST, 1);
    private final LeaderAnnouncer announcer =
            new LeaderAnnouncer(SELF, this, new PeerShards(ShardId.SINGLE, (_, _, _, _, _) -> {}), directory);
    private long nowNanos;

    @Override
    public long getWallNanos() {
        return 0;
    }

    @Override
    public long getMonotonicNanos() {
        return nowNanos;
    }

    @Test
    void keepsOwnLeadershipWhenDeposedLeaderResumesAfterLongPause() {
        announcer.recordLeader(0, SELF.number(), 2);
        announcer.tick();
        var expectedRevision = directory.getRevision();
        advanceSeconds(60);

        receiveClaimOfPeer(1);

        assertThat(directory.getLeader(Site.EAST, 0)).isEqualTo(SELF.number());
        assertThat(directory.getRevision()).isEqualTo(expectedRevision);
    }

    @Test
    void yieldsOwnLeadershipToRepeatedClaimOfHigherTerm() {
        announcer.recordLeader(0, SELF.number(), 2);

        for (int second = 0; second < 10; second++) {
            receiveClaimOfPeer(3);
            advanceSeconds(1);

            assertThat(directory.getLeader(Site.EAST, 0)).isEqualTo(PEER.number());
        }
    }

    @Test
    void countsNoLocalPauseTowardExpiryOfClaim() {
        announcer.recordLeader(0, 3, 2);

        for (int pauseIndex = 0; pauseIndex < 2; pauseIndex++) {
            nowNanos += Duration.ofSeconds(10).toNanos();
            announcer.tick();
            receiveClaimOfPeer(1);
        }
        assertThat(directory.getLeader(Site.EAST, 0)).isEqualTo(3);

        advanceSeconds(5);
        receiveClaimOfPeer(1);
        advanceSeconds(2);
        receiveClaimOfPeer(1);
        assertThat(directory.getLeader(Site.EAST, 0)).isEqualTo(PEER.number());
    }

    private void receiveClaimOfPeer(long term) {
        announcer.receiveAnnouncement(
                PEER, new Announcement(0, new TreeMap<>(Map.of(0, term)), MapEpochs.FIRST, false));
    }

    private void advanceSeconds(int seconds) {
        for (int tick = 0; tick < 10 * seconds; tick++) {
            nowNanos += Duration.ofMillis(100).toNanos();
            announcer.tick();
        }
    }
}
