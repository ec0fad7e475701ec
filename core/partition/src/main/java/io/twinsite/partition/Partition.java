package io.twinsite.partition;

import io.twinsite.model.Key;
import io.twinsite.partition.api.BodyScan;
import io.twinsite.partition.api.ConflictFilter;
import io.twinsite.partition.api.PartitionQueries;
import io.twinsite.partition.api.PartitionStatus;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.api.SmallWrite;
import io.twinsite.partition.migration.ReleasedEntries;
import io.twinsite.partition.proposal.CommitListener;
import io.twinsite.partition.proposal.LeaderState;
import io.twinsite.partition.proposal.Replies;
import io.twinsite.partition.replication.InboundStream;
import io.twinsite.partition.replication.OutboundStream;
import io.twinsite.partition.replication.RangeGuard;
import io.twinsite.partition.shard.MergeSpace;
import io.twinsite.partition.shard.ShardContext;
import io.twinsite.partition.state.AppliedState;
import io.twinsite.partition.state.EntryCodec;
import io.twinsite.partition.state.EntryFragments;
import io.twinsite.partition.state.Snapshots;
import io.twinsite.raft.ReadIndexCallback;
import io.twinsite.raft.ReplicatedLog;
import io.twinsite.raft.SnapshotExport;
import io.twinsite.raft.SnapshotImport;
import io.twinsite.raft.StateMachine;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** One replica of one partition. Only its shard's thread may use it, and all callbacks run there. */
public final class Partition implements StateMachine {
    private final ReplicatedLog log;
    private final AppliedState state;
    private final Snapshots snapshots;
    private final PartitionQueries queries;
    private final ReplicaHooks hooks;
    private @Nullable PartitionLeader leader;
    private long requestCount;
    private LongConsumer applyListener = _ -> {};

    /** Opens the replica of partition {@code index} from the shard's storage. */
    public Partition(int index, ShardContext context, ReplicatedLog log, ReplicaHooks.Factory hooksFactory) {
        this.log = log;
        this.state = new AppliedState(index, context);
        this.snapshots = new Snapshots(state);
        this.hooks = hooksFactory.createHooks(state, log);
        this.queries = new ReplicaQueries(
                state,
                log::getHistoryId,
                key -> leader != null && leader.getLocks().isLockQueued(key));
    }

    /** Executes a client's request. {@code callback} runs exactly once; for a refusal, during this call. */
    public void submit(Request request, Consumer<Response> callback) {
        requestCount++;
        if (isServing()) {
            requireLeader().submit(request, callback);
        } else {
            callback.accept(Replies.NOT_LEADER);
        }
    }

    /**
     * Like {@link #submit}, if {@code write} can succeed now without waiting or reading a record. Otherwise returns false,
     * and has no effect. Keeps no reference to {@code write}.
     */
    public boolean trySubmit(Key key, SmallWrite write, Consumer<Response> callback) {
        boolean isSubmitted = isServing() && requireLeader().trySubmit(key, write, callback);
        requestCount += isSubmitted ? 1 : 0;
        return isSubmitted;
    }

    /** Returns false if {@link #submit} would now refuse a request that releases no lock, without reading its document. */
    public boolean isAcceptingRequests() {
        return isServing() && !requireLeader().getState().isRequestLimitReached();
    }

    /** Returns whether {@code request} carries the token of its document's lock. */
    public boolean isReleaseByHolder(Request request) {
        return leader != null && leader.getLocks().isReleaseByHolder(request);
    }

    /** Returns whether this replica leads, and the document is locked or has a queue. */
    public boolean isBlocked(Key key) {
        return leader != null && leader.getLocks().isBlocked(key);
    }

    /** Returns whether {@link #submit} would now read a record. Requires {@link #isAcceptingRequests}. */
    public boolean needsRead(Request request) {
        return !(request instanceof Request.Write write)
                || requireLeader().getLocks().needsRead(write);
    }

    /** Returns the status with the expired documents that await the sweep as tombstones. Requires a leader. */
    public PartitionStatus getVisibleStatus() {
        return getQueries()
                .getStatus()
                .withExpiredCount(state.getStorage().getDocuments().estimateExpiredCount(getExpiryTimeMillis()));
    }

