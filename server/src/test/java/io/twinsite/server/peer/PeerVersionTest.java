package io.twinsite.server.peer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.twinsite.model.ClusterVersion;
import io.twinsite.model.Site;
import io.twinsite.shard.peer.FrameKind;
import io.twinsite.shard.peer.NodeId;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class PeerVersionTest {
    private static final NodeId DIALER = new NodeId(Site.EAST, 1);
    private static final NodeId ACCEPTOR = new NodeId(Site.WEST, 1);

    /** A greeting ends with the supported version, the shard index and the process ID. */
    private static final int VERSION_OFFSET_FROM_END = 2 + Long.BYTES;

    private final EmbeddedChannel channel = new EmbeddedChannel();
    private final ClusterVersion clusterVersion = new ClusterVersion();

    @ParameterizedTest
    @CsvSource({"3, false", "4, true"})
    void closesOnlyIfClusterVersionRisesAbovePeers(byte peerVersion, boolean staysOpen) {
        PeerConnection connection = acceptPeer(ACCEPTOR, peerVersion);
        assertThat(connection.getPeer()).isEqualTo(DIALER);
        assertThat(connection.sendFrame(FrameKind.RAFT, new byte[1], 1)).isTrue();

        clusterVersion.activateVersion(ClusterVersion.LATEST);

        assertThat(connection.sendFrame(FrameKind.RAFT, new byte[1], 1)).isEqualTo(staysOpen);
        assertThat(channel.isOpen()).isEqualTo(staysOpen);
        channel.finishAndReleaseAll();
    }

    @ParameterizedTest
    @CsvSource({"EAST, 3, false", "EAST, 4, true", "EAST, 5, false", "WEST, 2, false", "WEST, 3, true", "WEST, 5, true"
    })
    void acceptsOtherReleaseOnlyFromOtherSite(Site acceptorSite, byte peerVersion, boolean isAccepted) {
        var _ = acceptPeer(new NodeId(acceptorSite, 2), peerVersion);

        assertThat(channel.isOpen()).isEqualTo(isAccepted);
        channel.finishAndReleaseAll();
    }

    private PeerConnection acceptPeer(NodeId acceptor, byte peerVersion) {
        var connection =
                new PeerConnection(channel, createIdentity(acceptor), 0, null, null, new RefusalLog(), _ -> {});
        connection.startHandshake();
        var isGreeting = new boolean[] {true};
        var dialer = new PeerHandshake(createIdentity(DIALER), 0, acceptor, message -> {
            if (isGreeting[0]) {
                // The handshake signs this same array.
                message[message.length - VERSION_OFFSET_FROM_END] = peerVersion;
                isGreeting[0] = false;
            }
            channel.writeInbound(
                    Unpooled.buffer().writeInt(message.length).writeByte(0).writeBytes(message));
        });
        dialer.sendGreeting();
        ByteBuf greeting = channel.readOutbound();
        dialer.receiveMessage(ByteBufUtil.getBytes(greeting.skipBytes(FrameDecoder.HEADER_BYTES)));
        greeting.release();
        return connection;
    }

    private PeerIdentity createIdentity(NodeId node) {
        return new PeerIdentity(node, "settings", 1, clusterVersion, "secret".getBytes(UTF_8), null, null);
    }
}
