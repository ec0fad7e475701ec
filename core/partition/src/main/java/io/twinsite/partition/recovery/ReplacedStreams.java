package io.twinsite.partition.recovery;

import io.twinsite.partition.proposal.LeaderState;
import io.twinsite.partition.state.HeaderField;
import io.twinsite.partition.state.Table;
import java.nio.ByteBuffer;

/**
 * Stores the final checkpoint of each inbound stream that the other site has replaced.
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
        long checkpoint = state.getValue(HeaderField.CHECKPOINT);
        if (checkpoint > 0 && !merge.isIncomplete()) {
            state.putRecord(
                    Table.REPLACED_STREAMS,
                    encodeLong(state.getValue(HeaderField.INBOUND_STREAM_ID)),
                    encodeLong(checkpoint));
        }
    }

    /** Returns whether this side had received the replaced stream {@code streamId} up to {@code sequence}. */
    public boolean hasReceivedSequence(long streamId, long sequence) {
        byte[] value = state.getRecord(Table.REPLACED_STREAMS, encodeLong(streamId));
        return value != null && ByteBuffer.wrap(value).getLong() >= sequence;
    }

    /** Returns whether this side is known to have missed mutations of {@code streamId} up to {@code sequence}. */
    public boolean hasMissedSequence(long streamId, long sequence) {
        return !hasReceivedSequence(streamId, sequence) && hasReceivedSequence(streamId, 0);
    }

    private static byte[] encodeLong(long value) {
        return ByteBuffer.allocate(Long.BYTES).putLong(value).array();
    }
}
