package io.twinsite.raft;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Hands the leaderships of an overloaded shard to followers with headroom, a few at a time. */
final class LoadShedder {
    /** Shedding a fraction of the load pauses the shedding for that fraction of this time, so that the effect shows. */
    private static final int PAUSE_MILLIS_FOR_WHOLE_LOAD = 2_500;

    /** One sample's transfers end once they carry this fraction of the load. */
    private static final double STEP_FRACTION = 0.04;

    private final RaftContext shard;

    /** The leaders' operation counts at the start of the saturation, or of their term. */
    private Map<Leader, Long> initialCounts = Map.of();

    private long nextStepMillis;
    private long transferCount;

    LoadShedder(RaftContext shard) {
        this.shard = shard;
    }

    long getTransferCount() {
        return transferCount;
    }

    /** Call it after each sample of the load. */
    void shedLoad(List<RaftGroup> groups) {
        if (!shard.loadPolicy.isSaturated()) {
            initialCounts = Map.of();
            return;
        }
        Map<Leader, Long> counts = countOperations(groups);
        if (shard.loadPolicy.isOverloaded() && shard.getNowMillis() >= nextStepMillis) {
            startTransfers(counts);
        }
    }

    /** Returns the operations during the saturation, for each leader that had any. */
    private Map<Leader, Long> countOperations(List<RaftGroup> groups) {
        var counts = new LinkedHashMap<Leader, Long>();
        var retainedCounts = new HashMap<Leader, Long>();
        for (RaftGroup group : groups) {
            Leader leader = group.getLeader();
            if (leader != null && leader.isAcquired()) {
                long count = shard.host.getOperationCount(group.replica.groupId);
                long initialCount = initialCounts.getOrDefault(leader, count);
                retainedCounts.put(leader, initialCount);
                if (count > initialCount) {
                    counts.put(leader, count - initialCount);
                }
            }
        }
        initialCounts = retainedCounts;
        return counts;
    }

    private void startTransfers(Map<Leader, Long> counts) {
        double totalCount = counts.values().stream().mapToLong(Long::longValue).sum();
        double movedFraction = 0;
        for (Map.Entry<Leader, Long> entry : counts.entrySet()) {
            double fraction = entry.getValue() / totalCount;
            if (movedFraction < STEP_FRACTION && entry.getKey().transfer.startShedding(fraction)) {
                movedFraction += fraction;
                transferCount++;
                shard.loadPolicy.recordShedding(shard.getNowMillis());
            }
        }
        nextStepMillis = shard.getNowMillis() + (long) (movedFraction * PAUSE_MILLIS_FOR_WHOLE_LOAD);
    }
}
