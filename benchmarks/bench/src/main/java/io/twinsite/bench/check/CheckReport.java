package io.twinsite.bench.check;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The result of checking a run.
 *
 * @param predictedLoserCount the writes that must be in a conflict log, according to the responses alone
 * @param conflictRecordCount exceeds {@code predictedLoserCount} only by records that involve an indeterminate write
 * @param violationCounts by {@link ViolationKind#getLabel}
 * @param violations the first few descriptions of each kind
 */
public record CheckReport(
        long keyCount,
        long operationCount,
        long acknowledgedWriteCount,
        long indeterminateWriteCount,
        long predictedLoserCount,
        long conflictRecordCount,
        long discardedBodyCount,
        Map<String, Long> violationCounts,
        List<String> violations) {

    public boolean isPassed() {
        return violationCounts.isEmpty();
    }

    /** Combines the reports of two disjoint key spaces. */
    public CheckReport mergeWith(CheckReport other) {
        var mergedCounts = new TreeMap<>(violationCounts);
        other.violationCounts.forEach((label, count) -> mergedCounts.merge(label, count, Long::sum));
        return new CheckReport(
                keyCount + other.keyCount,
                operationCount + other.operationCount,
                acknowledgedWriteCount + other.acknowledgedWriteCount,
                indeterminateWriteCount + other.indeterminateWriteCount,
                predictedLoserCount + other.predictedLoserCount,
                conflictRecordCount + other.conflictRecordCount,
                discardedBodyCount + other.discardedBodyCount,
                mergedCounts,
                Stream.concat(violations.stream(), other.violations.stream()).toList());
    }
}
