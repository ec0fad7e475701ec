package io.twinsite.server.peer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinsite.model.ClusterVersion;
import io.twinsite.model.ShardId;
import io.twinsite.model.Site;
import io.twinsite.shard.peer.NodeId;
import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.Test;

final class PeerHandshakeTest {
    private static final NodeId DIALER = new NodeId(Site.EAST, 1);
    private static final NodeId ACCEPTOR = new NodeId(Site.EAST, 2);

    private final Queue<byte[]> toAcceptor = new ArrayDeque<>();
    private final Queue<byte[]> toDialer = new ArrayDeque<>();
    private final PeerHandshake dialer =
            new PeerHandshake(createIdentity(DIALER, "partition_count=2", "secret"), 1, ACCEPTOR, toAcceptor::add);

    @Test
    void authenticatesBothSides() {
        PeerHandshake acceptor = exchangeGreetings("partition_count=2", "secret");

        assertThat(acceptor.receiveMessage(toAcceptor.remove())).isEqualTo(DIALER);
        assertThat(dialer.receiveMessage(toDialer.remove())).isEqualTo(ACCEPTOR);
        assertThat(acceptor.getPeerShard()).isEqualTo(new ShardId(1, 2));
        assertThat(dialer.getPeerShard()).isEqualTo(new ShardId(3, 4));
    }

    @Test
    void sendsNoProofToDialerWithAnotherSecret() {
        PeerHandshake acceptor = exchangeGreetings("partition_count=2", "another secret");

        assertThatThrownBy(() -> acceptor.receiveMessage(toAcceptor.remove())).hasMessageContaining("peer_secret");
        assertThat(toDialer).isEmpty();
    }

    @Test
    void namesDifferingSettingsOnBothSides() {
        PeerHandshake acceptor = exchangeGreetings("partition_count=4", "secret");

        assertThatThrownBy(() -> acceptor.receiveMessage(toAcceptor.remove()))
                .hasMessageContainingAll("partition_count=2", "partition_count=4");
        assertThatThrownBy(() -> dialer.receiveMessage(toDialer.remove()))
                .hasMessageContainingAll("partition_count=2", "partition_count=4");
    }

    private PeerHandshake exchangeGreetings(String acceptorSettings, String acceptorSecret) {
        var acceptor =
                new PeerHandshake(createIdentity(ACCEPTOR, acceptorSettings, acceptorSecret), 3, null, toDialer::add);
        dialer.sendGreeting();
        acceptor.sendGreeting();
        assertThat(acceptor.receiveMessage(toAcceptor.remove())).isNull();
        assertThat(dialer.receiveMessage(toDialer.remove())).isNull();
        return acceptor;
    }

    private static PeerIdentity createIdentity(NodeId node, String settings, String secret) {
        return new PeerIdentity(
                node,
                settings,
                node.equals(DIALER) ? 2 : 4,
                ClusterVersion.createLatest(),
                secret.getBytes(UTF_8),
                null,
                null);
    }
}
