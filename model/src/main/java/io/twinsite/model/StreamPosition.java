package io.twinsite.model;

import java.util.List;

/**
 * The target's half of the stream handshake (rule 10).
 *
 * @param streamId the stream that {@code checkpoint} belongs to
 * @param branchId the source leadership that sent the mutation at {@code checkpoint}, or {@link #NO_BRANCH}
 * @param checkpoint the highest sequence whose verdict or deferral is committed at the target
 * @param dictionaryIds the compression dictionaries that the target holds
 */
public record StreamPosition(long streamId, long branchId, long checkpoint, List<Long> dictionaryIds) {
    /** The branch of a target that has received nothing under its stream ID. */
    public static final long NO_BRANCH = 0;

    public StreamPosition(long streamId, long branchId, long checkpoint) {
        this(streamId, branchId, checkpoint, List.of());
    }

    public static StreamPosition readFrom(ByteReader reader) {
        return new StreamPosition(reader.readVarLong(), reader.readVarLong(), reader.readVarLong(), reader.readLongs());
    }

    public void writeTo(ByteWriter writer) {
        writer.writeVarLong(streamId);
        writer.writeVarLong(branchId);
        writer.writeVarLong(checkpoint);
        writer.writeLongs(dictionaryIds);
    }
}
