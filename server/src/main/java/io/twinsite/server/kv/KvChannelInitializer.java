package io.twinsite.server.kv;

import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.EventExecutor;
import io.twinsite.server.buffer.BufferBudget;
import io.twinsite.server.collection.ManifestSource;
import io.twinsite.server.gateway.Gateways;
import io.twinsite.server.node.NodeServices;
import io.twinsite.server.security.Authenticator;
import io.twinsite.server.security.ConnectionLimiter;
import io.twinsite.server.security.TlsHandshakes;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Sets up each connection that the KV port accepts. */
public final class KvChannelInitializer extends ChannelInitializer<Channel> {
    /**
     * The reads of up to 64 KiB per connection and poll. They must exceed what the shards serve meanwhile, or an overload
     * would queue in the socket, where no request can be refused.
     */
    private static final int MAX_READS_PER_POLL = 128;

    private static final double DESCRIPTOR_SHARE = 0.35;

    private final KvBackend backend;
    private final Authenticator authenticator;
    private final @Nullable SslContext tlsContext;
    private final BufferBudget budget;
    private final ClusterMapCache maps;
    private final Set<KvConnection> connections = ConcurrentHashMap.newKeySet();
    private final Map<EventLoop, KvLoop> loops = new ConcurrentHashMap<>();
    private final ConnectionLimiter connectionLimiter;

    /** Creates the initializer of a node whose shards run on {@code shardLoops}, in shard order. */
    public KvChannelInitializer(
            NodeServices services,
            Gateways gateways,
            ManifestSource manifests,
            List<? extends EventExecutor> shardLoops) {
        this(
                new NodeBackend(
                        services, gateways.verdicts(), manifests, new DcpBackend(services, gateways), shardLoops),
                services.authenticator(),
                services.createClientPortTls(),
                KvLimits.createDefaultBudget());
        budget.registerPool(services.portMemory(), "kv_buffers");
        connectionLimiter.registerPool(services.portMemory(), "kv_handshakes");
    }

    KvChannelInitializer(
            KvBackend backend, Authenticator authenticator, @Nullable SslContext tlsContext, BufferBudget budget) {
        this.backend = backend;
        this.authenticator = authenticator;
        this.tlsContext = tlsContext;
        this.budget = budget;
        int maxConnectionCount =
                KvLimits.computeMaxConnectionCount(Runtime.getRuntime().maxMemory());
        connectionLimiter = new ConnectionLimiter(
                authenticator, () -> ConnectionLimiter.computeConnectionLimit(maxConnectionCount, DESCRIPTOR_SHARE));
        maps = new ClusterMapCache(backend);
        backend.addMapListener(
                () -> loops.values().forEach(loop -> loop.broadcaster().onMapChanged()));
    }

    public boolean hasUnsentResponses() {
        return connections.stream().anyMatch(KvConnection::hasUnsentResponses);
    }

    @Override
    protected void initChannel(Channel channel) {
        ConnectionLimiter.Permit permit = connectionLimiter.admitConnection(channel);
        if (permit == null) {
            return;
        }
        KvLoop loop = loops.computeIfAbsent(channel.eventLoop(), eventLoop -> KvLoop.createLoop(backend, eventLoop));
        var readAllocator = tlsContext == null ? loop.readBuffer() : new AdaptiveRecvByteBufAllocator();
        channel.config().setRecvByteBufAllocator(readAllocator.maxMessagesPerRead(MAX_READS_PER_POLL));
        if (tlsContext != null) {
            channel.pipeline().addLast(TlsHandshakes.createHandler(tlsContext, channel));
        }
        var connection = new KvConnection(
                channel,
                new KvSession(authenticator, tlsContext != null, backend.getBucket()),
                backend,
                maps,
                loop,
                budget,
                permit);
        channel.pipeline().addLast(connection);
        connections.add(connection);
        var broadcaster = loop.broadcaster();
        Runnable notifier = connection.getNotifier()::notifyClient;
        broadcaster.addNotifier(notifier);
        channel.closeFuture().addListener(_ -> {
            connections.remove(connection);
            broadcaster.removeNotifier(notifier);
        });
    }
}
