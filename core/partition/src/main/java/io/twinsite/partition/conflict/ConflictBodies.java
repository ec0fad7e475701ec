package io.twinsite.partition.conflict;

import io.twinsite.model.ConflictRecord;
import io.twinsite.model.Content;
import io.twinsite.model.WinnerContent;
import io.twinsite.partition.state.Table;
import java.util.function.UnaryOperator;

/** Gives other packages access to the bodies in the conflict log's rows. */
public final class ConflictBodies {
    private ConflictBodies() {}

    public static boolean hasContent(Table table, byte[] rowKey) {
        return table == Table.CONFLICTS || (table == Table.CONFLICT_WINNERS && !WinnerRows.isCountKey(rowKey));
    }

    /** Returns the row {@code value} with the content that {@code editor} returns. Requires {@link #hasContent}. */
    public static byte[] editContent(Table table, byte[] value, UnaryOperator<Content> editor) {
        if (table == Table.CONFLICT_WINNERS) {
            WinnerContent winner = WinnerRows.decodeContent(value);
            return WinnerRows.encodeContent(new WinnerContent(winner.state(), editor.apply(winner.content())));
        }
        var stored = StoredConflict.decode(value);
        ConflictRecord conflict = stored.conflict();
        return new StoredConflict(
                        conflict.withLoserContent(conflict.bodyState(), editor.apply(conflict.loserContent())),
                        stored.references())
                .encode();
    }
}
