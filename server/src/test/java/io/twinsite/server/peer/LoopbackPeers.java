package io.twinsite.server.peer;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.EventLoop;
import io.twinsite.model.ClusterVersion;
import io.twinsite.protocol.config.Address;
import io.twinsite.protocol.config.Member;
import io.twinsite.protocol.config.NodeName;
import io.twinsite.shard.peer.NodeId;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Nodes that have only peer ports, on loopback. */
final class LoopbackPeers implements AutoCloseable {
    final ClusterMembers members = new ClusterMembers(List.of());
    private final List<Member> memberList = new ArrayList<>();
    private final List<EventLoop> eventLoops = new ArrayList<>();

    static PeerIdentity createIdentity(NodeId node) {
        return new PeerIdentity(
                node, "settings", 1, ClusterVersion.createLatest(), "secret".getBytes(UTF_8), null, null);
    }

    /** Starts or replaces {@code node}. {@code channels} are in order of channel index. */
    void startNode(NodeId node, List<PeerChannel> channels) {
        memberList.removeIf(member -> member.name().toString().equals(node.toString()));
        var address = (InetSocketAddress) new ServerBootstrap()
                .group(createEventLoop())
                .channel(Sockets.getServerChannelType())
                .childHandler(new PeerAcceptor(channels))
                .bind(Address.LOOPBACK_HOST, 0)
                .syncUninterruptibly()
                .channel()
                .localAddress();
        memberList.add(new Member(
                NodeName.parse(node.toString()), Address.LOOPBACK_HOST, 1, 2, address.getPort(), "rack", null, true));
        members.replaceMembers(memberList, List.of());
        channels.forEach(PeerChannel::startDialing);
    }

    EventLoop createEventLoop() {
        eventLoops.add(Sockets.createEventLoop("test"));
        return eventLoops.getLast();
    }

    @Override
    public void close() {
        eventLoops.forEach(
                loop -> loop.shutdownGracefully(50, 1000, TimeUnit.MILLISECONDS).syncUninterruptibly());
    }
}
