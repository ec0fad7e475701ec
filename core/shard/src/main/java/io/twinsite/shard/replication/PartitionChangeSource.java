package io.twinsite.shard.replication;

import io.twinsite.model.Mutation;
import io.twinsite.model.MutationViews;
import io.twinsite.model.PeerReachability;
import io.twinsite.model.StreamControls;
import io.twinsite.model.StreamOffer;
import io.twinsite.model.StreamPosition;
import io.twinsite.partition.Partition;
import io.twinsite.partition.replication.OutboundStream;
import io.twinsite.recovery.LeaderRecovery;
import io.twinsite.recovery.resync.OutboundHandshake;
import io.twinsite.recovery.resync.StreamIdentity;
import io.twinsite.replicator.api.ChangeSource;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A partition's outbound stream, for the duration of one leadership. */
public final class PartitionChangeSource implements ChangeSource {
    private final OutboundStream stream;
    private final OutboundHandshake handshake;
    private final StreamIdentity identity;

    public PartitionChangeSource(Partition partition) {
        this.stream = partition.getOutboundStream();
        this.handshake = LeaderRecovery.of(partition).getOutboundHandshake();
        this.identity = handshake.getIdentity();
    }

    @Override
    public long getStreamId() {
        return identity.getStreamId();
    }

    @Override
    public StreamOffer getOffer() {
        return identity.getOffer();
    }

    @Override
    public void verifyPosition(StreamPosition position, Consumer<Boolean> callback) {
        handshake.verifyPosition(position, callback);
    }

    @Override
    public long getReportedBranchId() {
        return handshake.getBranchRenewal().getReportedBranchId();
    }

    @Override
    public void confirmBranch(long branchId) {
        handshake.getBranchRenewal().confirmBranch(branchId);
    }

    @Override
    public StreamControls getControls() {
        return stream.getControls();
    }

    @Override
    public long getTrimmedSequence() {
        return stream.getTrimmedSequence();
    }

    @Override
    public long getLastSequence() {
        return stream.getLastSequence();
    }

    @Override
    public long getRetainedBytes() {
        return stream.getBacklogBytes();
    }

    @Override
    public void viewMutations(long fromSequence, int maxBytes, MutationViews page) {
        stream.viewMutations(fromSequence, maxBytes, page);
    }

    @Override
    public <T> @Nullable T tryRead(Supplier<T> read) {
        return stream.tryRead(read);
    }

    @Override
    public boolean isLoading() {
        return stream.isLoading();
    }

    @Override
    public void releaseMutations(long throughSequence) {
        stream.releaseMutations(throughSequence);
    }

    @Override
    public long getClockMillis() {
        return stream.getClockMillis();
    }

    @Override
    public List<Mutation> listSessionDictionaries() {
        return stream.listSessionDictionaries();
    }

    @Override
    public void setPeerReachability(PeerReachability reachability) {
        handshake.setPeerReachability(reachability);
    }
}
