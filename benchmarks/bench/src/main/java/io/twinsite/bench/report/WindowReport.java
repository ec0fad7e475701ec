package io.twinsite.bench.report;

import java.util.List;
import java.util.stream.IntStream;

/**
 * The operations that were scheduled within one period, at both sites.
 *
 * @param conditionFailedCount the writes that were correctly rejected: CAS mismatch, not found, or lost to a holder
 * @param refusedCount the reads and writes that no node accepted
 * @param indeterminateCount the reads and writes that timed out or lost their connection
 * @param unsentCount the writes that the generator skipped because too many were unanswered
 * @param writeLatency from the scheduled send time to the response, without the writes to locked keys
 * @param replicationLag from the acknowledgement of a sampled write until the other site returns its verdict
 */
public record WindowReport(
        long acknowledgedCount,
        long conditionFailedCount,
        long refusedCount,
        long indeterminateCount,
        long unsentCount,
        Distribution writeLatency,
        Distribution readLatency,
        Distribution replicationLag) {
    static final WindowReport EMPTY =
            new WindowReport(0, 0, 0, 0, 0, Distribution.EMPTY, Distribution.EMPTY, Distribution.EMPTY);

    public long getErrorCount() {
        return refusedCount + indeterminateCount + unsentCount;
    }

    /** Merges the windows that have the same index. */
    static List<WindowReport> mergeLists(List<WindowReport> first, List<WindowReport> second) {
        return IntStream.range(0, Math.max(first.size(), second.size()))
                .mapToObj(index -> getOrEmpty(first, index).mergeWith(getOrEmpty(second, index)))
                .toList();
    }

    private static WindowReport getOrEmpty(List<WindowReport> windows, int index) {
        return index < windows.size() ? windows.get(index) : EMPTY;
    }

    WindowReport mergeWith(WindowReport other) {
        return new WindowReport(
                acknowledgedCount + other.acknowledgedCount,
                conditionFailedCount + other.conditionFailedCount,
                refusedCount + other.refusedCount,
                indeterminateCount + other.indeterminateCount,
                unsentCount + other.unsentCount,
                writeLatency.mergeWith(other.writeLatency),
                readLatency.mergeWith(other.readLatency),
                replicationLag.mergeWith(other.replicationLag));
    }
}
