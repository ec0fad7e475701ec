package io.twinsite.shard.peer;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.ClusterVersion;
import io.twinsite.model.ShardId;
import io.twinsite.model.Site;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SiteUpgradeTest {
    private static final int DISCONNECTED = 0;
    private static final NodeId SELF = new NodeId(Site.EAST, 1);
    private static final List<NodeId> MEMBERS = List.of(SELF, new NodeId(Site.EAST, 2), new NodeId(Site.WEST, 1));

    @ParameterizedTest
    @CsvSource({"3,3,true", "3,0,true", "0,3,false", "1,3,false", "2,3,false", "3,1,false", "3,2,false"})
    void requiresConnectedSiteAndNoEarlierRelease(int eastVersion, int westVersion, boolean isUpgraded) {
        var transport = new ShardTransport() {
            @Override
            public void sendFrame(NodeId target, int shardIndex, FrameKind kind, byte[] buffer, int length) {}

            @Override
            public int getPeerVersion(NodeId target, int shardIndex) {
                return isPeerConnected(target, shardIndex) ? getVersion(target) : ClusterVersion.LATEST;
            }

            @Override
            public boolean isPeerConnected(NodeId target, int shardIndex) {
                return !target.equals(SELF) && getVersion(target) != DISCONNECTED;
            }

            private int getVersion(NodeId target) {
                return target.site() == Site.EAST ? eastVersion : westVersion;
            }
        };

        assertThat(new PeerShards(ShardId.SINGLE, transport).isSiteUpgraded(SELF, MEMBERS))
                .isEqualTo(isUpgraded);
    }
}
