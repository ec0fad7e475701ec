package io.twinsite.bench.load;

import java.util.ArrayList;
import java.util.List;

/**
 * The periods in which a site accepted connections on too few nodes for any majority. Nothing can land then, so P4's limit
 * counts from the site's return. A node that is slow or paused keeps its connection, and exempts nothing.
 */
final class SiteDowntime {
    private static final long NOT_ENDED = Long.MAX_VALUE;

    private record Period(long startNanos, long endNanos) {}

    private final List<Period> periods = new ArrayList<>();

    void recordSample(long nowNanos, int connectedNodeCount, int nodeCount) {
        // In a site of any size, two nodes can be the majority of a partition.
        boolean isDown = connectedNodeCount < Math.min(2, nodeCount);
        boolean wasDown = !periods.isEmpty() && periods.getLast().endNanos() == NOT_ENDED;
        if (isDown && !wasDown) {
            periods.add(new Period(nowNanos, NOT_ENDED));
        } else if (wasDown && !isDown) {
            periods.add(new Period(periods.removeLast().startNanos(), nowNanos));
        }
    }

    /** Returns the part of {@code delayNanos} after {@code dueNanos} that counts. A write that was late before an outage stays late. */
    long computeCountedDelay(long dueNanos, long delayNanos) {
        long endNanos = dueNanos + delayNanos;
        long startNanos = dueNanos;
        for (Period period : periods) {
            if (period.startNanos() < endNanos && period.startNanos() - startNanos <= Locking.MAX_DELAY.toNanos()) {
                startNanos = Math.max(startNanos, Math.min(period.endNanos(), endNanos));
            }
        }
        return endNanos - startNanos;
    }
}
