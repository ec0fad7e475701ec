package io.twinsite.partition.conflict;

import io.twinsite.model.ConflictRecord;
import io.twinsite.model.WinnerContent;
import io.twinsite.partition.state.AppliedState;
import io.twinsite.partition.state.Table;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Joins stored conflict records with their winners' contents, and decompresses both bodies. */
record ConflictDecoder(AppliedState state) {
    static final int MAX_READ_BYTES = 1 << 20;

    static final int MAX_DECODED_BYTES = 4 << 20;

    /** Decodes a prefix of {@code records}: at least one, and fewer than all only if they are large. */
    List<ConflictRecord> decodeRecords(List<StoredConflict> records) {
        List<byte[]> winnerKeys = records.stream()
                .map(StoredConflict::references)
                .filter(ConflictReferences::hasWinnerId)
                .map(ConflictReferences::winnerId)
                .distinct()
                .map(WinnerRows::encodeContentKey)
                .toList();
        var table = state.getTable(Table.CONFLICT_WINNERS);
        var winnerRows = new BatchedLookup(table, table.getRecords(winnerKeys, MAX_READ_BYTES));
        var winnersById = new HashMap<Long, WinnerContent>();
        var conflicts = new ArrayList<ConflictRecord>();
        long decodedBytes = 0;
        for (StoredConflict stored : records) {
            var conflict = stored.conflict();
            WinnerContent winner = stored.references().hasWinnerId()
                    ? winnersById.get(stored.references().winnerId())
                    : conflict.winnerContent();
            if (winner == null) {
                if (!conflicts.isEmpty() && winnerRows.isExhausted()) {
                    break;
                }
                winner = decodeWinner(winnerRows.getValue(
                        WinnerRows.encodeContentKey(stored.references().winnerId())));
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

    WinnerContent decodeWinner(byte @Nullable [] value) {
        var winner = WinnerRows.decodeContent(value);
        return new WinnerContent(winner.state(), state.getBodyDecoder().decodeContent(winner.content()));
    }
}
