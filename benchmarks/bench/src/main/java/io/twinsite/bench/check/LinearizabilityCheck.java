package io.twinsite.bench.check;

import io.twinsite.bench.history.Operation;
import io.twinsite.bench.history.OperationType;
import io.twinsite.model.Site;
import io.twinsite.model.Version;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * Checks P2 for one key at one site.
 *
 * <p>Every response names the state that it saw, and a state never recurs. So no search is necessary: the history is
 * linearizable if the states form one chain, each write starts its state, and the chain agrees with real time.
 */
final class LinearizabilityCheck {
    private final KeyHistory history;
    private final Site site;
    private final List<Operation> observations;

    LinearizabilityCheck(KeyHistory history, Site site) {
        this.history = history;
        this.site = site;
        this.observations = history.getSite(site).observations();
    }

    void checkStateChain() {
        Operation previousState = null;
        Operation currentState = null;
        for (Operation observation : observations) {
            if (currentState == null || !currentState.vector().equals(observation.vector())) {
                previousState = currentState;
                currentState = observation;
                if (previousState != null
                        && previousState.vector().west() > observation.vector().west()) {
                    history.reportViolation(
                            ViolationKind.NOT_LINEARIZABLE,
                            "neither state follows the other",
                            previousState,
                            observation);
                }
            }
            if (observation.type().isWrite()) {
                checkWrite(observation, previousState == null ? Version.NONE : previousState.getVectorVersion(site));
            }
        }
    }

    /** Compares each observation with the newest state and the highest CAS that were returned before it started. */
    void checkRealTimeOrder() {
        List<Operation> byEnd = sortObservations(Operation::endNanos);
        Operation newestState = null;
        Operation highestCas = null;
        int endedCount = 0;
        for (Operation observation : sortObservations(Operation::startNanos)) {
            for (; byEnd.get(endedCount).endNanos() < observation.startNanos(); endedCount++) {
                Operation ended = byEnd.get(endedCount);
                newestState = newestState == null || coversState(ended, newestState) ? ended : newestState;
                highestCas =
                        highestCas == null || ended.getDocumentCas() > highestCas.getDocumentCas() ? ended : highestCas;
            }
            if (newestState != null && highestCas != null) {
                checkSuccessor(newestState, highestCas, observation);
            }
        }
    }

    private void checkSuccessor(Operation newestState, Operation highestCas, Operation later) {
        boolean isWrite = later.type().isWrite();
        if (!coversState(later, newestState)) {
            history.reportViolation(
                    ViolationKind.VERSION_DECREASED, "a later request saw an older state", newestState, later);
        } else if (later.getDocumentCas() > 0
                && later.getDocumentCas() < highestCas.getDocumentCas() + (isWrite ? 1 : 0)) {
            history.reportViolation(ViolationKind.CAS_DECREASED, "a later request saw an older CAS", highestCas, later);
        }
    }

    private void checkWrite(Operation write, Version previousLocalVersion) {
        Version version = write.getVectorVersion(site);
        Version peerVersion = write.getVectorVersion(site.getPeer());
        Version replacedVersion = peerVersion.isNewerThan(previousLocalVersion) ? peerVersion : previousLocalVersion;
        if (!version.isNewerThan(replacedVersion)) {
            history.reportViolation(
                    ViolationKind.VERSION_DECREASED,
                    "a write is not newer than the version it replaced",
                    write,
                    replacedVersion);
        }
        if (write.type() == OperationType.REPLACE && replacedVersion.isNewerThan(write.relatedVersion())) {
            history.reportViolation(
                    ViolationKind.CONDITION_IGNORED,
                    "a conditional write replaced a version it had not read",
                    write,
                    replacedVersion);
        }
    }

    private static boolean coversState(Operation later, Operation earlier) {
        return later.vector().east() >= earlier.vector().east()
                && later.vector().west() >= earlier.vector().west();
    }

    private List<Operation> sortObservations(ToLongFunction<Operation> time) {
        var sorted = new ArrayList<>(observations);
        sorted.sort(Comparator.comparingLong(time));
        return sorted;
    }
}
