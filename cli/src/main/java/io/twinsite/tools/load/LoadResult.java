package io.twinsite.tools.load;

import org.jspecify.annotations.Nullable;

/**
 * The outcome of a load.
 *
 * @param skippedCount records whose key already existed
 * @param retriedCount records that were sent twice, and whose unanswered first attempt may still take effect
 * @param error the bad record or failed write that stopped the load; null if the load is complete
 */
public record LoadResult(
        long loadedCount,
        long skippedCount,
        long retriedCount,
        long failedCount,
        long elapsedMillis,
        @Nullable String error) {}
