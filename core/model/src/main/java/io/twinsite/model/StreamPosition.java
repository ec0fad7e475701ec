package io.twinsite.model;

import java.util.List;

/**
 * The target's half of the stream handshake (rule 10).
 *
 * @param streamId the stream that {@code checkpoint} belongs to
 * @param branchId the source leadership that sent the mutation at {@code checkpoint}, or {@link #NO_BRANCH}
 * @param checkpoint the highest sequence whose verdict or deferral is committed at the target
 * @param dictionaryIds the compression dictionaries that the target holds
 * @param reverseSequence the last sequence of the target's own stream, or {@link #NOT_REPORTED}
 */
public record StreamPosition(
        long streamId, long branchId, long checkpoint, List<Long> dictionaryIds, long reverseSequence) {
    /** The branch of a target that has received nothing under its stream ID. */
    public static final long NO_BRANCH = 0;

    public static final long NOT_REPORTED = -1;

    public StreamPosition(long streamId, long branchId, long checkpoint) {
        this(streamId, branchId, checkpoint, List.of(), NOT_REPORTED);
    }

    public static StreamPosition readFrom(ByteReader reader, boolean hasReverseSequence) {
        return new StreamPosition(
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readLongs(),
                hasReverseSequence ? reader.readVarLong() : NOT_REPORTED);
    }

    public boolean hasReverseSequence() {
        return reverseSequence != NOT_REPORTED;
    }

    public void writeTo(ByteWriter writer) {
        writer.writeVarLong(streamId);
        writer.writeVarLong(branchId);
        writer.writeVarLong(checkpoint);
        writer.writeLongs(dictionaryIds);
        if (hasReverseSequence()) {
            writer.writeVarLong(reverseSequence);
        }
    }
}
