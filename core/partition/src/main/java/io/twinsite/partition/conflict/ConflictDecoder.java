package io.twinsite.partition.conflict;

import io.twinsite.model.ConflictRecord;
import io.twinsite.model.WinnerContent;
import io.twinsite.partition.state.AppliedState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;

/** Joins stored conflict records with their winners' contents, and decompresses both bodies. */
record ConflictDecoder(AppliedState state) {
    static final int MAX_READ_BYTES = 1 << 20;

    static final int MAX_DECODED_BYTES = 4 << 20;

    /** Decodes a prefix of {@code records}: at least one, and fewer than all only if they are large. */
    List<ConflictRecord> decodeRecords(List<StoredConflict> records) {
        var winnerRows = new BatchedLookup(
                state,
                records.stream()
                        .map(StoredConflict::references)
                        .filter(ConflictReferences::hasWinnerId)
                        .map(references -> new ConflictReferences(0, references.winnerId(), references.isAppended()))
                        .distinct()
                        .map(ConflictReferences::getWinnerAddress));
        var winnersById = new HashMap<Long, WinnerContent>();
        var conflicts = new ArrayList<ConflictRecord>();
        long decodedBytes = 0;
        for (StoredConflict stored : records) {
            var conflict = stored.conflict();
            WinnerContent winner = stored.references().hasWinnerId()
                    ? winnersById.get(stored.references().winnerId())
                    : decodeWinner(conflict.winnerContent());
            if (winner == null) {
                RowAddress address = stored.references().getWinnerAddress();
                if (!conflicts.isEmpty() && winnerRows.isExhausted(address)) {
                    break;
                }
                winner = decodeWinner(WinnerRows.decodeContent(winnerRows.getValue(address)));
                winnersById.put(stored.references().winnerId(), winner);
            }
            conflicts.add(conflict.withContents(
                    conflict.bodyState(), state.getBodyDecoder().decodeContent(conflict.loserContent()), winner));
            decodedBytes += conflicts.getLast().getContentBytes();
            if (decodedBytes >= MAX_DECODED_BYTES) {
                break;
            }
        }
        return conflicts;
    }

    WinnerContent decodeWinner(WinnerContent winner) {
        return new WinnerContent(winner.state(), state.getBodyDecoder().decodeContent(winner.content()));
    }
}
