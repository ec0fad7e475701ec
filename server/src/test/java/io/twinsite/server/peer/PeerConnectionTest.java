package io.twinsite.server.peer;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import io.twinsite.model.ClusterVersion;
import io.twinsite.model.MalformedDataException;
import io.twinsite.model.Site;
import io.twinsite.shard.peer.FrameKind;
import io.twinsite.shard.peer.NodeId;
import org.junit.jupiter.api.Test;

final class PeerConnectionTest implements PeerListener {
    private static final NodeId DIALER = new NodeId(Site.EAST, 1);
    private static final NodeId ACCEPTOR = new NodeId(Site.EAST, 2);

    private final EmbeddedChannel dialerChannel = new EmbeddedChannel();
    private final EmbeddedChannel acceptorChannel = new EmbeddedChannel(new DelayedClose());
    private int receivedFrameCount;

    /** Keeps the channel open, as an {@code SslHandler} does until it has sent {@code close_notify}. */
    private static final class DelayedClose extends ChannelOutboundHandlerAdapter {
        @Override
        public void close(ChannelHandlerContext context, ChannelPromise promise) {}
    }

    @Test
    void decodesNothingAfterMalformedFrameWhileCloseIsPending() {
        PeerConnection dialer = startConnection(dialerChannel, DIALER, ACCEPTOR);
        startConnection(acceptorChannel, ACCEPTOR, null);
        exchangeBytes();

        dialer.sendFrame(FrameKind.RAFT, new byte[1], 1);
        dialer.sendFrame(FrameKind.RAFT, new byte[1], 1);
        exchangeBytes();

        assertThat(receivedFrameCount).isEqualTo(1);
    }

    @Override
    public void onFrame(PeerConnection connection, FrameKind kind, byte[] buffer, int length) {
        receivedFrameCount++;
        throw new MalformedDataException("the test refuses every frame");
    }

    @Override
    public void onDisconnected(NodeId peer) {}

    private PeerConnection startConnection(EmbeddedChannel channel, NodeId self, NodeId dialedPeer) {
        var identity = new PeerIdentity(self, "settings", 1, ClusterVersion.createLatest(), new byte[] {1}, null, null);
        var connection = new PeerConnection(channel, identity, 0, dialedPeer, this, new RefusalLog(), _ -> {});
        connection.startHandshake();
        return connection;
    }

    private void exchangeBytes() {
        while (!dialerChannel.outboundMessages().isEmpty()) {
            transferBytes(dialerChannel, acceptorChannel);
            transferBytes(acceptorChannel, dialerChannel);
        }
    }

    private static void transferBytes(EmbeddedChannel source, EmbeddedChannel target) {
        for (Object bytes = source.readOutbound(); bytes != null; bytes = source.readOutbound()) {
            target.writeInbound(bytes);
        }
    }
}
