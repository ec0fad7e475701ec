package io.twinsite.tools.load;

import io.twinsite.protocol.config.ClusterFile;
import io.twinsite.tools.ToolException;
import io.twinsite.tools.api.ApiClient;
import io.twinsite.tools.api.CollectionClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Writes to one site, and resolves the outcome of each write that a node failure leaves unanswered. Thread-safe. */
public final class ContentClient implements AutoCloseable {
    /** Covers an election, and a lock that then defers the write. */
    private static final Duration RESOLUTION_TIMEOUT = Duration.ofMinutes(2);

    /** Writes start together, so that each costs a fraction of a wake-up and of a packet, here and at the nodes. */
    private static final Duration BATCH_INTERVAL = Duration.ofMillis(2);

    private record QueuedWrite(ContentWrite write, CompletableFuture<WriteOutcome> outcome) {}

    private final List<QueuedWrite> queuedWrites = new ArrayList<>();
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
        var queuedWrite = new QueuedWrite(write, new CompletableFuture<>());
        synchronized (queuedWrites) {
            if (queuedWrites.isEmpty()) {
                var _ = store.getEventLoop()
                        .schedule(this::startWrites, BATCH_INTERVAL.toNanos(), TimeUnit.NANOSECONDS);
            }
            queuedWrites.add(queuedWrite);
        }
        return queuedWrite.outcome();
    }

    public int getPartitionCount() {
        return store.getPartitionCount();
    }

    @Override
    public void close() {
        store.close();
        apiClient.close();
    }

    private void startWrites() {
        List<QueuedWrite> batch;
        synchronized (queuedWrites) {
            batch = List.copyOf(queuedWrites);
            queuedWrites.clear();
        }
        for (QueuedWrite queued : batch) {
            try {
                ContentWrite write = queued.write();
                var _ = (write.sourceTimestamp() == 0
                                ? WriteResolver.executeWrite(store, write, RESOLUTION_TIMEOUT)
                                : store.sendMigration(write))
                        .thenAccept(queued.outcome()::complete);
            } catch (RuntimeException e) {
                queued.outcome().completeExceptionally(e);
            }
        }
    }
}
