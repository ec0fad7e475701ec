package io.twinsite.simulation.check;

import io.twinsite.partition.api.Change;

/** P2: a document's CAS rises with every change, and its version with every write but no import or expiry. */
record MonotonicVersions(CommitHistory history) implements Invariant {
    @Override
    public void onQuiescence() {
        for (var id : history.listDocumentIds()) {
            var states = history.getDocument(id.site(), id.key()).getStates();
            for (int index = 1; index < states.size(); index++) {
                var previous = states.get(index - 1);
                var state = states.get(index);
                Violation.checkThat(state.cas() > previous.cas(), "P2: a CAS did not increase", id, previous, state);
                if (history.mayBeRebuilt(id, state.commitNanos())) {
                    continue;
                }
                // A site that went backward has forgotten its purge floor, and can write below a purged tombstone.
                boolean isExempt = !history.isIntactAtBothSites(id.key()) && previous.isDeleted();
                // A merge removes a restored document whose tombstone was purged, and reports its version as deleted.
                boolean isRemoval = (history.isAfterDisaster() || state.kind() == Change.Kind.EXPIRE)
                        && state.isDeleted()
                        && !previous.isDeleted()
                        && state.version().equals(previous.version());
                boolean isOrdered = (state.kind() == Change.Kind.IMPORT || isRemoval)
                        ? state.version().equals(previous.version())
                        : state.version().isNewerThan(previous.version());
                Violation.checkThat(
                        isOrdered
                                || state.isDeleted()
                                || states.subList(0, index).stream()
                                        .noneMatch(earlier -> earlier.version().equals(state.version())),
                        "rule 10: a deleted document was revived",
                        id,
                        previous,
                        state);
                Violation.checkThat(isOrdered || isExempt, "P2: a version is out of order", id, previous, state);
            }
        }
    }
}
