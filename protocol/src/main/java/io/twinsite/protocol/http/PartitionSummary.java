package io.twinsite.protocol.http;

import org.jspecify.annotations.Nullable;

/**
 * The state of one partition at one site.
 *
 * @param leader the leader's node name; null if there is none
 * @param problem why the partition does not serve; null if it does
 * @param servingAlone whether the partition has not reached the other site since {@code site serve-empty}
 */
public record PartitionSummary(
        String site,
        int partition,
        @Nullable String leader,
        @Nullable String problem,
        long lagMillis,
        long backlogCount,
        long deferredWriteCount,
        long conflictCount,
        long documentCount,
        boolean servingAlone)
        implements PartialReport {
    @Override
    public boolean isLowerBound(String propertyName) {
        return leader == null && !propertyName.equals("partition");
    }
}
