package io.twinsite.recovery.resync;

import io.twinsite.model.StreamOffer;
import io.twinsite.model.StreamPosition;
import io.twinsite.partition.proposal.LeaderState;
import io.twinsite.partition.replication.MergeState;
import io.twinsite.partition.state.HeaderField;
import io.twinsite.partition.state.Table;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Stores the final checkpoint and its branch for each inbound stream that the other site has replaced.
 *
 * <p>Adopting the stream of an older copy lowers the checkpoint. If the other site then returns to a newer copy, its
 * log is trimmed beyond that checkpoint although this side has lost nothing.
 */
public final class ReplacedStreams {
    private final LeaderState state;
    private final MergeState merge;

    public ReplacedStreams(LeaderState state) {
        this.state = state;
        this.merge = new MergeState(state);
    }

    /** Stores the present inbound stream's checkpoint, unless it may have skipped mutations that this side lost. */
    public void recordFinalCheckpoint() {
        StreamPosition position = findPresentPosition();
        if (position != null) {
            state.putRecord(
                    Table.REPLACED_STREAMS,
                    encodeLong(position.streamId()),
                    ByteBuffer.allocate(2 * Long.BYTES)
                            .putLong(position.checkpoint())
                            .putLong(position.branchId())
                            .array());
        }
    }

    /** Returns whether this side had received, under a replaced ID, the mutations that {@code source} has trimmed. */
    public boolean hasReceivedTrimmedMutations(StreamOffer source) {
        StreamPosition position = findFinalPosition(source);
        return position != null
                && BranchTree.ofInboundStream(state)
                                .findSharedSequence(
                                        position.branchId(), source.getLoggedBranchId(), position.checkpoint())
                        >= source.trimmedSequence();
    }

    /** Returns whether the verified stream of {@code source} is known to have ended here before its trimmed sequence. */
    public boolean hasMissedTrimmedMutations(StreamOffer source) {
        StreamPosition position = findFinalPosition(source);
        return position != null && position.checkpoint() < source.trimmedSequence();
    }

    /** Returns the end of the verified stream of {@code source}. The present stream has no row until it is replaced. */
    private @Nullable StreamPosition findFinalPosition(StreamOffer source) {
        long presentStreamId = state.getValue(HeaderField.INBOUND_STREAM_ID);
        return source.verifiedStreamId() == presentStreamId && source.streamId() > presentStreamId
                ? findPresentPosition()
                : findStoredPosition(source.verifiedStreamId());
    }

    private @Nullable StreamPosition findPresentPosition() {
        long checkpoint = state.getValue(HeaderField.CHECKPOINT);
        return checkpoint > 0 && !merge.isIncomplete()
                ? new StreamPosition(
                        state.getValue(HeaderField.INBOUND_STREAM_ID),
                        state.getValue(HeaderField.INBOUND_BRANCH_ID),
                        checkpoint)
                : null;
    }

    // The rows of release 0.3.0 have no branch.
    private @Nullable StreamPosition findStoredPosition(long streamId) {
        byte[] value = state.getRecord(Table.REPLACED_STREAMS, encodeLong(streamId));
        if (value == null) {
            return null;
        }
        var buffer = ByteBuffer.wrap(value);
        long checkpoint = buffer.getLong();
        return new StreamPosition(
                streamId, buffer.hasRemaining() ? buffer.getLong() : StreamPosition.NO_BRANCH, checkpoint);
    }

    private static byte[] encodeLong(long value) {
        return ByteBuffer.allocate(Long.BYTES).putLong(value).array();
    }
}
