package io.twinsite.storage;

import io.twinsite.model.Key;
import java.util.concurrent.atomic.AtomicInteger;

/** Lets a shard's background work wait for documents without waiting for the disk: it asks again in a later turn. */
public final class PendingLoads {
    private final AtomicInteger pendingCount = new AtomicInteger();
    private final Runnable onLoaded = pendingCount::decrementAndGet;
    private boolean hasStartedLoad;

    /** Starts loading {@code key} if it is not in memory. */
    public void loadDocument(DocumentTable documents, Key key, boolean includesContent) {
        if (documents.prefetchDocument(key, includesContent, onLoaded)) {
            pendingCount.incrementAndGet();
            hasStartedLoad = true;
        }
    }

    /**
     * Returns whether a batch may run. Calls {@code loader} to load its documents, but only once per batch, so that
     * evictions cannot starve it.
     */
    public boolean prepareBatch(Runnable loader) {
        if (!hasStartedLoad) {
            loader.run();
        }
        hasStartedLoad = pendingCount.get() > 0;
        return !hasStartedLoad;
    }
}
