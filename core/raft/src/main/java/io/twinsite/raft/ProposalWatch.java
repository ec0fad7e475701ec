package io.twinsite.raft;

import java.util.function.Supplier;

/** Derives the outcome of one proposal from the committed prefix of the local log, which no leader changes. */
final class ProposalWatch implements Supplier<ProposalOutcome> {
    private final Replica replica;
    private final long historyId;
    private final LogPosition position;

    /** The log must still hold the proposal at {@code index}. */
    ProposalWatch(Replica replica, long index) {
        this.replica = replica;
        this.historyId = replica.getHistoryId();
        this.position = replica.log.getPosition(index);
    }

    @Override
    public ProposalOutcome get() {
        if (replica.getHistoryId() != historyId || !RecoveryEpochs.isSameEpoch(position.term(), replica.getTerm())) {
            return ProposalOutcome.UNKNOWN;
        }
        long nearestIndex = Math.clamp(position.index(), replica.log.getBaseIndex(), replica.getCommitIndex());
        long committedTerm = replica.log.getPosition(nearestIndex).term();
        if (nearestIndex < position.index()) {
            // Terms never decrease along a log, so no entry of an earlier term can follow the committed one.
            return committedTerm > position.term() ? ProposalOutcome.DISCARDED : ProposalOutcome.PENDING;
        }
        if (committedTerm == position.term()) {
            return ProposalOutcome.COMMITTED;
        }
        return nearestIndex == position.index() ? ProposalOutcome.DISCARDED : ProposalOutcome.UNKNOWN;
    }
}
