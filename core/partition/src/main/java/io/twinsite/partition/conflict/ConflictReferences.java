package io.twinsite.partition.conflict;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;

/**
 * The other rows of a conflict record. They are encoded after the record and in its time index row, so that a purge
 * need not read the record.
 *
 * @param winnerId the sequence of the first record that stored the winner's content, or {@link #NO_WINNER_ID}
 */
record ConflictReferences(long sequence, long winnerId) {
    static final long NO_WINNER_ID = 0;

    /** The references of a record from before cluster version 2, which are encoded as zero bytes. */
    static final ConflictReferences NONE = new ConflictReferences(0, NO_WINNER_ID);

    static ConflictReferences readFrom(ByteReader reader) {
        return reader.hasRemaining() ? new ConflictReferences(reader.readVarLong(), reader.readVarLong()) : NONE;
    }

    void writeTo(ByteWriter writer) {
        if (hasSequence()) {
            writer.writeVarLong(sequence);
            writer.writeVarLong(winnerId);
        }
    }

    byte[] encode() {
        var writer = new ByteWriter();
        writeTo(writer);
        return writer.toByteArray();
    }

    boolean hasSequence() {
        return sequence != 0;
    }

    boolean hasWinnerId() {
        return winnerId != NO_WINNER_ID;
    }
}
