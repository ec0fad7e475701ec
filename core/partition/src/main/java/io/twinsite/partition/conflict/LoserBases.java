package io.twinsite.partition.conflict;

import io.twinsite.model.ConflictRecord;
import io.twinsite.model.DocumentMetadata;
import io.twinsite.model.Key;
import io.twinsite.model.Version;
import io.twinsite.model.WinnerContent;
import io.twinsite.partition.proposal.LeaderState;
import io.twinsite.partition.state.Table;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Provides the contents on which the edits that lose to a lock holder are evaluated: the document as it was while
 * locked, and then each loser's result.
 */
public record LoserBases(LeaderState state, WinnerStore winners, Key key) {
    /** Reads the document, and returns an action that retains it once the holder's write has the given version. */
    public Consumer<Version> readLockedContent(DocumentMetadata current) {
        WinnerContent content = winners.readDocument(key, current);
        return holderVersion -> winners.putContent(WinnerRows.encodeLockedContentKey(key, holderVersion), content);
    }

    /** Returns the result of {@code previousLoser}, or the retained content if that is null or its record is purged. */
    public WinnerContent readBase(Version holderVersion, @Nullable Version previousLoser) {
        var stored = previousLoser == null
                ? null
                : StoredConflict.findRecord(state, ConflictKeys.encodeId(key, previousLoser));
        if (stored != null) {
            ConflictRecord conflict = stored.conflict();
            return conflict.loserDeleted() ? WinnerContent.DELETED : WinnerContent.of(conflict.loserContent());
        }
        return WinnerRows.decodeContent(
                state.getRecord(Table.CONFLICT_WINNERS, WinnerRows.encodeLockedContentKey(key, holderVersion)));
    }

    public void releaseLockedContent(Version holderVersion) {
        state.deleteRecord(Table.CONFLICT_WINNERS, WinnerRows.encodeLockedContentKey(key, holderVersion));
    }
}
