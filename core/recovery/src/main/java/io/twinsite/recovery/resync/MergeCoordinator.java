package io.twinsite.recovery.resync;

import io.twinsite.model.Content;
import io.twinsite.model.DocumentMetadata;
import io.twinsite.model.Key;
import io.twinsite.model.MalformedDataException;
import io.twinsite.model.Mutation;
import io.twinsite.model.StreamOffer;
import io.twinsite.model.StreamPosition;
import io.twinsite.partition.api.RecoveryState;
import io.twinsite.partition.document.DocumentWriter;
import io.twinsite.partition.lock.LockManager;
import io.twinsite.partition.proposal.BatchTask;
import io.twinsite.partition.proposal.LeaderState;
import io.twinsite.partition.replication.MergeState;
import io.twinsite.partition.shard.StoreCounter;
import io.twinsite.partition.state.HeaderField;
import io.twinsite.partition.state.MergeStep;
import io.twinsite.partition.state.PeerStreamState;
import io.twinsite.scheduler.WorkQueue;
import java.util.concurrent.TimeUnit;

/**
 * Runs one side of a full-state merge, whose entries travel in the ordinary streams.
 *
 * <p>The side that went backward sends a request. The other side answers with begin, its documents, and end. That begin
 * makes the first side send the same, and each confirms the other's end. So each scan starts after the other side's last
 * purge marker, and until the confirmation documents only grow in version and vector, which makes one exchange enough.
 * A change of either stream ID starts the exchange again.
 */
public final class MergeCoordinator {
    private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    /** The scan pauses at this log size, so it needs little disk and local writes wait behind little of it. */
    private static final long MAX_LOG_BYTES = 512 << 10;

    private final LeaderState state;
    private final MergeState merge;
    private final StreamIdentity identity;
    private final DocumentWriter documents;
    private final LockManager locks;
    private final Runnable peerStreamListener;
    private final DocumentScan scan;
    private final UnloggedDocuments unloggedDocuments;
    private final ScanAdmission scanAdmission;
    private final DisplacedVersions displacedVersions;
    private final ClockHistory clockHistory;
    private final BatchTask task;
    private Barrier barrier;
    private boolean isPollScheduled;

    /** {@code peerStreamListener} runs within the entry that adopts a new stream ID of the other site. */
    public MergeCoordinator(
            LeaderState state,
            MergeState merge,
            StreamIdentity identity,
            DocumentWriter documents,
            LockManager locks,
            UnloggedDocuments unloggedDocuments,
            Runnable peerStreamListener) {
        this.state = state;
        this.merge = merge;
        this.identity = identity;
        this.documents = documents;
        this.locks = locks;
        this.peerStreamListener = peerStreamListener;
        this.scan = new DocumentScan(state);
        this.unloggedDocuments = unloggedDocuments;
        this.scanAdmission = new ScanAdmission(state, unloggedDocuments::clearPage);
        this.displacedVersions = new DisplacedVersions(state, merge);
        this.clockHistory = new ClockHistory(state);
        this.task = new BatchTask(state, this::runBatch);
        this.barrier = new Barrier(state, () -> true);
        if (merge.isMerging()) {
            continueAfterDrain();
        }
    }

    /** Takes a stream ID above {@code knownStreamId} and starts a merge. A partition that lost everything is rebuilt. */
    public void startRecovery(long knownStreamId) {
        state.setValue(HeaderField.HISTORY_LOSS_MILLIS, state.getContext().getWallMillis());
        // A partition with a branch has served, and must keep taking writes if the link fails during its merge.
        boolean isEmpty = FirstHandshake.isAwaited(state)
                || (state.getValue(HeaderField.CHANGE_SEQUENCE) == 0
                        && state.getValue(HeaderField.BRANCH_ID) == StreamPosition.NO_BRANCH
                        && !merge.isMerging());
        requestMerge(
                knownStreamId,
                isEmpty || merge.isRebuilding() ? RecoveryState.REBUILDING : RecoveryState.RECOVERING,
                isEmpty || FirstHandshake.isAwaitingCopy(state));
    }

