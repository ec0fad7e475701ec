package io.twinsite.storage.logstructured;

import io.twinsite.storage.ScanOrder;
import io.twinsite.storage.index.PartitionIndex;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Passes each damaged record of one segment to its partition's bounded queue once, over as many evacuations as needed. */
final class DamageReport {
    private final List<PartitionIndex> indexes;
    private final Map<Integer, Long> nextPositionByPartition = new HashMap<>();
    private final BitSet fullPartitions = new BitSet();
    private int unreportedCount;

    DamageReport(List<PartitionIndex> indexes) {
        this.indexes = indexes;
    }

    void startEvacuation() {
        fullPartitions.clear();
        unreportedCount = 0;
    }

    /** Requires ascending positions within each partition and evacuation. */
    void addRecord(int partition, long position) {
        if (position < nextPositionByPartition.getOrDefault(partition, ScanOrder.START)) {
            return;
        }
        if (!fullPartitions.get(partition)
                && indexes.get(partition).getDamagedPositions().addPosition(position)) {
            nextPositionByPartition.put(partition, position + 1);
        } else {
            fullPartitions.set(partition);
            unreportedCount++;
        }
    }

    int getUnreportedCount() {
        return unreportedCount;
    }

    /** Returns whether a queue that was full in the last evacuation is empty now. */
    boolean canContinue() {
        return fullPartitions.stream()
                .anyMatch(partition ->
                        indexes.get(partition).getDamagedPositions().getCount() == 0);
    }
}
