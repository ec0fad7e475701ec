package io.twinsite.server.security;

import io.netty.channel.Channel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/** Computes the signatures of clients' TLS handshakes outside the event loops, which serve established connections. */
public final class TlsHandshakes {
    private static final int CORES_PER_THREAD = 4;

    /** A connection has at most one task, so the connection limits bound the queue. */
    private static final Executor EXECUTOR = Executors.newFixedThreadPool(
            Math.ceilDiv(Runtime.getRuntime().availableProcessors(), CORES_PER_THREAD),
            Thread.ofPlatform().name("tls-", 0).daemon().factory());

    private TlsHandshakes() {}

    public static SslHandler createHandler(SslContext context, Channel channel) {
        return context.newHandler(channel.alloc(), EXECUTOR);
    }

    /** Runs {@code action}, which must not block, once the computations that are waiting now have started. */
    public static void runAfterQueuedHandshakes(Runnable action) {
        EXECUTOR.execute(action);
    }
}
