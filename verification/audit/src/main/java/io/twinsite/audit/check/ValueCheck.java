package io.twinsite.audit.check;

import io.twinsite.audit.history.Operation;
import io.twinsite.audit.history.Request.Kind;
import io.twinsite.audit.history.Response.Outcome;
import io.twinsite.audit.history.Version;

/** Every body that is read, and every absence, must come from a write that could have produced it. */
record ValueCheck(SiteView local, SiteView peer, Findings findings) {
    void checkKey() {
        for (Operation operation : local.operations) {
            findings.recordCase("Responses are documented", !operation.hasOutcome(Outcome.UNDOCUMENTED), operation);
            if (operation.response().valueId() != 0) {
                checkBody(operation);
            } else if (operation.hasOutcome(Outcome.NOT_FOUND)) {
                checkAbsence(operation);
            }
        }
    }

    private void checkBody(Operation read) {
        long valueId = read.response().valueId();
        SiteView origin = local.putsByValueId.containsKey(valueId) ? local : peer;
        Operation put = origin.putsByValueId.get(valueId);
        findings.recordCase(
                "P1 body is that of an accepted write",
                put != null && put.mayTakeEffect() && !read.precedes(put),
                read,
                String.valueOf(put));
        Version written = put == null ? null : origin.findVersion(put);
        if (put != null && written != null) {
            Version version = local.findVersion(read);
            boolean current = version == null
                    ? !local.findHighestVersion(earlier -> earlier.precedes(read))
                            .isAbove(written)
                    : version.equals(written);
            findings.recordCase("P2 body is that of the current version", current, read, put);
        }
    }

    private void checkAbsence(Operation operation) {
        Version live = local.findHighestVersion(earlier ->
                earlier.precedes(operation) && earlier.hasOutcome(Outcome.OK) && !earlier.hasKind(Kind.DELETE));
        findings.recordCase(
                "P1 only a delete removes a document",
                live.timestamp() == 0
                        || mayHaveDeleted(local, live, operation)
                        || mayHaveDeleted(peer, live, operation),
                operation,
                live);
    }

    private static boolean mayHaveDeleted(SiteView view, Version live, Operation observation) {
        return view.operations.stream()
                .filter(delete ->
                        delete.hasKind(Kind.DELETE) && delete.mayTakeEffect() && !observation.precedes(delete))
                .anyMatch(delete -> {
                    Version version = view.findVersion(delete);
                    return version == null || version.isAbove(live);
                });
    }
}
