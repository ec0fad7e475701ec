package io.twinsite.audit.check;

import io.twinsite.audit.history.Change;
import io.twinsite.audit.history.History;
import io.twinsite.audit.history.Operation;
import io.twinsite.audit.history.Request.Kind;
import io.twinsite.audit.history.Response.Outcome;
import io.twinsite.audit.history.Version;
import java.util.List;
import java.util.Optional;

/** After convergence, both sites hold the highest version that either of them ever showed. */
record ConvergenceCheck(History history, SiteView local, SiteView peer, Findings findings) {
    void checkKey() {
        List<Operation> finalReads = listFinalReads();
        findings.recordCase(
                "P5 final state is readable",
                !finalReads.isEmpty()
                        && finalReads.stream()
                                .allMatch(read -> read.hasOutcome(Outcome.OK) || read.hasOutcome(Outcome.NOT_FOUND)),
                finalReads);
        for (Operation read : finalReads) {
            checkVersion(read);
            checkFeed(read, local);
            checkFeed(read, peer);
            Operation put = local.putsByValueId.get(read.response().valueId());
            if (put != null && put.hasOutcome(Outcome.OK)) {
                checkQueuedWrites(put);
            }
        }
    }

    /** Checks the copy that a further reader of the local site's feed has made. */
    void checkCopy(SiteView reader) {
        listFinalReads().forEach(read -> checkFeed(read, reader));
    }

    private List<Operation> listFinalReads() {
        return local.selectOperations(
                operation -> operation.request().isRead() && operation.startNanos() > history.convergedNanos());
    }

    private void checkVersion(Operation read) {
        Version version = read.response().version();
        if (version != null) {
            var higher = peer.visibleVersions.stream()
                    .filter(other -> other.isAbove(version))
                    .toList();
            findings.recordCase("P5 highest version wins at both sites", higher.isEmpty(), read, higher);
        }
    }

    private void checkFeed(Operation read, SiteView view) {
        int partition = history.feedSettings().getPartition(read.request().key());
        long lastReadIndex = view.expirations.stream()
                .filter(expiration -> expiration.partition() == partition)
                .count();
        Optional<Change> last =
                view.changes.reversed().stream().findFirst().filter(change -> change.readIndex() == lastReadIndex);
        boolean live = last.filter(change -> change.kind() != Kind.DELETE).isPresent();
        Version version = read.response().version();
        findings.recordCase(
                "Feed ends at the final state",
                live == read.hasOutcome(Outcome.OK)
                        && (version == null || last.map(Change::version).equals(Optional.of(version))),
                read,
                last);
    }

    /** A queued write has no known version, but it cannot be older than a write that was answered before it was sent. */
    private void checkQueuedWrites(Operation finalPut) {
        for (Operation queued : local.selectOperations(operation -> operation.hasOutcome(Outcome.QUEUED))) {
            findings.recordCase("P4 queued write lands", !finalPut.precedes(queued), queued, finalPut);
        }
    }
}
