package io.twinsite.bench.check;

import io.twinsite.bench.history.Operation;
import io.twinsite.bench.history.OperationType;
import io.twinsite.bench.history.Outcome;
import io.twinsite.model.Site;
import io.twinsite.model.Version;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Checks P2 for the responses of one site that name no state: "CAS mismatch" and "not found". Each must be true of some
 * state that the key may have had during the request.
 */
final class FailedConditionCheck {
    private final KeyHistory history;
    private final KeyHistory.SiteHistory site;

    /** By time, the newest state that a response had returned. */
    private final NavigableMap<Long, Operation> lowerBounds = new TreeMap<>();

    /** By time, the oldest version that a request sent then or later saw. */
    private final NavigableMap<Long, Version> upperBounds = new TreeMap<>();

    private final NavigableMap<Version, Operation> acknowledgedDeletes = new TreeMap<>();
    private long firstIndeterminateDeleteNanos = Long.MAX_VALUE;

    FailedConditionCheck(KeyHistory history, Site site) {
        this.history = history;
        this.site = history.getSite(site);
    }

    /** Importers change a CAS without a trace in the history, so only a later response with that CAS refutes a mismatch. */
    void checkCasMismatches() {
        List<Operation> mismatches = selectFailures(Outcome.CAS_MISMATCH);
        if (mismatches.isEmpty()) {
            return;
        }
        Map<Long, Operation> earliestByCas = mismatches.stream()
                .filter(mismatch -> mismatch.getDocumentCas() > 0)
                .collect(Collectors.toMap(
                        Operation::cas,
                        Function.identity(),
                        BinaryOperator.minBy(Comparator.comparingLong(Operation::endNanos))));
        for (Operation observation : site.observations()) {
            Operation mismatch = earliestByCas.get(observation.cas());
            if (mismatch != null && mismatch.endNanos() < observation.startNanos()) {
                history.reportViolation(
                        ViolationKind.FALSE_CONDITION_FAILURE,
                        "a CAS was current after its mismatch",
                        mismatch,
                        observation);
            }
        }
    }

    void checkNotFoundResponses() {
        List<Operation> failures = selectFailures(Outcome.NOT_FOUND);
        if (failures.isEmpty()) {
            return;
        }
        indexBounds();
        indexDeletes(history.getSite(Site.EAST));
        indexDeletes(history.getSite(Site.WEST));
        for (Operation failure : failures) {
            if (!mayHaveBeenAbsent(failure)) {
                history.reportViolation(
                        ViolationKind.FALSE_CONDITION_FAILURE, "a document was not found while it existed", failure);
            }
        }
    }

    private boolean mayHaveBeenAbsent(Operation request) {
        var before = lowerBounds.lowerEntry(request.startNanos());
        if (before == null
                || before.getValue().bodyId() == Operation.NO_BODY
                || firstIndeterminateDeleteNanos <= request.endNanos()) {
            return true;
        }
        var after = upperBounds.higherEntry(request.endNanos());
        for (Operation delete : acknowledgedDeletes
                .tailMap(before.getValue().getVersion(), false)
                .values()) {
            if (delete.startNanos() <= request.endNanos()) {
                return after == null || !delete.getVersion().isNewerThan(after.getValue());
            }
        }
        return false;
    }

    private void indexBounds() {
        for (Operation observation : site.observations().reversed()) {
            if (lowerBounds.isEmpty() || observation.endNanos() < lowerBounds.firstKey()) {
                lowerBounds.put(observation.endNanos(), observation);
            }
        }
        for (Operation observation : site.observations()) {
            if (upperBounds.isEmpty() || observation.startNanos() > upperBounds.lastKey()) {
                upperBounds.put(observation.startNanos(), observation.getVersion());
            }
        }
    }

    private void indexDeletes(KeyHistory.SiteHistory origin) {
        for (Operation write : origin.observations()) {
            if (write.type() == OperationType.DELETE) {
                acknowledgedDeletes.put(write.getVersion(), write);
            }
        }
        for (Operation write : origin.failedWrites()) {
            if (write.type() == OperationType.DELETE && write.outcome() == Outcome.INDETERMINATE) {
                firstIndeterminateDeleteNanos = Math.min(firstIndeterminateDeleteNanos, write.startNanos());
            }
        }
    }

    private List<Operation> selectFailures(Outcome outcome) {
        if (site.failedWrites().isEmpty() && site.failedReads().isEmpty()) {
            return List.of();
        }
        return Stream.concat(site.failedWrites().stream(), site.failedReads().stream())
                .filter(failure -> failure.outcome() == outcome)
                .toList();
    }
}
