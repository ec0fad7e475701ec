package io.twinsite.model;

import org.jspecify.annotations.Nullable;

/**
 * The source's half of the stream handshake (rule 10).
 *
 * @param streamId the stream's identity; a stream that replaces another has a higher ID
 * @param verifiedStreamId the latest ID under which the source remembers sending
 * @param branchId identifies the leadership that sends this session's mutations
 * @param startSequence the highest checkpoint that a target may keep when it adopts {@code streamId}. The initial
 *     stream is never adopted, and has 0 or {@link #REVERSE_SEQUENCE_REQUEST} here
 * @param trimmedSequence the highest sequence that the source no longer holds
 * @param predecessor set until the source has logged {@code branchId}
 */
public record StreamOffer(
        long streamId,
        long verifiedStreamId,
        long branchId,
        long startSequence,
        long trimmedSequence,
        @Nullable Predecessor predecessor) {
    /** The ID of a stream that was never replaced. */
    public static final long INITIAL_STREAM_ID = 0;

    /** Asks for {@link StreamPosition#reverseSequence}. */
    public static final long REVERSE_SEQUENCE_REQUEST = 1;

    /**
     * Branch IDs since release 0.4.0 exceed this value, which earlier ones do not reach in 34 years of renewals. So a
     * branch's ID tells whether its predecessor was stored, and a copy from before the upgrade is behind any later branch.
     */
    public static final long TRACKED_BRANCH_BASE = 1L << 62;

    /** The branch that the source logged last, and the last sequence of that branch in the source's history. */
    public record Predecessor(long branchId, long lastSequence) {}

    public StreamOffer(long streamId, long verifiedStreamId, long branchId, long startSequence, long trimmedSequence) {
        this(streamId, verifiedStreamId, branchId, startSequence, trimmedSequence, null);
    }

    /** Returns the high half of a stream or branch ID, which rises with each replacement. */
    public static long getGeneration(long id) {
        return id >>> Integer.SIZE;
    }

    public static boolean isTrackedBranch(long branchId) {
        return branchId > TRACKED_BRANCH_BASE;
    }

    public static StreamOffer readFrom(ByteReader reader, boolean hasPredecessor) {
        return new StreamOffer(
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readVarLong(),
                hasPredecessor ? new Predecessor(reader.readVarLong(), reader.readVarLong()) : null);
    }

    /** Returns the latest branch that the source has logged. */
    public long getLoggedBranchId() {
        return predecessor == null ? branchId : predecessor.branchId();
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
        if (predecessor != null) {
            writer.writeVarLong(predecessor.branchId());
            writer.writeVarLong(predecessor.lastSequence());
        }
    }
}
