package io.twinsite.tools.scan;

import io.twinsite.model.KeyPrefix;
import io.twinsite.protocol.http.CollectionList;
import io.twinsite.protocol.scan.PartitionPage;
import org.jspecify.annotations.Nullable;

/** The pages of one site's partitions. Thread-safe. */
public interface PageSource {
    int getPartitionCount();

    /**
     * Returns the page at {@code cursor}; null starts a scan of every document.
     *
     * @throws ExpiredCursorException if {@code cursor} is not from the partition's current history
     */
    PartitionPage fetchPage(int partition, @Nullable String cursor, @Nullable KeyPrefix keyPrefix);

    /** Returns whether {@link #fetchPage} would accept {@code cursor}. */
    boolean isCursorValid(int partition, String cursor);

    /** Returns null for a site of release 0.3.0. */
    @Nullable
    CollectionList fetchCollections();
}
