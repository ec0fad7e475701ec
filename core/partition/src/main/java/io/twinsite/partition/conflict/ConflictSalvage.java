package io.twinsite.partition.conflict;

import io.twinsite.model.ConflictRecord;
import io.twinsite.model.WinnerContent;
import io.twinsite.partition.api.Lineage;
import io.twinsite.partition.api.SalvagedItem;
import io.twinsite.partition.state.AppliedState;
import io.twinsite.partition.state.HeaderField;
import io.twinsite.partition.state.PartitionHeader;
import io.twinsite.storage.CorruptionException;
import io.twinsite.storage.TableRecord;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Turns the rows of a discarded replica's conflict log into salvaged items. */
public final class ConflictSalvage {
    private ConflictSalvage() {}

    /**
     * Decodes a non-empty prefix of {@code rows}; a row that only points to its record gives no item. {@code unappliedWinners} finds winner rows that are only in the log, and
     * {@code lineages} the lineage for a record's sequence.
     */
    public static List<Optional<SalvagedItem>> decodeRows(
            AppliedState state,
            List<TableRecord> rows,
            Function<byte[], byte @Nullable []> unappliedWinners,
            LongFunction<Lineage> lineages) {
        var records = rows.stream()
                .filter(row -> !IndexRow.isPointer(row.value()))
                .map(row -> StoredConflict.decode(row.value()))
                .toList();
        Iterator<SalvagedItem> items = decodeReadableRecords(state, records, unappliedWinners, lineages)
                .iterator();
        var results = new ArrayList<Optional<SalvagedItem>>();
        for (TableRecord row : rows) {
            boolean isPointer = IndexRow.isPointer(row.value());
            if (!isPointer && !items.hasNext()) {
                break;
            }
            results.add(isPointer ? Optional.empty() : Optional.of(items.next()));
        }
        return results;
    }

    /** Returns false if {@link Table#CONFLICTS} is only an index, because it has no record of an earlier release. */
    public static boolean mayIdIndexHoldRecords(PartitionHeader header) {
        return header.getValue(HeaderField.FIRST_APPENDED_CONFLICT) != 1;
    }

    private static List<SalvagedItem> decodeReadableRecords(
            AppliedState state,
            List<StoredConflict> records,
            Function<byte[], byte @Nullable []> unappliedWinners,
            LongFunction<Lineage> lineages) {
        try {
            return decodeRecords(state, records, unappliedWinners, lineages);
        } catch (CorruptionException damage) {
            if (records.size() > 1) {
                throw damage;
            }
            // The damage may be confined to the winner's row.
            var conflict = records.getFirst().conflict();
            var recordWithoutWinner = new StoredConflict(
                    conflict.withContents(conflict.bodyState(), conflict.loserContent(), WinnerContent.UNAVAILABLE),
                    new ConflictReferences(
                            records.getFirst().references().sequence(),
                            ConflictReferences.NO_WINNER_ID,
                            /* isAppended= */ true));
            return decodeRecords(state, List.of(recordWithoutWinner), _ -> null, lineages);
        }
    }

    private static List<SalvagedItem> decodeRecords(
            AppliedState state,
            List<StoredConflict> records,
            Function<byte[], byte @Nullable []> unappliedWinners,
            LongFunction<Lineage> lineages) {
        var decoder = new ConflictDecoder(state);
        var items = new ArrayList<SalvagedItem>();
        var recordsWithoutRepeatedWinners = IntStream.range(0, records.size())
                .mapToObj(index -> sharesPreviousWinner(records, index)
                        ? new StoredConflict(records.get(index).conflict(), ConflictReferences.NONE)
                        : records.get(index))
                .toList();
        WinnerContent winner = WinnerContent.NOT_RECORDED;
        long winnerBytes = 0;
        for (ConflictRecord conflict : decoder.decodeRecords(recordsWithoutRepeatedWinners)) {
            if (!sharesPreviousWinner(records, items.size())) {
                if (winnerBytes >= ConflictDecoder.MAX_DECODED_BYTES) {
                    break;
                }
                long winnerId = records.get(items.size()).references().winnerId();
                byte[] winnerRow = unappliedWinners.apply(WinnerRows.encodeContentKey(winnerId));
                winner = winnerRow == null
                        ? conflict.winnerContent()
                        : decoder.decodeWinner(WinnerRows.decodeContent(winnerRow));
                winnerBytes += winner.content().getSizeBytes();
            }
            // The other site keeps a pending body only for the history that requested it.
            var bodyState = conflict.bodyState() == ConflictRecord.BodyState.PENDING
                    ? ConflictRecord.BodyState.DISCARDED
                    : conflict.bodyState();
            // A record from cluster version 1 has no sequence, and precedes every branch.
            long sequence = Math.max(1, records.get(items.size()).references().sequence());
            items.add(new SalvagedItem.Conflict(
                    conflict.withContents(bodyState, conflict.loserContent(), winner),
                    sequence,
                    lineages.apply(sequence)));
        }
        return items;
    }

    private static boolean sharesPreviousWinner(List<StoredConflict> records, int index) {
        ConflictReferences references = records.get(index).references();
        return index > 0
                && references.hasWinnerId()
                && references.winnerId() == records.get(index - 1).references().winnerId();
    }
}