    /** Returns the time by which a request finds a document expired, unless it {@link #isBlocked}. Requires a leader. */
    public long getExpiryTimeMillis() {
        return requireLeader().getExpirer().getTimeMillis();
    }

    /** Returns whether a request may have to expire the document, which reads all its metadata. Requires a leader. */
    public boolean expiresSoon(Key key) {
        return requireLeader().getExpirer().expiresSoon(key);
    }

    /** Returns about the stored size of a document at a leader, or 0. */
    public int estimateStoredBytes(Key key) {
        return leader == null ? 0 : leader.getTransformer().estimateStoredBytes(key);
    }

    /** Returns null unless this replica leads and {@code write} has a large input. */
    public @Nullable BodyScan startScan(Request.Write write) {
        return leader == null ? null : leader.getTransformer().startScan(write);
    }

    /** Requests a read-index. Once it is confirmed, {@link #getQueries} sees everything committed before this call. */
    public void confirmLeadership(ReadIndexCallback callback) {
        if (isServing()) {
            requireLeader().getReplies().confirmLeadership(callback);
        } else {
            callback.onReadIndex(false);
        }
    }

    /** Removes the conflict records that match {@code filter}, and answers with {@link Response.Purged}. */
    public void purgeConflicts(ConflictFilter filter, Consumer<Response> callback) {
        purgeConflicts(filter, Duration.ZERO, callback);
    }

    /** Also retains the records that were added less than {@code minAge} ago, whatever their detection time says. */
    public void purgeConflicts(ConflictFilter filter, Duration minAge, Consumer<Response> callback) {
        if (isServing()) {
            requireLeader().getConflictPurger().purgeConflicts(filter, minAge, callback);
        } else {
            callback.accept(Replies.NOT_LEADER);
        }
    }

    /** Runs {@code action} when this leader's changes so far have committed or were abandoned, which may be at once. */
    public void runAfterCommit(Runnable action) {
        if (leader == null) {
            action.run();
        } else {
            leader.getState().addCommitListener(CommitListener.ofEitherOutcome(action));
        }
    }

    public ReplicaHooks getHooks() {
        return hooks;
    }

    /** Valid until this leadership ends. */
    public LeaderHooks getLeaderHooks() {
        return requireLeader().getHooks();
    }

    public PartitionQueries getQueries() {
        return queries;
    }

    /** Returns this leader's count of documents and tombstones that are dated in the future, or null if it is unknown. */
    public @Nullable Long getFutureVersionCount() {
        return requireLeader().getClock().getFutureVersionCount();
    }

    /** Returns the number of requests since this process started. */
    public long getRequestCount() {
        return requestCount;
    }

    /** Sets a listener that receives the index of each applied entry, for the simulator's checkers. */
    public void setApplyListener(LongConsumer applyListener) {
        this.applyListener = applyListener;
    }

    /** Returns the memory that the applied fragments of an incomplete entry hold. */
    public int getFragmentBytes() {
        return state.getFragments().getRetainedBytes();
    }

    /** Returns whether too few of the partition's replicas have disk space for a put. */
    public boolean isDiskFull() {
        return state.getContext().getMergeSpace(state.getPartition()) != MergeSpace.AMPLE;
    }

    /** Like {@link io.twinsite.storage.ShardStorage#hasRoomFor}, but false while followers have priority for that room. */
    public boolean hasStorageRoomFor(long pendingBytes, long sizeBytes) {
        return state.getContext()
                .getFollowerPriority()
                .tryAdmitMessage(state.getContext().getStorage().hasRoomFor(pendingBytes, sizeBytes));
    }

    public boolean isLeader() {
        return leader != null;
    }

    /** Returns the source end of the cross-site stream, valid until this leadership ends. */
    public OutboundStream getOutboundStream() {
        return requireLeader().getOutboundStream();
    }

    /** Returns the target end of the cross-site stream, valid until this leadership ends. */
    public InboundStream getInboundStream() {
        return requireLeader().getInboundStream();
    }

    /** Valid until this leadership ends. */
    public RangeGuard getRangeGuard() {
        return requireLeader().getRangeGuard();
    }

    @Override
    public long getAppliedIndex() {
        return state.getStorage().getAppliedIndex();
    }

