package io.twinsite.server.http;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Tracks the connections for which a stopping node waits: those with a request but no complete response. Thread-safe. */
public final class OpenRequests {
    private final Set<HttpConnection> busyConnections = ConcurrentHashMap.newKeySet();
    private volatile boolean isKeepAliveEnabled = true;

    /** Makes each later response close its connection, so that no client sends a request while the process exits. */
    public void disableKeepAlive() {
        isKeepAliveEnabled = false;
    }

    public boolean hasOpenRequests() {
        return !busyConnections.isEmpty();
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
