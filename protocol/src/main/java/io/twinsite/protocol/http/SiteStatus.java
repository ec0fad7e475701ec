package io.twinsite.protocol.http;

import java.util.List;

/**
 * The state of one site. Counts cover the partitions whose leaders answered.
 *
 * @param reachable whether any of the site's nodes answered
 * @param servingPartitionCount the partitions that have a leader and take requests
 * @param waitingPartitionCount the partitions that started empty and wait for the other site
 * @param conflictCount the records in this site's conflict log
 * @param replication the stream from this site to the other
 * @param lostDocuments the first of the {@code lostDocumentCount} documents that are known to have no intact copy
 * @param worstPartitions partitions that do not serve, then those with the highest lag
 */
public record SiteStatus(
        String name,
        boolean reachable,
        int partitionCount,
        int servingPartitionCount,
        int waitingPartitionCount,
        long documentCount,
        long lockCount,
        long deferredWriteCount,
        long conflictCount,
        ReplicationSummary replication,
        ClockSummary clocks,
        int lostDocumentCount,
        List<LostDocumentJson> lostDocuments,
        List<PartitionSummary> worstPartitions,
        List<NodeStatus> nodes)
        implements PartialReport {
    @Override
    public boolean isLowerBound(String propertyName) {
        return propertyName.equals("serving_partition_count") ? !reachable : !replication.complete();
    }
}
