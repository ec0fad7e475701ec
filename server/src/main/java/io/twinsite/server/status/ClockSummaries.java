package io.twinsite.server.status;

import io.twinsite.protocol.http.ClockSummary;
import io.twinsite.shard.clock.ClockStatus;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Combines the shards' views of the clocks, and the leaders' counts of future versions. */
final class ClockSummaries {
    private ClockSummaries() {}

    static ClockSummary summarizeSite(SiteReport site) {
        return summarizeShards(
                site.getNodeReports().stream().flatMap(NodeReport::streamClocks).toList(),
                site.isComplete() ? countFutureVersions(site.getLedPartitions()) : null);
    }

    static ClockSummary summarizeNode(NodeReport node) {
        return summarizeShards(
                node.streamClocks().toList(),
                countFutureVersions(node.streamLedPartitions().toList()));
    }

    private static ClockSummary summarizeShards(List<ClockStatus> clocks, @Nullable Long futureVersionCount) {
        return new ClockSummary(
                clocks.stream()
                        .map(ClockStatus::siteStepMillis)
                        .filter(Objects::nonNull)
                        .max(Comparator.comparingLong(Math::abs))
                        .orElse(null),
                clocks.isEmpty() ? null : !clocks.stream().allMatch(ClockStatus::purging),
                futureVersionCount);
    }

    private static @Nullable Long countFutureVersions(List<ShardReport.LedPartition> partitions) {
        long total = 0;
        for (ShardReport.LedPartition partition : partitions) {
            Long count = partition.futureVersionCount();
            if (count == null) {
                return null;
            }
            total += count;
        }
        return total;
    }
}
