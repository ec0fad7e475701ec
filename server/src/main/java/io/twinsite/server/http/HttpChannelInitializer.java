package io.twinsite.server.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.timeout.WriteTimeoutHandler;
import io.twinsite.scheduler.MemoryBudget;
import io.twinsite.server.buffer.BufferBudget;
import io.twinsite.server.security.Authenticator;
import io.twinsite.server.security.ConnectionLimiter;
import io.twinsite.server.security.TlsHandshakes;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Builds the pipeline of each connection that the HTTP port accepts. */
public final class HttpChannelInitializer extends ChannelInitializer<Channel> {
    // A change feed URL carries a cursor for each of up to 1,024 partitions.
    private static final int MAX_REQUEST_LINE_BYTES = 128 << 10;
    private static final int MAX_CHUNK_BYTES = 64 << 10;
    private static final double DESCRIPTOR_SHARE = 0.55;

    private final @Nullable SslContext tlsContext;
    private final RouteTable routeTable;
    private final Authenticator authenticator;
    private final BufferBudget budget;
    private final ConnectionLimiter connectionLimiter;
    private final Duration transferTimeout;
    private final OpenRequests openRequests = new OpenRequests(System::nanoTime);

    public HttpChannelInitializer(
            List<Route> routes, Authenticator authenticator, @Nullable SslContext tlsContext, HttpLimits limits) {
        this.tlsContext = tlsContext;
        this.routeTable = new RouteTable(routes);
        this.authenticator = authenticator;
        this.budget = limits.createBudget();
        this.connectionLimiter = new ConnectionLimiter(
                authenticator,
                () -> ConnectionLimiter.computeConnectionLimit(limits.maxConnectionCount(), DESCRIPTOR_SHARE));
        this.transferTimeout = limits.transferTimeout();
    }

    public void registerPools(MemoryBudget parent) {
        budget.registerPool(parent, "http_bodies");
        connectionLimiter.registerPool(parent, "http_headers");
    }

    public OpenRequests getOpenRequests() {
        return openRequests;
    }

    @Override
    protected void initChannel(Channel channel) {
        ConnectionLimiter.Permit permit = connectionLimiter.admitConnection(channel);
        if (permit == null) {
            return;
        }
        var headMeter = new RequestHeadMeter(permit);
        if (tlsContext != null) {
            channel.pipeline().addLast(TlsHandshakes.createHandler(tlsContext, channel));
        }
        var router = new RequestRouter(routeTable, authenticator);
        var decoderConfig = new HttpDecoderConfig()
                .setMaxInitialLineLength(MAX_REQUEST_LINE_BYTES)
                .setMaxChunkSize(MAX_CHUNK_BYTES);
        channel.pipeline()
                .addLast(
                        new WriteTimeoutHandler(transferTimeout.toMillis(), TimeUnit.MILLISECONDS),
                        headMeter,
                        new HttpServerCodec(decoderConfig),
                        new HttpConnection(channel, router, budget, transferTimeout, openRequests, permit, headMeter));
    }
}
