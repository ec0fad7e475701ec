package io.twinsite.server.http;

import io.twinsite.protocol.http.ProblemCode;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;

/** Tracks the connections for which a stopping node waits: those with a request but no complete response. Thread-safe. */
public final class OpenRequests {
    /** A write that is accepted later could still wait for a lock when the process exits. */
    private static final Duration ACCEPT_DURATION = Duration.ofSeconds(5);

    private final LongSupplier nanoClock;
    private final Set<HttpConnection> busyConnections = ConcurrentHashMap.newKeySet();
    private volatile boolean isKeepAliveEnabled = true;
    private volatile long stopNanos;

    OpenRequests(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
    }

    /** Makes each later response close its connection, so that no client sends a request while the process exits. */
    public void disableKeepAlive() {
        stopNanos = nanoClock.getAsLong();
        isKeepAliveEnabled = false;
    }

    public boolean hasOpenRequests() {
        return !busyConnections.isEmpty();
    }

    void requireAccepting() {
        if (!isKeepAliveEnabled && nanoClock.getAsLong() - stopNanos >= ACCEPT_DURATION.toNanos()) {
            throw new ApiException(ProblemCode.UNAVAILABLE, "the node is stopping; send the request to another node");
        }
    }

    boolean isKeepAliveEnabled() {
        return isKeepAliveEnabled;
    }

    void addConnection(HttpConnection connection) {
        busyConnections.add(connection);
    }

    void removeConnection(HttpConnection connection) {
        busyConnections.remove(connection);
    }
}
