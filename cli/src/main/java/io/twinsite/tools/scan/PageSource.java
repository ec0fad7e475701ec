package io.twinsite.tools.scan;

import io.twinsite.model.KeyPrefix;
import io.twinsite.protocol.http.CollectionList;
import io.twinsite.protocol.scan.RecordPage;
import io.twinsite.protocol.scan.RecordQuery;
import org.jspecify.annotations.Nullable;

/** The pages of one site's partitions. Thread-safe. */
public interface PageSource {
    int getPartitionCount();

    /**
     * Returns the page at {@code cursor}; null starts a scan. The page may exceed {@link RecordQuery#endPosition}, and hold
     * what {@code query} does not ask for.
     *
     * @throws ExpiredCursorException if {@code cursor} is not from the partition's current history
     */
    RecordPage fetchPage(int partition, @Nullable String cursor, @Nullable KeyPrefix keyPrefix, RecordQuery query);

    /** Returns whether the last cursor of a scan is from the partition's current history. */
    boolean isCursorValid(int partition, String cursor);

    /** Returns null for a site of release 0.3.0. */
    @Nullable
    CollectionList fetchCollections();
}
