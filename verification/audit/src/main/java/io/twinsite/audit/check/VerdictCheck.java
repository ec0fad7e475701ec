package io.twinsite.audit.check;

import io.twinsite.audit.history.Change;
import io.twinsite.audit.history.Conflict;
import io.twinsite.audit.history.History;
import io.twinsite.audit.history.Operation;
import io.twinsite.audit.history.Request.Kind;
import io.twinsite.audit.history.Response.Outcome;
import io.twinsite.audit.history.Version;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Each write that took effect at {@code local} is either applied at {@code peer} or in its conflict log.
 *
 * @param skippedWrites receives the writes that were applied only through a successor
 */
record VerdictCheck(History history, SiteView local, SiteView peer, List<Version> skippedWrites, Findings findings) {
    void checkKey() {
        Set<Version> losers = history.conflicts().stream().map(Conflict::loser).collect(Collectors.toSet());
        for (Version version : local.visibleVersions) {
            if (version.site() != local.site) {
                continue;
            }
            if (peer.visibleVersions.contains(version)) {
                findings.recordCase(
                        "P3 applied write has no record",
                        !losers.contains(version),
                        history.conflicts().stream()
                                .filter(conflict -> conflict.loser().equals(version))
                                .toList());
            } else {
                checkUnseenWrite(version, losers.contains(version));
            }
        }
        local.selectOperations(operation -> operation.hasKind(Kind.VERDICT))
                .forEach(verdict -> checkAnswer(verdict, losers));
    }

    private void checkUnseenWrite(Version version, boolean hasRecord) {
        Optional<Change> next = findSkippingChange(version);
        if (next.isPresent() && next.get().version().site() == local.site) {
            checkSkippedWrite(version, next.get(), hasRecord);
        } else if (next.isPresent() || wasOvertakenAtPeer(version)) {
            findings.recordCase(
                    "P1 write that was not applied has a record",
                    hasRecord,
                    version,
                    local.operations.stream().findFirst());
        }
    }

    /** Rule 9: the peer held a lower version until {@code successor} arrived, so the write would not have lost. */
    private void checkSkippedWrite(Version version, Change successor, boolean hasRecord) {
        findings.recordCase(
                "Rule 9 only a put is applied through its successor", !isDelete(version), version, successor);
        findings.recordCase("Rule 9 write applied through its successor has no record", !hasRecord, version, successor);
        skippedWrites.add(version);
    }

    private boolean isDelete(Version version) {
        return local.changes.stream()
                        .anyMatch(change ->
                                change.kind() == Kind.DELETE && change.version().equals(version))
                || local.operations.stream()
                        .anyMatch(write -> write.hasKind(Kind.DELETE) && version.equals(local.findVersion(write)));
    }

    /** Returns the change with which the peer's feed, without a gap, goes from below {@code version} to above it. */
    private Optional<Change> findSkippingChange(Version version) {
        long previousSegment = Change.FIRST_SEGMENT;
        for (Change change : peer.changes) {
            if (change.version().isAbove(version)) {
                return change.segment() == previousSegment ? Optional.of(change) : Optional.empty();
            }
            previousSegment = change.segment();
        }
        return Optional.empty();
    }

    /** Whether the peer held a higher version before it had resolved this one. A purge resets the vector entry to 0. */
    private boolean wasOvertakenAtPeer(Version version) {
        return peer.findHighestVersion(read ->
                        read.response().peerTimestamp() != 0 && read.response().peerTimestamp() < version.timestamp())
                .isAbove(version);
    }

    private void checkAnswer(Operation verdict, Set<Version> losers) {
        var version = new Version(verdict.request().argument(), local.site);
        if (verdict.hasOutcome(Outcome.NOT_RETAINED)) {
            boolean isReplaced = local.operations.stream()
                    .noneMatch(read -> verdict.precedes(read) && version.equals(local.findVersion(read)));
            findings.recordCase(
                    "P1 only a replaced or purged write without a record has no verdict",
                    isReplaced && !losers.contains(version),
                    verdict);
        } else if (verdict.hasOutcome(Outcome.APPLIED)
                || verdict.hasOutcome(Outcome.LOST)
                || verdict.startNanos() > history.convergedNanos()) {
            findings.recordCase(
                    "P1 verdict matches the conflict log",
                    verdict.hasOutcome(losers.contains(version) ? Outcome.LOST : Outcome.APPLIED),
                    verdict);
        }
        // For a version that the site did issue, NOT_RETAINED also states that it was applied.
        if (verdict.hasOutcome(Outcome.APPLIED) || verdict.hasOutcome(Outcome.NOT_RETAINED)) {
            var stale = peer.selectOperations(read -> verdict.precedes(read)
                    && version.isAbove(Objects.requireNonNullElse(peer.findVersion(read), version)));
            findings.recordCase(
                    "P1 applied verdict implies visibility",
                    stale.isEmpty(),
                    verdict,
                    stale.stream().findFirst());
        }
    }
}
