package io.twinsite.model;

/**
 * The source's half of the stream handshake (rule 10).
 *
 * @param streamId the stream's identity; a stream that replaces another has a higher ID
 * @param verifiedStreamId the latest ID under which the source remembers sending
 * @param branchId identifies the leadership that sends this session's mutations
 * @param startSequence the highest checkpoint that a target may keep when it adopts {@code streamId}. The initial
 *     stream is never adopted, and has 0 or {@link #REVERSE_SEQUENCE_REQUEST} here
 * @param trimmedSequence the highest sequence that the source no longer holds
 */
public record StreamOffer(
        long streamId, long verifiedStreamId, long branchId, long startSequence, long trimmedSequence) {
    /** The ID of a stream that was never replaced. */
    public static final long INITIAL_STREAM_ID = 0;

    /** Asks for {@link StreamPosition#reverseSequence}. Releases before 0.2.0 neither send nor notice it. */
    public static final long REVERSE_SEQUENCE_REQUEST = 1;

    /** Returns the high half of a stream or branch ID, which rises with each replacement. */
    public static long getGeneration(long id) {
        return id >>> Integer.SIZE;
    }

    public static StreamOffer readFrom(ByteReader reader) {
        return new StreamOffer(
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readVarLong());
    }

    public boolean requestsReverseSequence() {
        return streamId == INITIAL_STREAM_ID && startSequence == REVERSE_SEQUENCE_REQUEST;
    }

    public void writeTo(ByteWriter writer) {
        writer.writeVarLong(streamId);
        writer.writeVarLong(verifiedStreamId);
        writer.writeVarLong(branchId);
        writer.writeVarLong(startSequence);
        writer.writeVarLong(trimmedSequence);
    }
}
