package io.twinsite.simulation.check;

import io.twinsite.model.Key;
import io.twinsite.model.Site;
import io.twinsite.model.Version;
import io.twinsite.partition.api.Condition;
import io.twinsite.partition.api.ErrorCode;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.api.Update;
import io.twinsite.simulation.check.DocumentHistory.State;
import io.twinsite.simulation.cluster.Disaster;
import io.twinsite.simulation.cluster.Scheduler;
import io.twinsite.simulation.cluster.SimulatedWallClock;
import io.twinsite.simulation.workload.Operation;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Rule 10: an emptied site answers from nothing older than what the intact site held at the time of the loss, and a
 * restored one with its link from nothing older than what both sites held.
 */
final class RecoveryReads implements Invariant {
    private static final Duration MAX_ACKNOWLEDGEMENT_DELAY = Duration.ofMillis(300);

    private final Scheduler scheduler;
    private final CommitHistory history;
    private final Map<DocumentId, Long> lastDeleteNanosByDocument = new HashMap<>();

    private final Set<Key> expiringKeys = new HashSet<>();

    RecoveryReads(Scheduler scheduler, CommitHistory history) {
        this.scheduler = scheduler;
        this.history = history;
    }

    @Override
    public void onRequestSent(Site site, Request request) {
        if (request instanceof Request.Write write && write.expiry().hasTime()) {
            expiringKeys.add(request.key());
        }
        if (request instanceof Request.Write write && write.update() instanceof Update.Delete) {
            lastDeleteNanosByDocument.put(new DocumentId(site, request.key()), scheduler.getNowNanos());
        }
    }

    @Override
    public void onOperationCompleted(Operation operation) {
        if (history.isIntact(operation.site(), operation.getKey())
                || operation.startNanos() <= history.getDisasterNanos()
                || !(history.isLatestDisaster(Disaster.Kind.WIPE)
                        || history.isLatestDisaster(Disaster.Kind.RESTORE_WITH_LINK))) {
            return;
        }
        List<State> states = listPermittedStates(operation.site(), operation.getKey());
        if (operation.response() instanceof Response.Found found) {
            checkVersion(operation, found.document().metadata().version(), states);
            checkCas(operation, found.document().metadata().cas());
        } else if (operation.response() instanceof Response.LockGranted granted) {
            checkVersion(operation, granted.document().metadata().version(), states);
        } else if (reportsAbsence(operation)) {
            Violation.checkThat(
                    states.stream().anyMatch(State::isDeleted)
                            || expiringKeys.contains(operation.getKey())
                            || mayHoldOwnDelete(operation.site(), operation.getKey()),
                    "rule 10: a site that went backward reported an existing document as absent",
                    operation,
                    states);
        }
    }

    // A restored site may lag as any site does, but not behind a write that had reached both sites.
    private List<State> listPermittedStates(Site site, Key key) {
        DocumentHistory intact = history.getDocument(site.getPeer(), key);
        if (history.isLatestDisaster(Disaster.Kind.WIPE)) {
            return intact.listStatesSince(history.getDisasterNanos());
        }
        DocumentHistory forgotten = history.getDocument(site, key);
        long acknowledgedNanos = history.getDisasterNanos() - MAX_ACKNOWLEDGEMENT_DELAY.toNanos();
        int firstIndex = intact.findLastIndex(state -> state.commitNanos() < history.getDisasterNanos()
                && forgotten.findLastIndex(earlier ->
                                earlier.version().equals(state.version()) && earlier.commitNanos() < acknowledgedNanos)
                        >= 0);
        return intact.getStates().subList(firstIndex, intact.getStates().size());
    }

    private void checkVersion(Operation operation, Version version, List<State> states) {
        // The intact site may have purged a tombstone, and accepted an older write since.
        Violation.checkThat(
                states.stream().anyMatch(state -> !state.version().isNewerThan(version)),
                "rule 10: a site that went backward returned an old document",
                operation,
                states);
        scheduler.addCoverage("recovery.reads", 1);
    }

    // No site can know a forgotten CAS from a clock that was ahead, or a restore that forgot only imports.
    private void checkCas(Operation operation, long cas) {
        if (history.isLatestDisaster(Disaster.Kind.WIPE)) {
            long lossTimestamp = SimulatedWallClock.toTrueWallNanos(history.getDisasterNanos());
            var forgottenStates =
                    history.getDocument(operation.site(), operation.getKey()).getStates();
            Violation.checkThat(
                    forgottenStates.stream().noneMatch(state -> state.cas() > cas && state.cas() <= lossTimestamp),
                    "P2: a CAS decreased across the loss of a site's disks",
                    operation,
                    forgottenStates);
        }
    }

    // A backup can hold a delete that was never sent.
    private boolean mayHoldOwnDelete(Site site, Key key) {
        long earliestNanos = history.isLatestDisaster(Disaster.Kind.WIPE) ? history.getDisasterNanos() : 0;
        return lastDeleteNanosByDocument.getOrDefault(new DocumentId(site, key), -1L) >= earliestNanos;
    }

    private static boolean reportsAbsence(Operation operation) {
        return operation.hasErrorCode(ErrorCode.NOT_FOUND)
                || (operation.response() instanceof Response.Written
                        && operation.request() instanceof Request.Write write
                        && write.condition().equals(Condition.ABSENT));
    }
}
