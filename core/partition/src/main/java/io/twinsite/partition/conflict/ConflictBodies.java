package io.twinsite.partition.conflict;

import io.twinsite.model.ConflictRecord;
import io.twinsite.model.Content;
import io.twinsite.model.WinnerContent;
import io.twinsite.partition.state.AppliedState;
import io.twinsite.partition.state.Table;
import java.util.List;
import java.util.function.UnaryOperator;

/** Gives other packages access to the bodies in the conflict log's rows. */
public final class ConflictBodies {
    private ConflictBodies() {}

    public static boolean hasContent(Table table, byte[] rowKey) {
        return table == Table.CONFLICT_RECORDS
                || table == Table.CONFLICTS
                || table == Table.CONFLICT_COPIES
                || (table == Table.CONFLICT_WINNERS && !WinnerRows.isCountKey(rowKey));
    }

    /** Returns the row {@code value} with the contents that {@code editor} returns. Requires {@link #hasContent}. */
    public static byte[] editContent(Table table, byte[] value, UnaryOperator<Content> editor) {
        if (table == Table.CONFLICT_WINNERS || table == Table.CONFLICT_COPIES) {
            return WinnerRows.encodeContent(editWinner(WinnerRows.decodeContent(value), editor));
        }
        if (IndexRow.isPointer(value)) {
            return value;
        }
        var stored = StoredConflict.decode(value);
        ConflictRecord conflict = stored.conflict();
        WinnerContent winner = conflict.winnerContent();
        return new StoredConflict(
                        conflict.withContents(
                                conflict.bodyState(),
                                editor.apply(conflict.loserContent()),
                                winner.content().encoding() == Content.RAW ? winner : editWinner(winner, editor)),
                        stored.references())
                .encode();
    }

    /** Reads the committed records with {@code ids}, with one load per table, so that a lookup finds them in memory. */
    public static void loadRecords(AppliedState state, List<byte[]> ids) {
        List<byte[]> sequenceKeys = state.getTable(Table.CONFLICTS).getRecords(ids, Integer.MAX_VALUE).stream()
                .filter(row -> IndexRow.isPointer(row.value()))
                .map(row -> IndexRow.decodeIdRow(row.key(), row.value())
                        .getRecordAddress()
                        .key())
                .toList();
        var _ = state.getTable(Table.CONFLICT_RECORDS).getRecords(sequenceKeys, Integer.MAX_VALUE);
    }

    private static WinnerContent editWinner(WinnerContent winner, UnaryOperator<Content> editor) {
        return new WinnerContent(winner.state(), editor.apply(winner.content()));
    }
}
