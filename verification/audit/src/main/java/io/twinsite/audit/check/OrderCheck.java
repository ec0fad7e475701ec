package io.twinsite.audit.check;

import io.twinsite.audit.history.Change;
import io.twinsite.audit.history.Operation;
import io.twinsite.audit.history.Request.Condition;
import io.twinsite.audit.history.Request.Kind;
import io.twinsite.audit.history.Response.Outcome;
import io.twinsite.audit.history.Version;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** The CAS orders a site's states. That order must agree with real time, versions, conditions and the change feed. */
record OrderCheck(SiteView local, Findings findings) {
    void checkKey() {
        for (Operation operation : local.operations) {
            checkVersion(operation);
            if (operation.revealsCas()) {
                checkCas(operation);
            }
            if (operation.request().condition() == Condition.CAS) {
                checkCondition(operation);
            }
        }
        checkFeed();
    }

    void checkFeed() {
        for (int index = 1; index < local.changes.size(); index++) {
            checkSuccessiveChanges(local.changes.get(index - 1), local.changes.get(index));
        }
    }

    /** Every read of a site's feed, by either reader, shows the same history, in whatever order the lines arrived. */
    void checkAgreement(SiteView otherReader) {
        List<Change> changes = Stream.concat(local.changes.stream(), otherReader.changes.stream())
                .sorted(Comparator.comparingLong(Change::cas))
                .toList();
        for (int index = 1; index < changes.size(); index++) {
            Change previous = changes.get(index - 1);
            Change change = changes.get(index);
            findings.recordCase(
                    "Feed reads agree on the order of versions",
                    previous.cas() == change.cas()
                            ? previous.version().equals(change.version())
                            : !previous.version().isAbove(change.version()),
                    previous,
                    change);
        }
    }

    private void checkVersion(Operation operation) {
        Version version = local.findVersion(operation);
        if (version != null) {
            Version floor = local.findHighestVersion(earlier -> earlier.precedes(operation));
            findings.recordCase("P2 version never decreases", !floor.isAbove(version), operation, floor);
            Version expected =
                    local.versionsByCas.getOrDefault(operation.response().cas(), version);
            findings.recordCase("P2 one version per CAS", version.equals(expected), operation, expected);
        }
    }

    private void checkCas(Operation operation) {
        long highestEarlierCas =
                operation.response().cas() - (operation.request().advancesCas() ? 1 : 0);
        var higher = local.selectOperations(earlier -> earlier.precedes(operation)
                && earlier.revealsCas()
                && earlier.response().cas() > highestEarlierCas);
        findings.recordCase(
                "P2 CAS follows real time",
                higher.isEmpty(),
                operation,
                higher.stream().findFirst());
        Operation writer = local.writersByCas.getOrDefault(operation.response().cas(), operation);
        if (operation.request().advancesCas()) {
            findings.recordCase("P2 one write per CAS", writer.equals(operation), operation, writer);
        }
    }

    private void checkCondition(Operation operation) {
        long expectedCas = operation.request().operand();
        if (operation.hasOutcome(Outcome.OK)) {
            Long previousCas = local.versionsByCas.lowerKey(operation.response().cas());
            findings.recordCase(
                    "P2 conditional write replaces only its CAS",
                    previousCas == null || previousCas <= expectedCas,
                    operation);
        } else if (operation.hasOutcome(Outcome.CONDITION_FAILED)) {
            var unchanged = local.selectOperations(
                    later -> operation.precedes(later) && later.response().cas() == expectedCas);
            findings.recordCase("P2 condition fails only after a change", unchanged.isEmpty(), operation, unchanged);
        }
    }

    private void checkSuccessiveChanges(Change previous, Change change) {
        if (previous.readIndex() != change.readIndex()) {
            // A read from the beginning may repeat every change; checkAgreement compares the reads.
            return;
        }
        findings.recordCase(
                "Feed is in order",
                change.cas() >= previous.cas() && !previous.version().isAbove(change.version()),
                previous,
                change);
        if (previous.segment() != change.segment() || previous.cas() >= change.cas()) {
            return;
        }
        var skipped = local.versionsByCas.subMap(previous.cas(), false, change.cas(), false);
        findings.recordCase("Feed skips no change", skipped.isEmpty(), previous, change, skipped);
        findings.recordCase(
                "Rule 6 exactly the imports keep the version",
                (change.kind() == Kind.IMPORT) == change.version().equals(previous.version()),
                previous,
                change);
        Operation writer = local.writersByCas.get(change.cas());
        if (writer != null) {
            findings.recordCase("Feed names the kind of change", writer.hasKind(change.kind()), writer, change);
            if (writer.request().condition() == Condition.ABSENT) {
                findings.recordCase("P2 insert replaces no document", previous.kind() == Kind.DELETE, writer, previous);
            }
        }
    }
}
