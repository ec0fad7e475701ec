package io.twinsite.partition.recovery;

import io.twinsite.model.Version;
import io.twinsite.partition.api.RecoveryState;
import io.twinsite.partition.proposal.LeaderState;
import io.twinsite.partition.state.HeaderField;
import io.twinsite.partition.state.MergeStep;
import io.twinsite.partition.state.PeerStreamState;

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

    /** Returns whether this side went backward and still merges. Purge markers can follow the other site's documents. */
    boolean isIncomplete() {
        return isMerging() && !isIntactSide();
    }

    /** Returns whether clients may have seen CAS values that this side has forgotten. */
    public boolean mayHaveLostCasValues() {
        return isIncomplete() || FirstHandshake.isAwaited(state);
    }

    /** Returns whether the other site went backward and has not confirmed this side's documents yet. */
    boolean isPeerIncomplete() {
        return isPeerStreamReplaced() && getSendStep() != MergeStep.DONE;
    }

    /** Returns whether this side has not gone backward since its last complete merge. */
    boolean isIntactSide() {
        return hasRecoveryState(RecoveryState.ASSISTING)
                || state.getValue(HeaderField.PEER_STREAM_STATE) == PeerStreamState.ONLY_PEER_REPLACED;
    }

    /** Returns whether this site's write {@code version} is in the history of all its later writes that either side holds. */
    public boolean isRetainedVersion(Version version) {
        return version.site() == state.getContext().getSite()
                && version.timestamp() <= state.getValue(HeaderField.RETAINED_TIMESTAMP)
                && !mayHaveForked();
    }

    /** Returns whether timestamps prove nothing about what a write has seen, because two forks may overlap in time. */
    boolean mayHaveForked() {
        return state.getValue(HeaderField.MAY_HAVE_FORKED);
    }

    boolean isPeerStreamReplaced() {
        return state.getValue(HeaderField.PEER_STREAM_STATE) != PeerStreamState.UNCHANGED;
    }

    void markPeerStreamReplaced(boolean isIntactSide) {
        state.setValue(
                HeaderField.PEER_STREAM_STATE,
                isIntactSide ? PeerStreamState.ONLY_PEER_REPLACED : PeerStreamState.PEER_REPLACED);
    }

    boolean hasRecoveryState(RecoveryState recoveryState) {
        return state.getValue(HeaderField.RECOVERY_STATE) == recoveryState;
    }

    void setRecoveryState(RecoveryState recoveryState) {
        state.setValue(HeaderField.RECOVERY_STATE, recoveryState);
    }

    MergeStep getSendStep() {
        return state.getValue(HeaderField.MERGE_SEND_STEP);
    }

    void setSendStep(MergeStep step) {
        state.setValue(HeaderField.MERGE_SEND_STEP, step);
    }

    MergeStep getReceiveStep() {
        return state.getValue(HeaderField.MERGE_RECEIVE_STEP);
    }

    void setReceiveStep(MergeStep step) {
        state.setValue(HeaderField.MERGE_RECEIVE_STEP, step);
    }
}
