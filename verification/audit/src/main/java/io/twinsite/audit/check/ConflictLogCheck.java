package io.twinsite.audit.check;

import io.twinsite.audit.history.Conflict;
import io.twinsite.audit.history.History;
import io.twinsite.audit.history.Operation;
import io.twinsite.audit.history.Request.Kind;
import io.twinsite.audit.history.Response.Outcome;
import io.twinsite.audit.history.Version;
import java.util.HashSet;
import java.util.Objects;

/** Checks the records of the losers that were written at {@code local}. */
record ConflictLogCheck(History history, SiteView local, SiteView peer, Findings findings) {
    void checkKey() {
        var conflicts = history.conflicts().stream()
                .filter(conflict -> conflict.loser().site() == local.site)
                .toList();
        var versions = new HashSet<Version>();
        var valueIds = new HashSet<Long>();
        for (Conflict conflict : conflicts) {
            findings.recordCase(
                    "P3 loser is recorded once",
                    versions.add(conflict.loser()) && (conflict.valueId() == 0 || valueIds.add(conflict.valueId())),
                    conflict);
            findings.recordCase("P3 winner is above loser", conflict.winner().isAbove(conflict.loser()), conflict);
            findings.recordCase(
                    "P3 record is at the winner's site", conflict.winner().site() == conflict.lostAt(), conflict);
            findings.recordCase(
                    "P3 record holds the losing write",
                    local.operations.stream().anyMatch(write -> describesWrite(conflict, write)),
                    conflict,
                    String.valueOf(local.putsByValueId.get(conflict.valueId())));
            if (conflict.lostAt() == local.site) {
                findings.recordCase(
                        "Rule 5 loser to a holder is never visible",
                        !local.visibleVersions.contains(conflict.loser())
                                && !peer.visibleVersions.contains(conflict.loser()),
                        conflict);
            }
        }
        for (Operation write : local.selectOperations(operation -> operation.hasOutcome(Outcome.LOST_TO_HOLDER))) {
            findings.recordCase(
                    "Rule 5 loser to a holder has a record",
                    conflicts.stream().anyMatch(conflict -> describesWrite(conflict, write)),
                    write);
        }
    }

    private boolean describesWrite(Conflict conflict, Operation write) {
        boolean sameContent = conflict.deleted()
                ? write.hasKind(Kind.DELETE)
                : write.hasKind(Kind.PUT)
                        && (conflict.bodyDiscarded()
                                || conflict.valueId() == write.request().argument());
        return sameContent
                && switch (write.response().outcome()) {
                    case OK ->
                        conflict.lostAt() == peer.site
                                && conflict.loser()
                                        .equals(Objects.requireNonNullElse(local.findVersion(write), conflict.loser()));
                    case LOST_TO_HOLDER -> conflict.lostAt() == local.site;
                    default -> write.mayTakeEffect();
                };
    }
}
