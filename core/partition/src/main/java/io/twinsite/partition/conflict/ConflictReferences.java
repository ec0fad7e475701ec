package io.twinsite.partition.conflict;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import io.twinsite.partition.state.Table;

/**
 * The rows of a conflict record. They are encoded after the record and in both indexes, so that a purge need not read the
 * record.
 *
 * @param winnerId the sequence of the first record that stored the winner's content, or {@link #NO_WINNER_ID} if the
 *     record holds that content itself
 * @param isAppended false for a record of a release before 0.4.0, which is stored under its ID
 */
record ConflictReferences(long sequence, long winnerId, boolean isAppended) {
    static final long NO_WINNER_ID = 0;

    /** The references of a record from before cluster version 2, which are encoded as zero bytes. */
    static final ConflictReferences NONE = new ConflictReferences(0, NO_WINNER_ID, false);

    static ConflictReferences readFrom(ByteReader reader) {
        return reader.hasRemaining()
                ? new ConflictReferences(
                        reader.readVarLong(), reader.readVarLong(), reader.hasRemaining() && reader.readBoolean())
                : NONE;
    }

    void writeTo(ByteWriter writer) {
        if (hasSequence()) {
            writer.writeVarLong(sequence);
            writer.writeVarLong(winnerId);
        }
        if (isAppended) {
            writer.writeBoolean(true);
        }
    }

    RowAddress getRecordAddress(byte[] id) {
        return isAppended
                ? new RowAddress(Table.CONFLICT_RECORDS, ConflictKeys.encodeSequenceKey(sequence))
                : new RowAddress(Table.CONFLICTS, id);
    }

    /** Requires {@link #hasWinnerId}. */
    RowAddress getWinnerAddress() {
        return new RowAddress(
                isAppended ? Table.CONFLICT_COPIES : Table.CONFLICT_WINNERS, WinnerRows.encodeContentKey(winnerId));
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
