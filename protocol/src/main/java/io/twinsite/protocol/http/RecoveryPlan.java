package io.twinsite.protocol.http;

import java.util.List;

/** The partitions that cannot serve without {@code lostNodes}, and how a forced recovery restarts them. */
public record RecoveryPlan(String site, List<String> lostNodes, List<PartitionRecovery> partitions) {
    /** Returns the number of partitions that would acknowledge writes from one disk. */
    public long countSingleCopies() {
        return partitions.stream()
                .filter(partition -> partition.survivorCount() == 1)
                .count();
    }

    /**
     * One partition's recovery.
     *
     * @param source the node whose log becomes authoritative
     * @param survivorCount the voters after the recovery, including a node that first copies the source's data
     * @param empty whether no data survives at this site
     */
    public record PartitionRecovery(int partition, String source, int survivorCount, boolean empty) {}
}