    /** Makes the partition a copy of the other site's. Returns false, and does nothing, during another kind of merge. */
    public boolean startRebuild() {
        if (!merge.isMerging()) {
            if (!identity.isTargetVerified()) {
                // The new stream ID would hide a loss that the handshake has yet to detect.
                state.setValue(
                        HeaderField.HISTORY_LOSS_MILLIS, state.getContext().getWallMillis());
            }
            requestMerge(StreamOffer.INITIAL_STREAM_ID, RecoveryState.REBUILDING, FirstHandshake.isAwaited(state));
        }
        return merge.isRebuilding();
    }

    /** Turns the rebuild of a partition that started empty into a merge, during which it can serve. */
    public void abandonFirstCopy() {
        if (FirstHandshake.isAwaitingCopy(state)) {
            requestMerge(StreamOffer.INITIAL_STREAM_ID, RecoveryState.RECOVERING, false);
        }
    }

    /** Restarts the merge, or joins one, because the other side has a new stream ID. */
    public void onPeerStreamReplaced() {
        peerStreamListener.run();
        clockHistory.sendEcho();
        boolean isIntactSide = !merge.isMerging() || merge.isIntactSide();
        merge.markPeerStreamReplaced(isIntactSide);
        if (isIntactSide) {
            merge.setRecoveryState(RecoveryState.ASSISTING);
            resetSteps();
            return;
        }
        abandonRebuild();
        resetSteps();
        scheduleRequest();
    }

    public void handleControl(Mutation entry) {
        var control = MergeControl.decode(entry);
        if (clockHistory.handleControl(control) || !control.isCurrent(state)) {
            return;
        }
        switch (control.step()) {
            case MergeControl.REQUEST, MergeControl.MUTUAL_REQUEST ->
                handleRequest(control.step() == MergeControl.MUTUAL_REQUEST);
            case MergeControl.BEGIN -> handleBegin();
            case MergeControl.END -> handleEnd(control.argument());
            case MergeControl.APPLIED -> handleApplied();
            default -> throw new MalformedDataException("unknown merge control: step=" + control.step());
        }
    }

    private void handleRequest(boolean isMutual) {
        abandonRebuild();
        if (isMutual && merge.hasRecoveryState(RecoveryState.ASSISTING)) {
            merge.setRecoveryState(RecoveryState.RECOVERING);
        }
        startSending();
    }

    private void handleBegin() {
        if (merge.getReceiveStep() == MergeStep.WAITING) {
            merge.setReceiveStep(MergeStep.TRANSFERRING);
            state.setValue(HeaderField.COPY_START_CHANGE, state.getValue(HeaderField.CHANGE_SEQUENCE));
            startSending();
        }
    }

    private void handleEnd(long purgeFloor) {
        if (merge.getReceiveStep() == MergeStep.TRANSFERRING) {
            merge.setReceiveStep(MergeStep.DRAINING);
            state.raiseValue(HeaderField.PURGE_FLOOR, purgeFloor);
            continueAfterDrain();
        }
    }

    private void handleApplied() {
        if (merge.getSendStep() == MergeStep.SENT) {
            merge.setSendStep(MergeStep.DONE);
            // The other side's queued writes may still displace versions.
            continueAfterDrain();
        }
    }

    // The other side is incomplete too, so no document here may be overwritten without a comparison.
    private void abandonRebuild() {
        if (merge.isRebuilding() && state.getValue(HeaderField.CHANGE_SEQUENCE) > 0) {
            merge.setRecoveryState(RecoveryState.RECOVERING);
        }
    }

