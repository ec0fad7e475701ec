package io.twinsite.recovery.resync;

import io.twinsite.model.StreamPosition;
import io.twinsite.partition.proposal.LeaderState;
import io.twinsite.partition.state.HeaderField;
import java.util.concurrent.TimeUnit;

/**
 * Leaves evidence of imports at the other site, so that a restore which forgets only imports is detected, and its merge
 * raises every CAS (rule 10).
 *
 * <p>Imports are not streamed. Instead, the leader continues on a new branch after one, and the target stores that
 * branch's ID without a mutation. A renewal waits until the target has the previous one: a target takes every lower
 * generation for an ancestor, so an outage must not let the generation run ahead.
 */
public final class BranchRenewal {
    private static final long MIN_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final LeaderState state;
    private final StreamIdentity identity;
    private boolean hasImportOnBranch;
    private boolean isIntervalRunning;
    private long unconfirmedBranchId = StreamPosition.NO_BRANCH;

    public BranchRenewal(LeaderState state, StreamIdentity identity) {
        this.state = state;
        this.identity = identity;
    }

    /** Call it within the entry of an import. */
    public void recordImport() {
        if (!hasImportOnBranch) {
            hasImportOnBranch = true;
            state.setValue(HeaderField.IS_BRANCH_REPORTED, true);
            renewIfDue();
        }
    }

    /** Returns the committed branch if the target must store it even without a mutation, and otherwise none. */
    public long getReportedBranchId() {
        var header = state.getCommitted().getHeader();
        return header.getValue(HeaderField.IS_BRANCH_REPORTED)
                ? header.getValue(HeaderField.BRANCH_ID)
                : StreamPosition.NO_BRANCH;
    }

    /** Signals that the target has stored {@code branchId}. */
    public void confirmBranch(long branchId) {
        if (branchId == unconfirmedBranchId) {
            unconfirmedBranchId = StreamPosition.NO_BRANCH;
        }
        renewIfDue();
    }

    private void renewIfDue() {
        if (!hasImportOnBranch
                || isIntervalRunning
                || unconfirmedBranchId != StreamPosition.NO_BRANCH
                || !identity.isTargetVerified()) {
            return;
        }
        hasImportOnBranch = false;
        unconfirmedBranchId = identity.renewBranch();
        state.addCommitListener(() ->
                state.getContext().notifyMutationsCommitted(state.getCommitted().getPartition()));
        isIntervalRunning = true;
        state.startTimer(MIN_INTERVAL_NANOS, () -> {
            isIntervalRunning = false;
            renewIfDue();
        });
    }
}
