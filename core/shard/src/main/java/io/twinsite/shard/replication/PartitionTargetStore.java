package io.twinsite.shard.replication;

import io.twinsite.model.Metadata;
import io.twinsite.model.MetadataView;
import io.twinsite.model.Mutation;
import io.twinsite.model.MutationView;
import io.twinsite.model.Resolution;
import io.twinsite.model.StreamOffer;
import io.twinsite.model.StreamPosition;
import io.twinsite.partition.Partition;
import io.twinsite.partition.api.Condition;
import io.twinsite.partition.backlog.MissingBodies;
import io.twinsite.partition.replication.InboundStream;
import io.twinsite.recovery.LeaderRecovery;
import io.twinsite.recovery.resync.InboundHandshake;
import io.twinsite.replicator.api.MetadataResult;
import io.twinsite.replicator.api.TargetStore;
import io.twinsite.shard.space.InboundAdmission;
import io.twinsite.shard.space.InboundThrottle;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A partition's inbound stream, for the duration of one leadership. The lock sentinel does not pass this class. */
public final class PartitionTargetStore implements TargetStore {
    private static final MetadataResult LOCKED = new MetadataResult.Locked();
    private static final MetadataResult NOT_FOUND = new MetadataResult.NotFound();

    private final Partition partition;
    private final InboundStream stream;
    private final InboundHandshake handshake;
    private final MissingBodies missingBodies;
    private final InboundAdmission admission;
    private final InboundThrottle throttle;

    private final MetadataView foundMetadata = new MetadataView();
    private final MetadataResult found = new MetadataResult.Found(foundMetadata);

    public PartitionTargetStore(Partition partition, BooleanSupplier hasDiskSpace, InboundThrottle throttle) {
        this.throttle = throttle;
        this.partition = partition;
        this.admission = new InboundAdmission(hasDiskSpace);
        this.stream = partition.getInboundStream();
        this.handshake = LeaderRecovery.of(partition).getInboundHandshake();
        this.missingBodies = stream.getMissingBodies();
    }

    @Override
    public void openStream(StreamOffer offer, Consumer<StreamPosition> callback) {
        handshake.openStream(offer, callback);
    }

    @Override
    public void storeSourceBranch(long branchId) {
        stream.storeSourceBranch(branchId);
    }

    @Override
    public boolean admitHandshake(StreamOffer offer) {
        return !stream.isTransferringLeadership() && admission.admitHandshake(offer);
    }

    @Override
    public boolean isClosing() {
        // Mutations that waited for space would block their link, and with it the acknowledgements that trim the
        // backlog.
        return !admission.admitMutations() || stream.isTransferringLeadership();
    }

    // A site that recovers from this one refuses reads until its control entries and its scan have passed.
    @Override
    public boolean isClosingFor(List<MutationView> batch) {
        for (int index = 0; index < batch.size(); index++) {
            if (stream.mayNeedDiskSpace(batch.get(index))) {
                return isClosing();
            }
        }
        return stream.isTransferringLeadership();
    }

    @Override
    public boolean isClosingForFragment() {
        return stream.isComparingScanOnFullDisk() ? stream.isTransferringLeadership() : isClosing();
    }

    @Override
    public boolean hasRefusedForDiskSpace() {
        return admission.hasRefusedMutations();
    }

    @Override
    public boolean isNearOverload() {
        return stream.isStorageNearOverload();
    }

    @Override
    public boolean hasRoomFor(long pendingBytes, long sizeBytes) {
        return !throttle.mustDelayMessage(sizeBytes) && partition.hasStorageRoomFor(pendingBytes, sizeBytes);
    }

    @Override
    public boolean isOverloaded() {
        return stream.isStorageOverloaded() || (throttle.mustWait() && admission.hasDiskSpace());
    }

    @Override
    public void recordCost(long costBytes) {
        throttle.recordCost(costBytes);
    }

    @Override
    public int prefetchMetadata(List<MutationView> mutations, Runnable onLoaded) {
        return stream.prefetchMetadata(mutations, onLoaded);
    }

    @Override
    public MetadataResult readMetadata(MutationView write) {
        Metadata metadata = stream.readMetadata(write);
        if (metadata.cas() == Condition.LOCK_SENTINEL) {
            return LOCKED;
        }
        foundMetadata.copyFrom(metadata);
        return metadata.cas() == MetadataResult.ABSENT_CAS ? NOT_FOUND : found;
    }

    @Override
    public boolean compareAndSwap(MutationView mutation, long expectedCas, Resolution resolution) {
        return stream.compareAndSwap(mutation, expectedCas, resolution);
    }

    @Override
    public void deferMutation(Mutation mutation) {
        stream.deferMutation(mutation);
    }

    @Override
    public void applyEntry(Mutation entry) {
        stream.applyMutation(entry);
    }

    @Override
    public void suspendCommit(List<MutationView> resolved) {
        partition.getRangeGuard().suspendCommit(resolved);
    }

    @Override
    public void resumeCommit() {
        partition.getRangeGuard().resumeCommit();
    }

    @Override
    public long getPendingBytes() {
        return stream.getPendingBytes();
    }

    @Override
    public void runAfterCommit(Runnable action) {
        partition.runAfterCommit(action);
    }

    @Override
    public void runAfterDeferrableCommit(Runnable action) {
        stream.runAfterDeferrableCommit(action);
    }

    @Override
    public long getCommittedCheckpoint() {
        return stream.getCommittedCheckpoint();
    }

    @Override
    public long getReleasedSequence() {
        return missingBodies.getReleasedSequence();
    }

    @Override
    public boolean hasMissingBodies() {
        return missingBodies.hasCommittedRows();
    }

    @Override
    public @Nullable List<Long> listMissingBodies(long afterSequence, int maxCount) {
        return missingBodies.listSequences(afterSequence, maxCount);
    }

    @Override
    public void storeMissingBody(long sequence, @Nullable Mutation original) {
        missingBodies.storeBody(sequence, original);
    }
}