    private void requestMerge(long knownStreamId, RecoveryState recoveryState, boolean hasStartedEmpty) {
        long earlierTimestamp = merge.isMerging() && !merge.isIntactSide()
                ? state.getValue(HeaderField.RETAINED_TIMESTAMP)
                : Long.MAX_VALUE;
        state.setValue(
                HeaderField.RETAINED_TIMESTAMP,
                Math.min(earlierTimestamp, identity.computeRetainedTimestamp(knownStreamId)));
        retainPurgeFloor(recoveryState);
        if (merge.isPeerStreamReplaced()) {
            merge.markPeerStreamReplaced(false);
        }
        identity.replaceStream(knownStreamId, hasStartedEmpty);
        raiseVerdictFloors();
        state.getContext().countEvent(StoreCounter.STREAMS_REPLACED);
        merge.setRecoveryState(recoveryState);
        resetSteps();
        scheduleRequest();
    }

    // A purge follows both sites' writes up to its tombstone, so the history up to a purge has seen them all.
    private void retainPurgeFloor(RecoveryState recoveryState) {
        if (!merge.isIncomplete()) {
            // A side that is being rebuilt may lack documents for any reason.
            long floor = recoveryState == RecoveryState.REBUILDING ? 0 : state.getValue(HeaderField.PURGE_FLOOR);
            // A higher floor comes from a purge after the loss, or from a tombstone that is dated in the future.
            boolean precedesLoss = floor <= identity.computeRetainedTimestamp(StreamOffer.INITIAL_STREAM_ID);
            state.setValue(HeaderField.RETAINED_PURGE_FLOOR, precedesLoss ? floor : 0);
        }
    }

    // The lost history may have held writes and conflict records, which the merged vectors would report as applied.
    private void raiseVerdictFloors() {
        var context = state.getContext();
        long timestamp =
                context.getWallNanos() + context.getSettings().clockSkewBound().toNanos();
        state.raiseValue(HeaderField.INBOUND_VERDICT_FLOOR, timestamp);
        state.raiseValue(HeaderField.LOCAL_VERDICT_FLOOR, timestamp);
    }

    private void resetSteps() {
        merge.setSendStep(MergeStep.WAITING);
        merge.setReceiveStep(MergeStep.WAITING);
    }

    // The request follows the deferred local writes, so the other side has them before a rebuild copies its documents.
    private void scheduleRequest() {
        state.setValue(HeaderField.MERGE_REQUEST_PENDING, true);
        continueAfterDrain();
    }

    private void startSending() {
        if (merge.getSendStep() == MergeStep.WAITING) {
            merge.setSendStep(MergeStep.DRAINING);
            continueAfterDrain();
        }
    }

    private void continueAfterDrain() {
        barrier = new Barrier(state, locks.watchQueuedEntries());
        task.start();
    }

    // A write that waited behind a lock until the copy began would get no verdict. A rebuild grants no new lock.
    private boolean isRebuildBlockedByLocks() {
        return merge.isRebuilding()
                && state.getValue(HeaderField.MERGE_REQUEST_PENDING)
                && state.getValue(HeaderField.LOCK_COUNT) + state.getValue(HeaderField.DEFERRED_COUNT) > 0;
    }

    private boolean runBatch(WorkQueue queue) {
        if (!barrier.pollPassed() || isRebuildBlockedByLocks()) {
            schedulePoll();
            return false;
        }
        if (state.getValue(HeaderField.MERGE_REQUEST_PENDING)) {
            state.setValue(HeaderField.MERGE_REQUEST_PENDING, false);
            boolean isMutual = merge.isPeerStreamReplaced();
            MergeControl.appendStep(state, isMutual ? MergeControl.MUTUAL_REQUEST : MergeControl.REQUEST);
        }
        if (merge.getReceiveStep() == MergeStep.DRAINING) {
            MergeControl.appendStep(state, MergeControl.APPLIED);
            merge.setReceiveStep(MergeStep.DONE);
        }
        if (merge.getSendStep() == MergeStep.DRAINING) {
            clockHistory.sendHistory();
            MergeControl.appendStep(state, MergeControl.BEGIN);
            scan.restart();
            merge.setSendStep(MergeStep.TRANSFERRING);
            // The scan finds only committed keys, and must find every key whose write precedes begin in the stream.
            barrier = new Barrier(state, () -> true);
            return true;
        }
        if (merge.getSendStep() == MergeStep.TRANSFERRING) {
            return sendPage(queue);
        }
        return merge.isMerging()
                && merge.getSendStep() == MergeStep.DONE
                && merge.getReceiveStep() == MergeStep.DONE
                && finishMerge(queue);
    }