    @Override
    public void apply(long index, byte[] buffer, int length) {
        if (length > 0) {
            applyProposal(index, buffer, length);
            if (!state.getFragments().hasIncompleteEntry()) {
                hooks.onEntryApplied(index);
            }
        } else if (!state.getFragments().hasIncompleteEntry()) {
            state.getStorage().markApplied(index);
        }
        applyListener.accept(index);
    }

    // A leader's entries were admitted. A follower may find the last fragments of many entries in one frame.
    @Override
    public boolean canApplyEntry(boolean isReplay) {
        boolean isLarge = state.getFragments().hasIncompleteEntry();
        if (leader != null) {
            return true;
        }
        // The streams of other nodes' leaders do not know that this engine is behind.
        var storage = state.getContext().getStorage();
        if ((isLarge || !storage.hasRoomForReplication(/* pendingConflictBytes= */ 0)) && state.mustYieldToClients()) {
            return false;
        }
        return !(isReplay || isLarge) || !storage.isUnderPressure();
    }

    @Override
    public long findRestoreIndex(byte[] buffer, int length) {
        return leader == null && state.getFragments().hasIncompleteEntry()
                ? state.getFragments().findRestoreIndex(trimPayload(buffer, length))
                : 0;
    }

    @Override
    public void restorePayloads(List<byte[]> payloads) {
        state.getFragments().restoreFragments(payloads);
    }

    @Override
    public void onLeadershipAcquired(long term) {
        state.getClock().addProcessUptime(log.getRecoveredIndex());
        var leaderState = new LeaderState(state, log);
        try {
            leader = new PartitionLeader(leaderState, hooks);
        } finally {
            if (leader == null) {
                leaderState.close();
            }
        }
    }

    @Override
    public void onLeadershipLost() {
        var oldLeader = requireLeader();
        leader = null;
        oldLeader.close();
    }

    @Override
    public void onFollowerRecovered() {
        if (isServing()) {
            getLeaderHooks().onFollowerRecovered();
        }
    }

    @Override
    public SnapshotExport exportSnapshot() {
        return snapshots.exportSnapshot(hooks.listKeysLostAtSite());
    }

    @Override
    public SnapshotImport importSnapshot(long index) {
        return snapshots.importSnapshot();
    }

    @Override
    public boolean resumeImport(SnapshotImport.Listener listener) {
        return snapshots.resumeImport(listener);
    }

    @Override
    public void clearState(Runnable onDurable) {
        snapshots.clearState(onDurable);
    }

    private void applyProposal(long index, byte[] buffer, int length) {
        if (buffer[0] == EntryCodec.FORMAT) {
            state.getFragments().clear();
            if (leader != null) {
                leader.getState().commitEntry(index, length, /* isLogPayload= */ true);
            } else {
                applyFollowerEntry(index, buffer, length, /* isLogPayload= */ true);
            }
            return;
        }
        // A fragment, or an entry of an earlier release.
        byte[] payload = trimPayload(buffer, length);
        if (leader == null) {
            byte[] entry = state.getFragments().assembleEntry(index, payload);
            if (entry != null) {
                entry = ReleasedEntries.convertEntry(state.getPartition(), entry);
                applyFollowerEntry(index, entry, entry.length, /* isLogPayload= */ false);
            }
        } else if (state.getFragments().skipPayload(index, payload)) {
            leader.getState().commitEntry(index, EntryFragments.getEntryBytes(payload), /* isLogPayload= */ false);
        } else {
            leader.getState().onFragmentCommitted();
        }
    }

    private void applyFollowerEntry(long index, byte[] buffer, int length, boolean isLogPayload) {
        // A reading that arrives long after a restart is a worse bound than the recovered one that it replaces.
        state.getClock().addProcessUptime(log.getRecoveredIndex());
        state.applyEntry(index, buffer, length, isLogPayload);
    }

    private static byte[] trimPayload(byte[] buffer, int length) {
        return buffer.length == length ? buffer : Arrays.copyOf(buffer, length);
    }

    /** Returns whether this replica leads, and is neither damaged nor handing over. */
    public boolean isServing() {
        return leader != null && !log.isTransferringLeadership() && !log.isDamaged();
    }

    private PartitionLeader requireLeader() {
        if (leader == null) {
            throw new IllegalStateException("this replica is not the leader: partition=" + state.getPartition());
        }
        return leader;
    }
}
