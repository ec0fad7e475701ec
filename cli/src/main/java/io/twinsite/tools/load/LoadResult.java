package io.twinsite.tools.load;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of a load.
 *
 * @param deletedCount deletes, including those of absent documents
 * @param skippedCount records whose key already existed
 * @param skippedKeys the first few of those keys
 * @param repeatedCount whole documents without a collection that replaced an earlier record's other body
 * @param supersededCount records whose key another client wrote while the load's write was unanswered or queued
 * @param supersededKeys the first few of those keys
 * @param retriedCount records with an unanswered attempt; each is also in one of the other counts
 * @param error the bad record or failed write that stopped the load; null if the load is complete
 */
public record LoadResult(
        long loadedCount,
        long deletedCount,
        long skippedCount,
        List<String> skippedKeys,
        long repeatedCount,
        long supersededCount,
        List<String> supersededKeys,
        long retriedCount,
        long failedCount,
        long elapsedMillis,
        @Nullable String error) {}
