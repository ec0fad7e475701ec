package io.twinsite.server.collection;

import java.util.concurrent.CompletableFuture;

/** A node's view of its site's manifest. Thread-safe, and never blocks. */
public interface ManifestSource {
    /** Returns a manifest that may lack recent entries. */
    CollectionManifest getCachedManifest();

    /** Completes with a manifest that has every entry that the site held at the time of the call. */
    CompletableFuture<CollectionManifest> refreshManifest();
}
