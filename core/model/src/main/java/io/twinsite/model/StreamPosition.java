package io.twinsite.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The target's half of the stream handshake (rule 10).
 *
 * @param streamId the stream that {@code checkpoint} belongs to
 * @param branchId the source leadership that sent the mutation at {@code checkpoint}, or {@link #NO_BRANCH}
 * @param checkpoint the highest sequence whose verdict or deferral is committed at the target
 * @param dictionaryIds the compression dictionaries that the target holds
 * @param reverseSequence the last sequence of the target's own stream, or {@link #NOT_REPORTED}
 * @param history set only for an offer with a {@linkplain StreamOffer#isTrackedBranch tracked branch}, because release
 *     0.3.0 cannot read it
 */
public record StreamPosition(
        long streamId,
        long branchId,
        long checkpoint,
        List<Long> dictionaryIds,
        long reverseSequence,
        @Nullable ReceivedHistory history) {
    /** The branch of a target that has received nothing under its stream ID. */
    public static final long NO_BRANCH = 0;

    public static final long NOT_REPORTED = -1;

    /** Precedes an encoded history, at the position of the branch ID. No branch has this ID. */
    private static final long HISTORY_MARKER = 1;

    public StreamPosition(long streamId, long branchId, long checkpoint) {
        this(streamId, branchId, checkpoint, List.of(), NOT_REPORTED, null);
    }

    public static StreamPosition readFrom(ByteReader reader, boolean hasReverseSequence) {
        long streamId = reader.readVarLong();
        long branchOrMarker = reader.readVarLong();
        ReceivedHistory history = branchOrMarker == HISTORY_MARKER ? ReceivedHistory.readFrom(reader) : null;
        return new StreamPosition(
                streamId,
                history == null ? branchOrMarker : reader.readVarLong(),
                reader.readVarLong(),
                reader.readLongs(),
                hasReverseSequence ? reader.readVarLong() : NOT_REPORTED,
                history);
    }

    public boolean hasReverseSequence() {
        return reverseSequence != NOT_REPORTED;
    }

    public void writeTo(ByteWriter writer) {
        writer.writeVarLong(streamId);
        if (history != null) {
            writer.writeVarLong(HISTORY_MARKER);
            history.writeTo(writer);
        }
        writer.writeVarLong(branchId);
        writer.writeVarLong(checkpoint);
        writer.writeLongs(dictionaryIds);
        if (hasReverseSequence()) {
            writer.writeVarLong(reverseSequence);
        }
    }
}
