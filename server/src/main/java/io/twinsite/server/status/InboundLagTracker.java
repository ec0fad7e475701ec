package io.twinsite.server.status;

import io.twinsite.server.status.LagReport.PartitionLag;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Bounds the age of the oldest write of the other site that this site lacks. A partition without a new measurement keeps
 * its last one, which ages, so a change of leader has no effect and a cut link raises the bound. Thread-safe.
 */
final class InboundLagTracker {
    private final int partitionCount;

    /** The monotonic time up to which each partition holds the other site's writes. */
    private final Map<Integer, Long> completeNanosByPartition = new HashMap<>();

    InboundLagTracker(int partitionCount) {
        this.partitionCount = partitionCount;
    }

    /** {@code requestNanos} is the monotonic time at which the reports were requested. */
    synchronized void recordReports(
            long requestNanos, Collection<LagReport> localReports, Collection<LagReport> peerReports) {
        Set<Integer> ledPartitions =
                streamPartitions(localReports).map(PartitionLag::partition).collect(Collectors.toSet());
        // Reports are not simultaneous, so two nodes may claim a partition.
        var measuredNanos = new HashMap<Integer, Long>();
        streamPartitions(peerReports).forEach(source -> {
            Long lagMillis = source.outboundLagMillis();
            if (lagMillis != null && ledPartitions.contains(source.partition())) {
                measuredNanos.merge(
                        source.partition(), requestNanos - TimeUnit.MILLISECONDS.toNanos(lagMillis), Math::min);
            }
        });
        completeNanosByPartition.putAll(measuredNanos);
        streamPartitions(localReports)
                .filter(PartitionLag::merging)
                .forEach(target -> completeNanosByPartition.remove(target.partition()));
    }

    /** Returns nothing while a partition merges or has never been measured. */
    synchronized Optional<Duration> findLag(long nowNanos) {
        return completeNanosByPartition.size() < partitionCount
                ? Optional.empty()
                : Optional.of(Duration.ofNanos(nowNanos - Collections.min(completeNanosByPartition.values())));
    }

    private static Stream<PartitionLag> streamPartitions(Collection<LagReport> reports) {
        return reports.stream().flatMap(report -> report.partitions().stream());
    }
}
