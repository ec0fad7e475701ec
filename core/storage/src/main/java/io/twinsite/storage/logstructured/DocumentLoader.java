package io.twinsite.storage.logstructured;

import io.twinsite.storage.ReadScope;
import io.twinsite.storage.index.IndexEntry;
import io.twinsite.storage.segment.Location;
import io.twinsite.storage.segment.ReadPlan;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/** Starts the background reads of one shard's documents. Without its content, a document needs only record heads. */
final class DocumentLoader {
    private final SharedComponents shared;
    private final ReadScope scope;

    private record LoadId(long metadataLocation, boolean includesContent) {}

    DocumentLoader(SharedComponents shared, ReadScope scope) {
        this.shared = shared;
        this.scope = scope;
    }

    /** Returns the parts of the segments that a read of {@code entry} needs. */
    static long[] listReadLocations(IndexEntry entry, boolean includesContent) {
        long contentLocation = getContentLocation(entry, includesContent);
        if (contentLocation == entry.metadataLocation()) {
            return new long[] {contentLocation};
        }
        long headLocation = Location.limitToHead(entry.metadataLocation());
        return contentLocation == Location.NONE
                ? new long[] {headLocation}
                : new long[] {headLocation, contentLocation};
    }

    /** See {@link io.twinsite.storage.DocumentTable#prefetchDocument}. */
    boolean prefetchEntry(IndexEntry entry, boolean includesContent, Runnable onLoaded) {
        return shared.requestPrefetcher()
                .prefetchRecords(entry.metadataLocation(), getContentLocation(entry, includesContent), onLoaded);
    }

    /** Returns whether the current read must not block, and {@code entry} is not in memory. */
    boolean needsLoad(IndexEntry entry, boolean includesContent) {
        return scope.isNonBlocking()
                && !shared.requestPrefetcher()
                        .areResident(entry.metadataLocation(), getContentLocation(entry, includesContent));
    }

    /** Throws {@link io.twinsite.storage.NotResidentException} while {@code entry} needs a load, which it starts. */
    void requireEntry(IndexEntry entry, boolean includesContent) {
        if (needsLoad(entry, includesContent)) {
            ReadScope.throwIfRunning(scope.getOrStartLoad(new LoadId(entry.metadataLocation(), includesContent), () -> {
                var load = new CompletableFuture<Boolean>();
                if (!prefetchEntry(entry, includesContent, () -> load.complete(true))) {
                    load.complete(false);
                }
                return load;
            }));
        }
    }

    /** Returns the load of the scan window that starts at {@code entry}. */
    CompletableFuture<?> loadWindow(IndexEntry entry, boolean includesContent, Readahead readahead) {
        return scope.getOrStartLoad(
                new LoadId(entry.metadataLocation(), includesContent),
                () -> shared.scanPrefetcher()
                        .executePlan(() -> readahead.planWindow(entry.position(), includesContent)));
    }

    /** Returns the load of exactly {@code entries}, with their content. */
    CompletableFuture<?> loadEntries(IndexEntry first, Supplier<List<IndexEntry>> entries) {
        return scope.getOrStartLoad(new LoadId(first.metadataLocation(), /* includesContent= */ true), () -> {
            long[] locations = entries.get().stream()
                    .flatMapToLong(entry -> LongStream.of(listReadLocations(entry, /* includesContent= */ true)))
                    .toArray();
            return shared.scanPrefetcher().executePlan(() -> new ReadPlan(locations, locations.length));
        });
    }

    private static long getContentLocation(IndexEntry entry, boolean includesContent) {
        if (includesContent) {
            return entry.contentLocation();
        }
        return entry.inheritsAttributes() ? Location.limitToHead(entry.contentLocation()) : Location.NONE;
    }
}
