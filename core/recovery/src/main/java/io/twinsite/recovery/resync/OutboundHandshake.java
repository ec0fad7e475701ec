package io.twinsite.recovery.resync;

import io.twinsite.model.PeerReachability;
import io.twinsite.model.StreamPosition;
import io.twinsite.partition.api.StreamProgress;
import io.twinsite.partition.proposal.CommitListener;
import io.twinsite.partition.proposal.LeaderState;
import io.twinsite.partition.replication.OutboundStream;
import io.twinsite.partition.state.HeaderField;
import java.util.function.Consumer;

/** The source's half of the stream handshake, which detects that this side has lost its own mutations. */
public final class OutboundHandshake {
    private final LeaderState state;
    private final OutboundStream stream;
    private final StreamIdentity identity;
    private final BranchRenewal branchRenewal;
    private final MergeCoordinator mergeCoordinator;
    private final StaleReadGuard staleReadGuard;
    private final FirstHandshake firstHandshake;
    private final HandshakeReader handshakeReader;
    private final HandshakeReader progressReader;

    public OutboundHandshake(
            LeaderState state,
            OutboundStream stream,
            StreamIdentity identity,
            BranchRenewal branchRenewal,
            MergeCoordinator mergeCoordinator,
            StaleReadGuard staleReadGuard,
            FirstHandshake firstHandshake) {
        this.state = state;
        this.stream = stream;
        this.identity = identity;
        this.branchRenewal = branchRenewal;
        this.mergeCoordinator = mergeCoordinator;
        this.staleReadGuard = staleReadGuard;
        this.firstHandshake = firstHandshake;
        this.handshakeReader = new HandshakeReader(state);
        this.progressReader = new HandshakeReader(state);
    }

    public StreamIdentity getIdentity() {
        return identity;
    }

    public BranchRenewal getBranchRenewal() {
        return branchRenewal;
    }

    /** Tells {@code callback} whether the stream may resume at {@code position}; starts a merge if this side went backward. */
    public void verifyPosition(StreamPosition position, Consumer<Boolean> callback) {
        long handshakeNumber = handshakeReader.startHandshake();
        var assessment = handshakeReader.tryRead(() -> identity.assessPosition(position));
        if (assessment == null) {
            handshakeReader.scheduleRetry(handshakeNumber, () -> verifyPosition(position, callback));
            return;
        }
        if (assessment.mayHaveForked()) {
            state.setValue(HeaderField.MAY_HAVE_FORKED, true);
        }
        if (assessment.hasRegressed()) {
            mergeCoordinator.startRecovery(position.streamId());
        }
        firstHandshake.scheduleCompletion(position, () -> completeHandshake(position, callback));
    }

    /** Makes a partition that started empty serve what it has, without waiting for the other site. */
    public void serveEmpty(CommitListener listener) {
        identity.logEmptyBranch();
        mergeCoordinator.abandonFirstCopy();
        state.addCommitListener(listener);
    }

    private void completeHandshake(StreamPosition position, Consumer<Boolean> callback) {
        staleReadGuard.onOutboundHandshake();
        boolean canResume = position.streamId() == state.getValue(HeaderField.OUTBOUND_STREAM_ID)
                && position.checkpoint() >= state.getValue(HeaderField.TRIMMED_SEQUENCE);
        if (canResume) {
            identity.logBranch();
            stream.startSession(position);
        }
        state.addCommitListener(() -> callback.accept(canResume));
    }

    /** Starts making the partition a copy of the other site's, or returns false if another merge is in progress. */
    public boolean startRebuild(CommitListener listener) {
        boolean isRebuilding = mergeCoordinator.startRebuild();
        if (isRebuilding) {
            state.addCommitListener(listener);
        }
        return isRebuilding;
    }

    /** See {@link StaleReadGuard#needsPeerProgress}. With {@link #serveEmpty}, an operator has accepted the loss. */
    public boolean needsPeerProgress() {
        return staleReadGuard.needsPeerProgress() && !identity.isServingAlone();
    }

    /** See {@link StaleReadGuard#isAwaitingPeerLeader}. */
    public boolean isAwaitingPeerLeader() {
        return staleReadGuard.isAwaitingPeerLeader();
    }

    /** Stops answers from old documents if {@code progress} shows a loss. Only a handshake starts the merge. */
    public void comparePeerProgress(StreamProgress progress) {
        Boolean isBehind = progressReader.tryRead(() -> identity.isBehindPeer(progress));
        if (isBehind == null) {
            progressReader.scheduleRetry(progressReader.startHandshake(), () -> comparePeerProgress(progress));
        } else if (isBehind) {
            staleReadGuard.onLossReported();
        }
    }

    public void setPeerReachability(PeerReachability reachability) {
        staleReadGuard.setPeerReachability(reachability);
    }
}
