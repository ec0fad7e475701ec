package io.twinsite.partition.replication;

import io.twinsite.model.StreamOffer;
import io.twinsite.model.StreamPosition;
import io.twinsite.model.Version;
import io.twinsite.partition.api.RecoveryState;
import io.twinsite.partition.proposal.LeaderState;
import io.twinsite.partition.state.HeaderField;
import io.twinsite.partition.state.MergeStep;
import io.twinsite.partition.state.PartitionHeader;
import io.twinsite.partition.state.PeerStreamState;
import io.twinsite.raft.ReplicatedLog;

/** Reads and changes the replicated progress of a partition's full-state merge. */
public final class MergeState {
    private final LeaderState state;

    public MergeState(LeaderState state) {
        this.state = state;
    }

    /** Returns whether the replica with the committed {@code header} started empty, and has neither a proof nor an override. */
    public static boolean isAwaitingProof(PartitionHeader header, ReplicatedLog log) {
        return header.getValue(HeaderField.BRANCH_ID) == StreamPosition.NO_BRANCH && log.isProofRequired();
    }

    /** Returns whether the other site has ever replaced its stream. */
    public boolean hasSourceRegressed() {
        return state.getValue(HeaderField.INBOUND_STREAM_ID) != StreamOffer.INITIAL_STREAM_ID;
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
    public boolean isIncomplete() {
        return isMerging() && !isIntactSide();
    }

    /** Returns whether clients may have seen CAS values that this side has forgotten. */
    public boolean mayHaveLostCasValues() {
        return isIncomplete() || isAwaitingProof(state.getCommitted().getHeader(), state.getLog());
    }

    /** Returns whether the other site went backward and has not confirmed this side's documents yet. */
    public boolean isPeerIncomplete() {
        return isPeerStreamReplaced() && getSendStep() != MergeStep.DONE;
    }

    /** Returns whether this side has not gone backward since its last complete merge. */
    public boolean isIntactSide() {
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
    public boolean mayHaveForked() {
        return state.getValue(HeaderField.MAY_HAVE_FORKED);
    }

    public boolean isPeerStreamReplaced() {
        return state.getValue(HeaderField.PEER_STREAM_STATE) != PeerStreamState.UNCHANGED;
    }

    public void markPeerStreamReplaced(boolean isIntactSide) {
        state.setValue(
                HeaderField.PEER_STREAM_STATE,
                isIntactSide ? PeerStreamState.ONLY_PEER_REPLACED : PeerStreamState.PEER_REPLACED);
    }

    public boolean hasRecoveryState(RecoveryState recoveryState) {
        return state.getValue(HeaderField.RECOVERY_STATE) == recoveryState;
    }

    public void setRecoveryState(RecoveryState recoveryState) {
        state.setValue(HeaderField.RECOVERY_STATE, recoveryState);
    }

    public MergeStep getSendStep() {
        return state.getValue(HeaderField.MERGE_SEND_STEP);
    }

    public void setSendStep(MergeStep step) {
        state.setValue(HeaderField.MERGE_SEND_STEP, step);
    }

    public MergeStep getReceiveStep() {
        return state.getValue(HeaderField.MERGE_RECEIVE_STEP);
    }

    public void setReceiveStep(MergeStep step) {
        state.setValue(HeaderField.MERGE_RECEIVE_STEP, step);
    }
}
