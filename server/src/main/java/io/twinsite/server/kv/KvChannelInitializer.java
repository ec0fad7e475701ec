package io.twinsite.server.kv;

import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.EventExecutor;
import io.twinsite.server.buffer.BufferBudget;
import io.twinsite.server.gateway.VerdictGateway;
import io.twinsite.server.node.NodeServices;
import io.twinsite.server.security.Authenticator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sets up each connection that the KV port accepts. */
public final class KvChannelInitializer extends ChannelInitializer<Channel> {
    static final int MAX_CONNECTION_COUNT = 8192;

    /**
     * The reads of up to 64 KiB per connection and poll. They must exceed what the shards serve meanwhile, or an overload
     * would queue in the socket, where no request can be refused.
     */
    private static final int MAX_READS_PER_POLL = 128;

    private static final Logger LOGGER = LoggerFactory.getLogger(KvChannelInitializer.class);

    private final KvBackend backend;
    private final Authenticator authenticator;
    private final @Nullable SslContext tlsContext;
    private final BufferBudget budget;
    private final ClusterMapCache maps;
    private final Set<KvConnection> connections = ConcurrentHashMap.newKeySet();
    private final AtomicLong refusedConnectionCount = new AtomicLong();

    /** Creates the initializer of a node whose shards run on {@code shardLoops}, in shard order. */
    public KvChannelInitializer(
            NodeServices services, VerdictGateway verdicts, List<? extends EventExecutor> shardLoops) {
        this(
                new NodeBackend(services, verdicts, shardLoops),
                services.authenticator(),
                services.createClientPortTls(),
                KvLimits.createDefaultBudget());
    }

    KvChannelInitializer(
            KvBackend backend, Authenticator authenticator, @Nullable SslContext tlsContext, BufferBudget budget) {
        this.backend = backend;
        this.authenticator = authenticator;
        this.tlsContext = tlsContext;
        this.budget = budget;
        maps = new ClusterMapCache(backend);
        backend.addMapListener(
                () -> connections.forEach(connection -> connection.getNotifier().onMapChanged()));
    }

    @Override
    protected void initChannel(Channel channel) {
        if (connections.size() >= MAX_CONNECTION_COUNT) {
            refuseConnection(channel);
            return;
        }
        channel.config()
                .setRecvByteBufAllocator(new AdaptiveRecvByteBufAllocator().maxMessagesPerRead(MAX_READS_PER_POLL));
        if (tlsContext != null) {
            channel.pipeline().addLast(tlsContext.newHandler(channel.alloc()));
        }
        var connection =
                new KvConnection(channel, new KvSession(authenticator, tlsContext != null), backend, maps, budget);
        channel.pipeline().addLast(connection);
        connections.add(connection);
        channel.closeFuture().addListener(_ -> connections.remove(connection));
    }

    private void refuseConnection(Channel channel) {
        long refusedCount = refusedConnectionCount.incrementAndGet();
        // Logging only at powers of two keeps reconnecting clients from filling the log.
        if (Long.bitCount(refusedCount) == 1) {
            LOGGER.warn(
                    "too many KV connections: limit={}, refused_count={}, client={}",
                    MAX_CONNECTION_COUNT,
                    refusedCount,
                    channel.remoteAddress());
        }
        var _ = channel.close();
    }
}
