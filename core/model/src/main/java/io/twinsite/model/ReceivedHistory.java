package io.twinsite.model;

/**
 * The last position at which a target has received anything. It differs from the {@link StreamPosition} after the target
 * has skipped a gap or adopted a new stream, until that stream delivers.
 *
 * @param containsSource whether the target can show that the source's history is a prefix of the received one
 */
public record ReceivedHistory(long streamId, long branchId, long checkpoint, boolean containsSource) {
    static ReceivedHistory readFrom(ByteReader reader) {
        return new ReceivedHistory(
                reader.readVarLong(), reader.readVarLong(), reader.readVarLong(), reader.readBoolean());
    }

    void writeTo(ByteWriter writer) {
        writer.writeVarLong(streamId);
        writer.writeVarLong(branchId);
        writer.writeVarLong(checkpoint);
        writer.writeBoolean(containsSource);
    }
}
