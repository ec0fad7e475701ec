package io.twinsite.server.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Site;
import io.twinsite.shard.peer.NodeId;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class VersionOfferTest {
    private static final List<NodeId> NODES =
            List.of(new NodeId(Site.EAST, 1), new NodeId(Site.WEST, 1), new NodeId(Site.WEST, 2));

    @ParameterizedTest
    @CsvSource({"3,4,2,4", "3,3,2,3", "3,4,3,3", "4,4,3,4"})
    void selectsVersionThatIsActiveOrOfferedByEveryMember(
            int peerActiveVersion, int peerOfferedVersion, int peerMemberCount, int expectedVersion) {
        var offers = List.of(
                new VersionOffer(NODES.get(0), 3, 4, NODES.subList(0, 2)),
                new VersionOffer(
                        NODES.get(1), peerActiveVersion, peerOfferedVersion, NODES.subList(0, peerMemberCount)));

        assertThat(VersionOffer.selectVersion(offers)).isEqualTo(expectedVersion);
    }
}
