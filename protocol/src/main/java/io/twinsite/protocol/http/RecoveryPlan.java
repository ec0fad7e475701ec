package io.twinsite.protocol.http;

import java.util.List;

/**
 * The partitions that cannot serve without {@code lostNodes}, and how a forced recovery restarts them.
 *
 * @param repairingCount the partitions that are omitted because their damaged replicas may still complete each other
 */
public record RecoveryPlan(
        String site, List<String> lostNodes, List<PartitionRecovery> partitions, int repairingCount) {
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
     * @param losses descriptions of what the source has lost to damage
     */
    public record PartitionRecovery(
            int partition, String source, int survivorCount, boolean empty, List<String> losses) {}
}
