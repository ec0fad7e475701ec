package io.twinsite.tools.load;

import io.twinsite.protocol.config.ClusterFile;
import io.twinsite.tools.ToolException;
import io.twinsite.tools.api.ApiClient;
import io.twinsite.tools.api.CollectionClient;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Writes to one site, and resolves the outcome of each write that a node failure leaves unanswered. Thread-safe. */
public final class ContentClient implements AutoCloseable {
    /** Covers an election, and a lock that then defers the write. */
    private static final Duration RESOLUTION_TIMEOUT = Duration.ofMinutes(2);

    private final SiteContentStore store;
    private final ApiClient apiClient;
    private final CollectionClient collections;

    public ContentClient(ClusterFile cluster, String site) {
        this.store = new SiteContentStore(cluster, site);
        this.apiClient = ApiClient.forSite(cluster, site);
        this.collections = new CollectionClient(apiClient);
    }

    /** Blocks while it creates the document's collection, if that does not exist. */
    public CompletableFuture<WriteOutcome> sendWrite(ContentWrite write) {
        try {
            collections.createIfAbsent(write.key().getCollection());
        } catch (ToolException e) {
            return CompletableFuture.completedFuture(
                    new WriteOutcome(WriteOutcome.Status.FAILED, String.valueOf(e.getMessage())));
        }
        return WriteResolver.executeWrite(store, write, RESOLUTION_TIMEOUT);
    }

    @Override
    public void close() {
        store.close();
        apiClient.close();
    }
}
