package io.twinsite.storage.logstructured;

import java.util.Arrays;
import java.util.PriorityQueue;

/**
 * Decides when a segment without live records may be deleted. Finding one starts a new epoch. The segment is still
 * needed by the durable index until every shard completes a flush begun in that epoch, and by snapshots opened earlier.
 */
final class ReclamationEpochs {
    private final long[] flushedEpochByShard;
    private final PriorityQueue<Long> snapshotEpochs = new PriorityQueue<>();
    private long currentEpoch;

    ReclamationEpochs(int shardCount) {
        flushedEpochByShard = new long[shardCount];
    }

    synchronized long getCurrentEpoch() {
        return currentEpoch;
    }

    synchronized long startEpoch() {
        return ++currentEpoch;
    }

    synchronized boolean isFlushAwaited(int shardIndex) {
        return flushedEpochByShard[shardIndex] < currentEpoch;
    }

    synchronized void recordFlush(int shardIndex, long epoch) {
        flushedEpochByShard[shardIndex] = epoch;
    }

    synchronized long pinEpoch() {
        snapshotEpochs.add(currentEpoch);
        return currentEpoch;
    }

    synchronized void unpinEpoch(long epoch) {
        snapshotEpochs.remove(epoch);
    }

    synchronized boolean isReclaimable(long epoch) {
        return Arrays.stream(flushedEpochByShard).allMatch(flushedEpoch -> flushedEpoch >= epoch)
                && (snapshotEpochs.isEmpty() || snapshotEpochs.element() >= epoch);
    }
}
