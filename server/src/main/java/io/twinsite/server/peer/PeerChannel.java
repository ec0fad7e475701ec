package io.twinsite.server.peer;

import static java.util.Objects.requireNonNull;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ConnectTimeoutException;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslContext;
import io.twinsite.model.ShardId;
import io.twinsite.protocol.config.Address;
import io.twinsite.protocol.config.Member;
import io.twinsite.server.task.PeriodicTask;
import io.twinsite.shard.peer.FrameKind;
import io.twinsite.shard.peer.NodeId;
import io.twinsite.shard.peer.ShardTransport;
import java.net.InetSocketAddress;
import java.nio.channels.ClosedChannelException;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * The connections of the RPC client or of one shard: one to the RPC channel, or to each overlapping shard, of every other
 * member. Confined to its event loop.
 *
 * <p>Two shards share the connection that the lower node dials, which halves a node's sockets.
 */
public final class PeerChannel {
    public static final int FIRST_SHARD_CHANNEL_INDEX = 1;
    static final int RPC_CHANNEL_INDEX = 0;

    private static final int CONNECT_TIMEOUT_MILLIS = 3000;
    private static final int REDIAL_INTERVAL_MILLIS = 500;

    private record Endpoint(NodeId node, int shardIndex) {}

    private final boolean isRpcChannel;
    private final ShardId localShard;
    private final EventLoop eventLoop;
    private final PeerIdentity identity;
    private final ClusterMembers members;
    private final PeerListener listener;
    private final LinkProbe linkProbe;
    private final RefusalLog refusalLog = new RefusalLog();
    private final Set<Endpoint> dialedEndpoints = new HashSet<>();
    private final Map<NodeId, Address> dialedAddresses = new HashMap<>();
    private final Map<NodeId, Integer> shardCountsByPeer = new HashMap<>();
    private final Map<Endpoint, PeerConnection> connections = new HashMap<>();

    /** The newest connection from each shard of a lower node, until it enters {@link #connections}. */
    private final Map<Endpoint, PeerConnection> acceptedConnections = new HashMap<>();

    // Faults for tests and benchmarks.
    private volatile Set<NodeId> blockedPeers = Set.of();
    private volatile long sendDelayNanos;

    public PeerChannel(
            int channelIndex,
            EventLoop eventLoop,
            PeerIdentity identity,
            ClusterMembers members,
            PeerListener listener) {
        this.isRpcChannel = channelIndex == RPC_CHANNEL_INDEX;
        this.localShard =
                new ShardId(isRpcChannel ? 0 : channelIndex - FIRST_SHARD_CHANNEL_INDEX, identity.shardCount());
        this.eventLoop = eventLoop;
        this.identity = identity;
        this.members = members;
        this.listener = listener;
        this.linkProbe = new LinkProbe(eventLoop, this::isOtherSiteConnected);
    }

