package io.twinsite.bench.check;

import static io.twinsite.model.Site.EAST;
import static io.twinsite.model.Site.WEST;

import io.twinsite.bench.history.History;
import io.twinsite.bench.history.Operation;
import io.twinsite.bench.history.OperationType;
import io.twinsite.bench.history.Outcome;
import io.twinsite.model.Site;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Runs every check on every key of a history. */
public final class HistoryChecker {
    /** Bounds the buckets that are in memory at once. */
    private static final int MAX_THREAD_COUNT = 4;

    private final IntFunction<String> keyNames;
    private final boolean allowsEarlierVersions;
    private final boolean allowsPurges;
    private final Violations violations;
    private final LongAdder keyCount = new LongAdder();
    private final LongAdder operationCount = new LongAdder();
    private final LongAdder acknowledgedWriteCount = new LongAdder();
    private final LongAdder indeterminateWriteCount = new LongAdder();
    private final LongAdder predictedLoserCount = new LongAdder();
    private final LongAdder conflictRecordCount = new LongAdder();
    private final LongAdder discardedBodyCount = new LongAdder();

    /**
     * Creates a checker that adds to {@code violations}.
     *
     * @param allowsEarlierVersions whether the documents existed before the history starts
     * @param allowsPurges whether the cluster has purged tombstones
     */
    public HistoryChecker(
            IntFunction<String> keyNames, boolean allowsEarlierVersions, boolean allowsPurges, Violations violations) {
        this.allowsPurges = allowsPurges;
        this.keyNames = keyNames;
        this.allowsEarlierVersions = allowsEarlierVersions;
        this.violations = violations;
    }

    public CheckReport checkHistory(History history) {
        var nextBucket = new AtomicInteger();
        IntStream.range(0, MAX_THREAD_COUNT).parallel().forEach(_ -> {
            for (int bucket = nextBucket.getAndIncrement();
                    bucket < History.BUCKET_COUNT;
                    bucket = nextBucket.getAndIncrement()) {
                history.readBucket(bucket).forEach(this::checkKey);
            }
        });
        return new CheckReport(
                keyCount.sum(),
                operationCount.sum(),
                acknowledgedWriteCount.sum(),
                indeterminateWriteCount.sum(),
                predictedLoserCount.sum(),
                conflictRecordCount.sum(),
                discardedBodyCount.sum(),
                violations.getCounts(),
                violations.getExamples());
    }

    private void checkKey(List<Operation> operations) {
        keyCount.increment();
        operations.forEach(this::countOperation);
        var history = new KeyHistory(
                allowsPurges ? PurgeReversal.reversePurges(operations) : operations,
                () -> keyNames.apply(operations.getFirst().keyIndex()),
                violations);
        var registry = new VersionRegistry(history, allowsEarlierVersions);
        for (Site site : Site.values()) {
            history.getSite(site).observations().forEach(registry::checkObservation);
            var linearizability = new LinearizabilityCheck(history, site);
            linearizability.checkStateChain();
            linearizability.checkRealTimeOrder();
            var failedConditions = new FailedConditionCheck(history, site);
            failedConditions.checkCasMismatches();
            failedConditions.checkNotFoundResponses();
        }
        FinalStateCheck.checkFinalReads(history);
        var eastLog = new ConflictLogCheck(history, registry, EAST);
        var westLog = new ConflictLogCheck(history, registry, WEST);
        predictedLoserCount.add(eastLog.checkRecords());
        predictedLoserCount.add(westLog.checkRecords());
        registry.checkUndeclaredVersionCount(EAST);
        registry.checkUndeclaredVersionCount(WEST);
    }

    private void countOperation(Operation operation) {
        if (operation.type() == OperationType.CONFLICT_RECORD) {
            conflictRecordCount.increment();
            discardedBodyCount.add(operation.bodyId() == Operation.DISCARDED_BODY ? 1 : 0);
            return;
        }
        operationCount.increment();
        if (operation.type().isWrite() && operation.isSuccessful()) {
            acknowledgedWriteCount.increment();
        } else if (operation.type().isWrite() && operation.outcome() == Outcome.INDETERMINATE) {
            indeterminateWriteCount.increment();
        }
    }
}
