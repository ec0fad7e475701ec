package io.twinsite.server.peer;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslContext;
import io.twinsite.protocol.config.Address;
import io.twinsite.protocol.config.Member;
import io.twinsite.shard.FrameKind;
import io.twinsite.shard.NodeId;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** Keeps one outbound connection to the same lane of every other member. Confined to its event loop. */
public final class PeerChannel {
    private static final int CONNECT_TIMEOUT_MILLIS = 3000;
    private static final int REDIAL_INTERVAL_MILLIS = 500;

    private final int channelIndex;
    private final EventLoop eventLoop;
    private final PeerIdentity identity;
    private final ClusterMembers members;
    private final PeerListener listener;
    private final RefusalLog refusalLog = new RefusalLog();
    private final Set<NodeId> dialedPeers = new HashSet<>();
    private final Map<NodeId, PeerConnection> connections = new HashMap<>();

    public PeerChannel(
            int channelIndex,
            EventLoop eventLoop,
            PeerIdentity identity,
            ClusterMembers members,
            PeerListener listener) {
        this.channelIndex = channelIndex;
        this.eventLoop = eventLoop;
        this.identity = identity;
        this.members = members;
        this.listener = listener;
    }

    /** May be called from any thread. */
    public void startDialing() {
        var _ = eventLoop.scheduleWithFixedDelay(
                this::reconcileConnections, 0, REDIAL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }

    /** Returns false if the frame was certainly not sent. */
    public boolean sendFrame(NodeId peer, FrameKind kind, byte[] buffer, int length) {
        PeerConnection connection = connections.get(peer);
        return connection != null && connection.sendFrame(kind, buffer, length);
    }

    EventLoop getEventLoop() {
        return eventLoop;
    }

    void acceptChannel(Channel channel) {
        SslContext tls = identity.serverTls();
        if (tls != null) {
            channel.pipeline().addLast(tls.newHandler(channel.alloc()));
        }
        new PeerConnection(channel, identity, null, listener, refusalLog, accepted -> dialPeer(accepted.getPeer()))
                .startHandshake();
    }

    private void reconcileConnections() {
        members.getNodeIds().forEach(this::dialPeer);
        for (PeerConnection connection : List.copyOf(connections.values())) {
            if (members.findMember(connection.getPeer()) == null) {
                connection.close();
            }
        }
    }

    private void dialPeer(NodeId peer) {
        Member member = members.findMember(peer);
        if (member == null || peer.equals(identity.self()) || !dialedPeers.add(peer)) {
            return;
        }
        Address address =
                peer.site() == identity.self().site() ? member.getPeerAddress() : member.getCrossSiteAddress();
        // Name resolution blocks, so it must not run on the event loop.
        Thread.startVirtualThread(() -> {
            InetSocketAddress resolvedAddress = address.toSocketAddress();
            eventLoop.execute(() -> openChannel(peer, resolvedAddress));
        });
    }

    private void openChannel(NodeId peer, InetSocketAddress address) {
        if (address.isUnresolved()) {
            dialedPeers.remove(peer);
            return;
        }
        ChannelFuture connect = new Bootstrap()
                .group(eventLoop)
                .channel(Sockets.getChannelType())
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
                .handler(new ChannelInboundHandlerAdapter())
                .connect(address);
        connect.addListener(_ -> {
            if (connect.isSuccess()) {
                startOutboundConnection(peer, address, connect.channel());
            } else {
                eventLoop.execute(() -> dialedPeers.remove(peer));
            }
        });
    }

    private void startOutboundConnection(NodeId peer, InetSocketAddress address, Channel channel) {
        var _ = channel.writeAndFlush(Preamble.encode(channelIndex));
        SslContext tls = identity.clientTls();
        if (tls != null) {
            channel.pipeline().addLast(tls.newHandler(channel.alloc(), address.getHostString(), address.getPort()));
        }
        var connection = new PeerConnection(channel, identity, peer, listener, refusalLog, authenticated -> {
            connections.put(peer, authenticated);
            listener.onConnected(peer);
        });
        connection.runAfterClose(() -> {
            dialedPeers.remove(peer);
            if (connections.remove(peer) != null) {
                listener.onDisconnected(peer);
            }
        });
        connection.startHandshake();
    }
}
