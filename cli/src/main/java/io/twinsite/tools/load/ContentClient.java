package io.twinsite.tools.load;

import io.twinsite.protocol.config.ClusterFile;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Writes to one site, and resolves the outcome of each write that a node failure leaves unanswered. Thread-safe. */
public final class ContentClient implements AutoCloseable {
    /** Covers an election, and a lock that then defers the write. */
    private static final Duration RESOLUTION_TIMEOUT = Duration.ofMinutes(2);

    private final SiteContentStore store;

    public ContentClient(ClusterFile cluster, String site) {
        this.store = new SiteContentStore(cluster, site);
    }

    public CompletableFuture<WriteOutcome> sendWrite(ContentWrite write) {
        return WriteResolver.executeWrite(store, write, RESOLUTION_TIMEOUT);
    }

    @Override
    public void close() {
        store.close();
    }
}