    private boolean sendPage(WorkQueue queue) {
        if (mustPauseScan()) {
            state.logValue(HeaderField.TRIMMED_SEQUENCE);
            schedulePoll();
            return false;
        }
        if (merge.isRebuilding() || !advanceScan(queue)) {
            MergeControl.appendStep(state, MergeControl.END);
            merge.setSendStep(MergeStep.SENT);
        }
        return true;
    }

    private boolean mustPauseScan() {
        if (scan.hasUnconfirmedPage()) {
            return scanAdmission.isAwaitingTrim();
        }
        return state.getCommitted().getStorage().getMutationLog().getSizeBytes() >= MAX_LOG_BYTES
                || (!merge.isRebuilding() && !scanAdmission.canSendPage());
    }

    /** Returns whether the scan continues. Only the trim shows that the other site has a page of unlogged documents. */
    private boolean advanceScan(WorkQueue queue) {
        if (scan.hasUnconfirmedPage()) {
            return scan.confirmPage();
        }
        if (scanAdmission.hasSpaceForCopies()) {
            return scan.visitPage(queue, (key, metadata) -> sendDocument(key, metadata, /* isLogged= */ true));
        }
        scan.visitUnconfirmedPage(queue, (key, metadata) -> sendDocument(key, metadata, /* isLogged= */ false));
        return true;
    }

    private void sendDocument(Key key, DocumentMetadata metadata, boolean isLogged) {
        Content content = state.findContent(key);
        var liveKind = content == null ? Mutation.Kind.MERGE_LOST : Mutation.Kind.MERGE_DOCUMENT;
        var kind = metadata.deleted() ? Mutation.Kind.MERGE_TOMBSTONE : liveKind;
        Content sentContent = content == null ? Content.EMPTY : content;
        if (isLogged) {
            state.appendMutation(kind, key, metadata.version(), metadata.vector(), sentContent);
        } else {
            unloggedDocuments.appendDocument(kind, key, metadata, sentContent);
        }
        scanAdmission.chargeDocument(content == null ? 0 : content.getSizeBytes(), isLogged);
    }

    /** Ends the merge, after a rebuild has removed what the other side did not send. Returns whether work remains. */
    private boolean finishMerge(WorkQueue queue) {
        if (merge.isPeerStreamReplaced() && displacedVersions.removeRows(queue)) {
            return true;
        }
        long copyStart = state.getValue(HeaderField.COPY_START_CHANGE);
        boolean hasMore = merge.isRebuilding()
                && copyStart > 0
                && scan.visitPage(queue, (key, metadata) -> {
                    if (metadata.changeSequence() <= copyStart) {
                        documents.removeDocument(key, metadata);
                    }
                });
        if (!hasMore) {
            if (FirstHandshake.isAwaitingCopy(state)) {
                state.setValue(
                        HeaderField.HISTORY_LOSS_MILLIS, state.getContext().getWallMillis());
            }
            merge.setRecoveryState(RecoveryState.NONE);
            state.setValue(HeaderField.PEER_STREAM_STATE, PeerStreamState.UNCHANGED);
            state.setValue(HeaderField.MAY_HAVE_FORKED, false);
        }
        return hasMore;
    }

    private void schedulePoll() {
        if (!isPollScheduled) {
            isPollScheduled = true;
            state.startTimer(POLL_INTERVAL_NANOS, () -> {
                isPollScheduled = false;
                task.start();
            });
        }
    }
}
