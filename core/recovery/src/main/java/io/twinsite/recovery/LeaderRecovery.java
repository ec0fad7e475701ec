package io.twinsite.recovery;

import io.twinsite.model.Key;
import io.twinsite.model.Version;
import io.twinsite.partition.LeaderHooks;
import io.twinsite.partition.Partition;
import io.twinsite.partition.api.ErrorCode;
import io.twinsite.partition.api.PartitionMode;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.api.SalvagedItem;
import io.twinsite.partition.api.WriteEvidence;
import io.twinsite.partition.dictionary.PartitionDictionaries;
import io.twinsite.partition.lock.DamageCheck;
import io.twinsite.partition.lock.LockManager;
import io.twinsite.partition.proposal.LeaderState;
import io.twinsite.partition.proposal.Replies;
import io.twinsite.partition.replication.BacklogReader;
import io.twinsite.partition.replication.InboundStream;
import io.twinsite.partition.replication.MergeRules;
import io.twinsite.partition.replication.MergeState;
import io.twinsite.partition.replication.MutationResolver;
import io.twinsite.partition.replication.OutboundStream;
import io.twinsite.recovery.repair.DamageGuard;
import io.twinsite.recovery.repair.ReplicaRecords;
import io.twinsite.recovery.resync.BranchRenewal;
import io.twinsite.recovery.resync.ClockHistory;
import io.twinsite.recovery.resync.FirstHandshake;
import io.twinsite.recovery.resync.InboundHandshake;
import io.twinsite.recovery.resync.MergeCoordinator;
import io.twinsite.recovery.resync.MergeResolver;
import io.twinsite.recovery.resync.OutboundHandshake;
import io.twinsite.recovery.resync.StaleReadGuard;
import io.twinsite.recovery.resync.StreamIdentity;
import io.twinsite.recovery.resync.UnloggedDocuments;
import io.twinsite.recovery.salvage.LineageRecorder;
import io.twinsite.recovery.salvage.SalvageReinserter;
import io.twinsite.recovery.salvage.SalvagedWriteResolver;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** Assembles the recovery of one leadership, and decides its {@link PartitionMode}. */
public final class LeaderRecovery implements LeaderHooks {
    private static final Response.Failure REBUILDING = new Response.Failure(
            ErrorCode.OVERLOADED, "the partition is being rebuilt from the other site; retry later");

    private final Writers writers;
    private final LeaderState state;
    private final MergeState merge;
    private final LineageRecorder lineage;
    private final ClockHistory clockHistory;
    private final StreamIdentity identity;
    private final BranchRenewal branchRenewal;
    private final StaleReadGuard staleReadGuard;
    private final DamageGuard damageGuard;
    private final UnloggedDocuments unloggedDocuments;
    private @Nullable StartedParts startedParts;

    private record StartedParts(
            MergeCoordinator mergeCoordinator,
            InboundHandshake inboundHandshake,
            OutboundHandshake outboundHandshake,
            SalvageReinserter reinserter) {}

    LeaderRecovery(Writers writers, ReplicaRecords records) {
        this.writers = writers;
        state = writers.state();
        merge = new MergeState(state);
        lineage = new LineageRecorder(state);
        clockHistory = new ClockHistory(state);
        identity = new StreamIdentity(state);
        branchRenewal = new BranchRenewal(state, identity);
        staleReadGuard = new StaleReadGuard(state, merge, writers.submitter());
        damageGuard = new DamageGuard(state, writers.documents(), merge, writers.clock(), records, writers.submitter());
        unloggedDocuments = new UnloggedDocuments(state);
    }

    /** Requires that {@code partition} leads. The result is valid until that leadership ends. */
    public static LeaderRecovery of(Partition partition) {
        return (LeaderRecovery) partition.getLeaderHooks();
    }

    /** Deletes a document of which no intact copy is reachable, and answers with {@link Response.Written}. */
    public static void acceptLoss(Partition partition, Key key, Consumer<Response> callback) {
        if (partition.isServing()) {
            of(partition).damageGuard.acceptLoss(key, callback);
        } else {
            callback.accept(Replies.NOT_LEADER);
        }
    }

