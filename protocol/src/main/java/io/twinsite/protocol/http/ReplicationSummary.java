package io.twinsite.protocol.http;

import org.jspecify.annotations.Nullable;

/**
 * The state of the stream that leaves a site.
 *
 * @param complete whether the leader of every partition answered
 * @param lagMillis the age of the oldest write that the other site has not resolved
 * @param backlogCount the mutations that the other site has not acknowledged
 * @param limitBitsPerSecond the operator's bandwidth limit; 0 for none
 * @param clockSkewMillis the other site's clock minus this site's; null until it is measured
 * @param drainSeconds the estimated time until the backlog is empty; null if it is not shrinking
 * @param diskBudgetSeconds the estimated time until a node's backlog reaches its disk budget; null if none is growing
 */
public record ReplicationSummary(
        LinkState linkState,
        boolean complete,
        long lagMillis,
        long backlogCount,
        long backlogBytes,
        double writesPerSecond,
        double acknowledgedPerSecond,
        double linkBytesPerSecond,
        long limitBitsPerSecond,
        @Nullable Long clockSkewMillis,
        @Nullable Long drainSeconds,
        @Nullable Long diskBudgetSeconds)
        implements PartialReport {
    @Override
    public boolean isLowerBound(String propertyName) {
        return !complete;
    }

    /** {@code UNKNOWN} is the state of an unreachable site. */
    public enum LinkState {
        CONNECTED,
        THROTTLED,
        PAUSED,
        STALLED,
        UNKNOWN
    }
}
