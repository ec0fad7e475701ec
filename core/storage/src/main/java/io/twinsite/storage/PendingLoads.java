package io.twinsite.storage;

import io.twinsite.model.Key;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Lets a shard's background work wait for data without waiting for the disk: it asks again in a later turn. */
public final class PendingLoads {
    private final AtomicInteger pendingCount = new AtomicInteger();
    private final Runnable onLoaded = pendingCount::decrementAndGet;
    private boolean hasStartedLoad;
    private CompletableFuture<?> lastLoad = CompletableFuture.completedFuture(null);

    /** Returns the result of {@link ShardStorage#readResident}, or null while a load for this or an earlier call runs. */
    public <T> @Nullable T tryRead(ShardStorage storage, Supplier<T> read) {
        try {
            return isLoading() ? null : storage.readResident(read);
        } catch (NotResidentException miss) {
            lastLoad = miss.getLoad();
            return null;
        }
    }

    public boolean isLoading() {
        return !lastLoad.isDone() || pendingCount.get() > 0;
    }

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
