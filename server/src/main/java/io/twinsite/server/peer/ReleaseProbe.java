package io.twinsite.server.peer;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.ssl.SslContext;
import io.twinsite.model.ClusterVersion;
import io.twinsite.protocol.config.Address;
import io.twinsite.protocol.config.Member;
import io.twinsite.protocol.config.NodeName;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Reads the greeting of a node's peer port, and sends none, so the node takes this for no peer. */
public final class ReleaseProbe extends SimpleChannelInboundHandler<ByteBuf> {
    private static final int TIMEOUT_SECONDS = 3;

    private final Address address;
    private final PeerIdentity identity;
    private final CompletableFuture<Boolean> isEarlierRelease =
            new CompletableFuture<Boolean>().completeOnTimeout(false, TIMEOUT_SECONDS, TimeUnit.SECONDS);
    private final FrameDecoder decoder = new FrameDecoder(
            PeerConnection.MAX_HANDSHAKE_BYTES,
            (_, buffer, length) -> isEarlierRelease.complete(
                    PeerHandshake.readSupportedVersion(Arrays.copyOf(buffer, length)) < ClusterVersion.LATEST));

    private ReleaseProbe(Address address, PeerIdentity identity) {
        this.address = address;
        this.identity = identity;
    }

    /** Omits the members that do not answer in time. The handshake refuses them later, if they run such a release. */
    public static List<NodeName> findNodesOfEarlierRelease(List<Member> members, PeerIdentity identity) {
        EventLoop eventLoop = Sockets.createEventLoop("release-probe");
        try {
            var results = new LinkedHashMap<NodeName, CompletableFuture<Boolean>>();
            for (Member member : members) {
                results.put(member.name(), new ReleaseProbe(member.getPeerAddress(), identity).startProbe(eventLoop));
            }
            return results.entrySet().stream()
                    .filter(result -> result.getValue().join())
                    .map(Map.Entry::getKey)
                    .toList();
        } finally {
            var _ = eventLoop.parent().shutdownGracefully(0, 0, TimeUnit.SECONDS);
        }
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        var _ = context.writeAndFlush(Preamble.encode(PeerChannel.RPC_CHANNEL_INDEX));
        SslContext tls = identity.clientTls();
        if (tls != null) {
            context.pipeline().addFirst(tls.newHandler(context.alloc(), address.host(), address.port()));
        }
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf input) {
        decoder.decodeFrames(input);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        var _ = context.close();
    }

    private CompletableFuture<Boolean> startProbe(EventLoop eventLoop) {
        new Bootstrap()
                .group(eventLoop)
                .channel(Sockets.getChannelType())
                .handler(this)
                .connect(address.toSocketAddress())
                .channel()
                .closeFuture()
                .addListener(_ -> isEarlierRelease.complete(false));
        return isEarlierRelease;
    }
}
