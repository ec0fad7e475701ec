package io.twinsite.bench.load;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The periods in which a site's partitions had no majority. Nothing can land then, so P4's limit counts from its return.
 * A period ends when a missing node accepts connections again. A node that is slow or paused keeps its connection, and
 * exempts nothing.
 */
final class SiteDowntime {
    private static final long NOT_ENDED = Long.MAX_VALUE;

    /** Null {@code partitions} means all. */
    private record Period(
            long startNanos, long endNanos, @Nullable Set<Integer> partitions) {
        boolean isOpenForSite() {
            return partitions == null && endNanos == NOT_ENDED;
        }
    }

    private final List<Period> periods = new ArrayList<>();

    void recordSample(long nowNanos, int connectedNodeCount, int nodeCount) {
        // In a site of any size, two nodes can be the majority of a partition.
        boolean isDown = connectedNodeCount < Math.min(2, nodeCount);
        if (isDown && periods.stream().noneMatch(Period::isOpenForSite)) {
            periods.add(new Period(nowNanos, NOT_ENDED, null));
        }
        periods.replaceAll(period -> (period.isOpenForSite() ? !isDown : connectedNodeCount == nodeCount)
                ? new Period(period.startNanos(), Math.min(period.endNanos(), nowNanos), period.partitions())
                : period);
    }

    /** Adds a period that lasts until every node accepts connections. */
    void recordLostMajority(long startNanos, Set<Integer> partitions) {
        periods.add(new Period(startNanos, NOT_ENDED, partitions));
        periods.sort(Comparator.comparingLong(Period::startNanos));
    }

    /** Returns the part of {@code delayNanos} after {@code dueNanos} that counts. A write that was late before an outage stays late. */
    long computeCountedDelay(int partition, long dueNanos, long delayNanos) {
        long endNanos = dueNanos + delayNanos;
        long startNanos = dueNanos;
        for (Period period : periods) {
            if ((period.partitions() == null || period.partitions().contains(partition))
                    && period.startNanos() < endNanos
                    && period.startNanos() - startNanos <= Locking.MAX_DELAY.toNanos()) {
                startNanos = Math.max(startNanos, Math.min(period.endNanos(), endNanos));
            }
        }
        return endNanos - startNanos;
    }
}
