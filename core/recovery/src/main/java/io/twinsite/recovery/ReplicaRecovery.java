package io.twinsite.recovery;

import io.twinsite.model.Key;
import io.twinsite.partition.LeaderHooks;
import io.twinsite.partition.Partition;
import io.twinsite.partition.ReplicaHooks;
import io.twinsite.partition.api.StreamProgress;
import io.twinsite.partition.replication.MergeState;
import io.twinsite.partition.state.AppliedState;
import io.twinsite.partition.state.HeaderField;
import io.twinsite.partition.state.LogPreview;
import io.twinsite.raft.ReplicatedLog;
import io.twinsite.raft.Salvage;
import io.twinsite.recovery.repair.ReplicaRecords;
import io.twinsite.recovery.resync.FirstHandshake;
import io.twinsite.recovery.resync.StreamIdentity;
import io.twinsite.recovery.salvage.SalvageStore;
import io.twinsite.recovery.salvage.WriteSalvage;
import java.util.Set;

/** The recovery of one replica. Only its shard's thread may use it. */
public final class ReplicaRecovery implements ReplicaHooks {
    private final AppliedState state;
    private final ReplicatedLog log;
    private final ReplicaRecords records;
    private final LogPreview logPreview;

    public ReplicaRecovery(AppliedState state, ReplicatedLog log) {
        this.state = state;
        this.log = log;
        this.records = new ReplicaRecords(state, log);
        this.logPreview = new LogPreview(state, log);
    }

    /** Requires that {@code partition} was opened with these hooks. */
    public static ReplicaRecovery of(Partition partition) {
        return (ReplicaRecovery) partition.getHooks();
    }

    @Override
    public LeaderHooks createLeaderHooks(LeaderHooks.Writers writers) {
        return new LeaderRecovery(writers, records);
    }

    @Override
    public void onEntryApplied(long index) {
        if (StreamIdentity.isProposerVerified(state.getHeader())) {
            log.confirmHistory(index);
        }
    }

    @Override
    public Set<Key> listKeysLostAtSite() {
        return records.listKeysLostAtSite();
    }

    public ReplicaRecords getRecords() {
        return records;
    }

    /** Returns whether the partition started empty, and refuses requests until it has the other site's documents. */
    public boolean isAwaitingPeer() {
        return MergeState.isAwaitingProof(state.getHeader(), log) || FirstHandshake.isAwaitingCopy(state.getHeader());
    }

    /** Advances {@link #getStreamProgress} through the unapplied entries, and returns whether more remain. */
    public boolean previewLog() {
        return logPreview.readEntries();
    }

    /** Returns what this replica knew of both streams at the last {@link #previewLog}. */
    public StreamProgress getStreamProgress() {
        return StreamIdentity.describeProgress(logPreview.getHeader());
    }

    /** See {@link HeaderField#RETURNED_TIMESTAMP}. */
    public long getReturnedTimestamp() {
        return state.getHeader().getValue(HeaderField.RETURNED_TIMESTAMP);
    }

    /** Starts to save the unshipped writes, the queued writes and the conflict records. */
    public Salvage startSalvage(SalvageStore store) {
        return new WriteSalvage(state, store);
    }
}
