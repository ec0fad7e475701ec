package io.twinsite.store.recovery;

import io.twinsite.store.api.RecoveryState;
import io.twinsite.store.proposal.LeaderState;
import io.twinsite.store.state.HeaderField;

/** Reads and changes the replicated progress of a partition's full-state merge. */
public final class MergeState {
    private final LeaderState state;

    public MergeState(LeaderState state) {
        this.state = state;
    }

    /** Returns whether a merge is in progress. Neither side purges tombstones during one. */
    public boolean isMerging() {
        return !hasRecoveryState(RecoveryState.NONE);
    }

    public boolean isRebuilding() {
        return hasRecoveryState(RecoveryState.REBUILDING);
    }

    /** Returns whether inbound entries replace local documents without a comparison. */
    public boolean isCopying() {
        return isRebuilding() && getReceiveStep() != MergeStep.WAITING;
    }

    boolean hasRecoveryState(RecoveryState recoveryState) {
        return state.getValue(HeaderField.RECOVERY_STATE) == recoveryState.getCode();
    }

    void setRecoveryState(RecoveryState recoveryState) {
        state.setValue(HeaderField.RECOVERY_STATE, recoveryState.getCode());
    }

    long getSendStep() {
        return state.getValue(HeaderField.MERGE_SEND_STEP);
    }

    void setSendStep(long step) {
        state.setValue(HeaderField.MERGE_SEND_STEP, step);
    }

    long getReceiveStep() {
        return state.getValue(HeaderField.MERGE_RECEIVE_STEP);
    }

    void setReceiveStep(long step) {
        state.setValue(HeaderField.MERGE_RECEIVE_STEP, step);
    }
}