    /** May be called from any thread. */
    public void startDialing() {
        var _ = eventLoop.scheduleWithFixedDelay(
                new PeriodicTask(this::reconcileConnections), 0, REDIAL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }

    /** Drops the frames to {@code peers} and delays all others, for fault injection. May be called from any thread. */
    public void injectFaults(Set<NodeId> peers, Duration sendDelay) {
        blockedPeers = peers;
        sendDelayNanos = sendDelay.toNanos();
    }

    /** Returns false if the frame was certainly not sent. {@code shardIndex} is 0 on the RPC channel. */
    public boolean sendFrame(NodeId peer, int shardIndex, FrameKind kind, byte[] buffer, int length) {
        if (blockedPeers.contains(peer)) {
            return true;
        }
        if (sendDelayNanos > 0) {
            byte[] frame = Arrays.copyOf(buffer, length);
            var _ = eventLoop.schedule(
                    () -> writeFrame(peer, shardIndex, kind, frame, length), sendDelayNanos, TimeUnit.NANOSECONDS);
            return true;
        }
        return writeFrame(peer, shardIndex, kind, buffer, length);
    }

    public ShardTransport createShardTransport() {
        return new ShardTransport() {
            @Override
            public void sendFrame(NodeId target, int shardIndex, FrameKind kind, byte[] buffer, int length) {
                PeerChannel.this.sendFrame(target, shardIndex, kind, buffer, length);
            }
        };
    }

    private boolean writeFrame(NodeId peer, int shardIndex, FrameKind kind, byte[] buffer, int length) {
        var endpoint = new Endpoint(peer, shardIndex);
        PeerConnection connection = connections.get(endpoint);
        if (connection == null && kind == FrameKind.FORWARDED_RESPONSES) {
            // A node that is no member may dial and forward a request, and would wait for its timeout.
            connection = acceptedConnections.get(endpoint);
        }
        return connection != null && connection.sendFrame(kind, buffer, length);
    }

    /** Returns the address of the last dial, which on the RPC channel is that of a connected peer's connection. */
    Address getDialedAddress(NodeId peer) {
        return requireNonNull(dialedAddresses.get(peer));
    }

    EventLoop getEventLoop() {
        return eventLoop;
    }

    void acceptChannel(Channel channel) {
        SslContext tls = identity.serverTls();
        if (tls != null) {
            channel.pipeline().addLast(tls.newHandler(channel.alloc()));
        }
        new PeerConnection(channel, identity, localShard.index(), null, listener, refusalLog, this::onAccepted)
                .startHandshake();
    }

    private void reconcileConnections() {
        members.getPeerIds().forEach(this::connectPeer);
        for (PeerConnection connection : List.copyOf(connections.values())) {
            if (members.findPeer(connection.getPeer()) == null) {
                connection.close();
            }
        }
    }

    private void onAccepted(PeerConnection connection) {
        ShardId peerShard = connection.getPeerShard();
        if (isDialedByPeer(connection.getPeer()) && peerShard.overlapsShard(localShard)) {
            var endpoint = new Endpoint(connection.getPeer(), peerShard.index());
            acceptedConnections.put(endpoint, connection);
            connection.runAfterClose(() -> {
                acceptedConnections.remove(endpoint, connection);
                removeConnection(endpoint, connection);
                connectEndpoint(endpoint);
            });
            // The peer dials again only once it has lost the previous connection.
            PeerConnection previous = connections.get(endpoint);
            if (previous != null) {
                previous.close();
            }
        }
        onAuthenticated(connection);
    }

    private boolean isDialedByPeer(NodeId peer) {
        return !isRpcChannel && peer.compareTo(identity.self()) < 0;
    }

    private void addConnection(Endpoint endpoint, PeerConnection connection) {
        connections.put(endpoint, connection);
        listener.onConnected(endpoint.node(), connection.getPeerShard().count());
    }

    private void removeConnection(Endpoint endpoint, PeerConnection connection) {
        if (connections.remove(endpoint, connection)) {
            listener.onDisconnected(endpoint.node());
        }
    }

    private void onAuthenticated(PeerConnection connection) {
        shardCountsByPeer.put(connection.getPeer(), connection.getPeerShard().count());
        connectPeer(connection.getPeer());
    }

    private void connectPeer(NodeId peer) {
        int shardCount = isRpcChannel ? 1 : shardCountsByPeer.getOrDefault(peer, localShard.count());
        for (int shardIndex : localShard.listOverlappingIndexes(shardCount)) {
            connectEndpoint(new Endpoint(peer, shardIndex));
        }
    }

    private void connectEndpoint(Endpoint endpoint) {
        NodeId peer = endpoint.node();
        Member member = members.findPeer(peer);
        if (member == null || peer.equals(identity.self()) || connections.containsKey(endpoint)) {
            return;
        }
        if (isDialedByPeer(peer)) {
            PeerConnection accepted = acceptedConnections.remove(endpoint);
            if (accepted != null) {
                addConnection(endpoint, accepted);
            }
        } else if (dialedEndpoints.add(endpoint)) {
            dialMember(endpoint, member);
        }
    }

    private void dialMember(Endpoint endpoint, Member member) {
        NodeId peer = endpoint.node();
        Address address =
                peer.site() == identity.self().site() ? member.getPeerAddress() : member.getCrossSiteAddress();
        dialedAddresses.put(peer, address);
        // Name resolution blocks, so it must not run on the event loop.
        Thread.startVirtualThread(() -> {
            InetSocketAddress resolvedAddress = address.toSocketAddress();
            eventLoop.execute(() -> openChannel(endpoint, resolvedAddress));
        });
    }

    private void openChannel(Endpoint endpoint, InetSocketAddress address) {
        if (address.isUnresolved()) {
            dialedEndpoints.remove(endpoint);
            return;
        }
        ChannelFuture connect = Sockets.connectSocket(eventLoop, address, CONNECT_TIMEOUT_MILLIS);
        boolean isCrossSite = endpoint.node().site() != identity.self().site();
        if (isCrossSite) {
            linkProbe.watchDial(address, connect);
        }
        connect.addListener(_ -> {
            if (connect.isSuccess()) {
                startOutboundConnection(endpoint, address, connect.channel());
                return;
            }
            // Only these failures follow a wait, so repeating the dial at once cannot spin.
            boolean hasWaited = connect.cause() instanceof ConnectTimeoutException
                    || connect.cause() instanceof ClosedChannelException;
            eventLoop.execute(() -> {
                dialedEndpoints.remove(endpoint);
                if (isCrossSite && hasWaited && !eventLoop.isShuttingDown()) {
                    connectEndpoint(endpoint);
                }
            });
        });
    }

    private boolean isOtherSiteConnected() {
        return connections.keySet().stream()
                .anyMatch(endpoint -> endpoint.node().site() != identity.self().site());
    }

    private void startOutboundConnection(Endpoint endpoint, InetSocketAddress address, Channel channel) {
        NodeId peer = endpoint.node();
        int channelIndex = isRpcChannel ? RPC_CHANNEL_INDEX : FIRST_SHARD_CHANNEL_INDEX + endpoint.shardIndex();
        var _ = channel.writeAndFlush(Preamble.encode(channelIndex));
        SslContext tls = identity.clientTls();
        if (tls != null) {
            channel.pipeline().addLast(tls.newHandler(channel.alloc(), address.getHostString(), address.getPort()));
        }
        var connection =
                new PeerConnection(channel, identity, localShard.index(), peer, listener, refusalLog, authenticated -> {
                    onAuthenticated(authenticated);
                    ShardId peerShard = authenticated.getPeerShard();
                    if (peerShard.index() == endpoint.shardIndex() && peerShard.overlapsShard(localShard)) {
                        addConnection(endpoint, authenticated);
                    } else {
                        // The endpoint was dialed for another shard count.
                        authenticated.close();
                    }
                });
        connection.runAfterClose(() -> {
            dialedEndpoints.remove(endpoint);
            removeConnection(endpoint, connection);
        });
        connection.startHandshake();
    }
}
