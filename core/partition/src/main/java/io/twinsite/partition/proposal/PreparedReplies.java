package io.twinsite.partition.proposal;

import io.twinsite.partition.api.WriteCallback;
import io.twinsite.raft.ProposalOutcome;
import java.util.ArrayList;
import java.util.List;

/** The callbacks of one entry's small writes, each of which counts as an active request until it is answered. */
final class PreparedReplies implements CommitListener {
    private final LeaderState state;
    private final List<WriteCallback> callbacks;

    PreparedReplies(LeaderState state, int expectedCount) {
        this.state = state;
        this.callbacks = new ArrayList<>(expectedCount);
    }

    /** Returns the new number of callbacks. */
    int addCallback(WriteCallback callback) {
        state.addActiveRequests(1);
        callbacks.add(callback);
        return callbacks.size();
    }

    @Override
    public void onCommitted() {
        onResolved(ProposalOutcome.COMMITTED);
    }

    @Override
    public void onResolved(ProposalOutcome outcome) {
        state.addActiveRequests(-callbacks.size());
        var failure = Replies.findFailure(outcome);
        for (int index = 0; index < callbacks.size(); index++) {
            if (failure == null) {
                callbacks.get(index).completeWrite();
            } else {
                callbacks.get(index).accept(failure);
            }
        }
    }
}