    /** Returns whether {@code partition} leads, and {@link SalvageReinserter#isReady}. */
    public static boolean canReinsertItems(Partition partition) {
        return partition.isServing()
                && of(partition).getStartedParts().reinserter().isReady();
    }

    /** See {@link SalvageReinserter#reinsertItems}. */
    public static void reinsertItems(Partition partition, List<SalvagedItem> items, IntConsumer callback) {
        if (partition.isServing() && !of(partition).state.isProposalSuspended()) {
            of(partition).getStartedParts().reinserter().reinsertItems(items, callback);
        } else {
            callback.accept(0);
        }
    }

    /** Returns what the leader {@code partition} knows of its site's write {@code version}. */
    public static WriteEvidence findWriteEvidence(Partition partition, Key key, Version version) {
        var queries = partition.getQueries();
        return new WriteEvidence(
                queries.findLocalVerdict(key, version),
                queries.isVersionRetained(key, version),
                of(partition).identity.isTargetVerified(),
                partition.getOutboundStream().getLastSequence());
    }

    public InboundHandshake getInboundHandshake() {
        return getStartedParts().inboundHandshake();
    }

    public OutboundHandshake getOutboundHandshake() {
        return getStartedParts().outboundHandshake();
    }

    @Override
    public void start(
            LockManager locks, PartitionDictionaries dictionaries, InboundStream inbound, OutboundStream outbound) {
        var coordinator = new MergeCoordinator(
                state, merge, identity, writers.documents(), locks, unloggedDocuments, lineage::startInboundBranch);
        var firstHandshake = new FirstHandshake(state);
        var resolver = new SalvagedWriteResolver(state, writers.documents(), writers.clock(), writers.conflicts());
        startedParts = new StartedParts(
                coordinator,
                new InboundHandshake(state, inbound, coordinator, staleReadGuard, dictionaries, firstHandshake),
                new OutboundHandshake(
                        state, outbound, identity, branchRenewal, coordinator, staleReadGuard, firstHandshake),
                new SalvageReinserter(
                        state, writers.replies(), identity, lineage, locks, writers.conflicts(), resolver));
    }

    @Override
    public PartitionMode getMode() {
        if (merge.isRebuilding()) {
            return PartitionMode.REBUILDING;
        }
        return FirstHandshake.isAwaited(state) ? PartitionMode.AWAITING_PROOF : staleReadGuard.getMode();
    }

    @Override
    public boolean interceptRequest(Request request, Consumer<Response> callback) {
        return switch (getMode()) {
            case NORMAL -> false;
            case AWAITING_HANDSHAKE, STALE -> staleReadGuard.interceptRequest(request, callback);
            case AWAITING_PROOF, REBUILDING -> {
                callback.accept(merge.isRebuilding() ? REBUILDING : FirstHandshake.REFUSAL);
                yield true;
            }
        };
    }

    @Override
    public DamageCheck getDamageCheck() {
        return damageGuard;
    }

    @Override
    public BacklogReader getBacklogReader() {
        return unloggedDocuments;
    }

    @Override
    public MergeRules createMergeRules(MutationResolver resolver) {
        return new MergeResolver(
                state,
                writers.documents(),
                writers.conflicts(),
                resolver,
                entry -> getStartedParts().mergeCoordinator().handleControl(entry));
    }

    @Override
    public void onImport() {
        branchRenewal.recordImport();
    }

    @Override
    public void onClockReturned(long timestamp) {
        clockHistory.recordReturn(timestamp);
        lineage.startBranch(timestamp);
    }

    @Override
    public void onMigratedWrite() {
        clockHistory.recordMigratedWrite();
    }

    @Override
    public void onFollowerRecovered() {
        identity.logVerification();
    }

    @Override
    public void close() {
        staleReadGuard.close();
        damageGuard.close();
    }

    private StartedParts getStartedParts() {
        return Objects.requireNonNull(startedParts, "the leadership has not started");
    }
}
