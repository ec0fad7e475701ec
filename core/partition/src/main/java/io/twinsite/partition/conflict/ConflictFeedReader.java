package io.twinsite.partition.conflict;

import io.twinsite.model.ConflictRecord;
import io.twinsite.partition.api.ChangeCursor;
import io.twinsite.partition.api.ConflictFeedPage;
import io.twinsite.partition.api.ConflictFeedPage.Gap;
import io.twinsite.partition.api.ConflictFeedPage.Item;
import io.twinsite.partition.feed.FeedId;
import io.twinsite.partition.state.AppliedState;
import io.twinsite.partition.state.HeaderField;
import io.twinsite.partition.state.Table;
import io.twinsite.storage.TableRecord;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads one replica's conflict records by sequence. Sequences are consecutive, so each absent one is a gap. */
public record ConflictFeedReader(AppliedState state, FeedId feedId) {
    /** Returns up to {@code limit} records after {@code cursor}; null stands for the current end. */
    public ConflictFeedPage readPage(@Nullable ChangeCursor cursor, int limit) {
        long lastSequence = state.getHeader().getValue(HeaderField.CONFLICTS_LOST);
        if (cursor == null) {
            return new ConflictFeedPage(List.of(), createCursor(lastSequence), false);
        }
        List<Item> items = readItems(cursor, lastSequence, limit);
        var nextCursor = items.isEmpty() ? cursor : items.getLast().cursor();
        return new ConflictFeedPage(items, nextCursor, nextCursor.sequence() < lastSequence);
    }

    private List<Item> readItems(ChangeCursor cursor, long lastSequence, int limit) {
        if (cursor.equals(ChangeCursor.START)
                ? feedId.isStreamReplaced()
                : !cursor.equals(feedId.stampCursor(cursor))) {
            return List.of(createGap(Gap.RECOVERY, 0));
        }
        // A cursor is ahead on a deposed leader, and on a restored site until its handshake replaces the stream ID.
        if (cursor.sequence() >= lastSequence) {
            return List.of();
        }
        long firstSequence = state.getHeader().getValue(HeaderField.FIRST_INDEXED_CONFLICT);
        long lastUnindexedSequence = firstSequence == 0 ? lastSequence : firstSequence - 1;
        if (cursor.sequence() < lastUnindexedSequence) {
            return List.of(createGap(Gap.UPGRADE, lastUnindexedSequence));
        }
        List<StoredConflict> records = readRows(cursor.sequence() + 1, limit).stream()
                .map(row -> StoredConflict.decode(row.value()))
                .toList();
        return records.isEmpty()
                ? List.of(createGap(Gap.PURGE, lastSequence))
                : decodeItems(records, cursor.sequence());
    }

    // The records of releases before 0.4.0 have lower sequences than all others.
    private List<TableRecord> readRows(long fromSequence, int limit) {
        long firstAppendedSequence = state.getHeader().getValue(HeaderField.FIRST_APPENDED_CONFLICT);
        List<TableRecord> indexRows = firstAppendedSequence == 0 || fromSequence < firstAppendedSequence
                ? scanRows(Table.CONFLICTS_BY_SEQUENCE, fromSequence, limit)
                : List.of();
        return indexRows.isEmpty()
                ? scanRows(Table.CONFLICT_RECORDS, fromSequence, limit)
                : state.getTable(Table.CONFLICTS)
                        .getRecords(
                                indexRows.stream().map(TableRecord::value).toList(), ConflictDecoder.MAX_READ_BYTES);
    }

    private List<TableRecord> scanRows(Table table, long fromSequence, int limit) {
        return state.getTable(table)
                .scanRecords(ConflictKeys.encodeSequenceKey(fromSequence), null, limit, ConflictDecoder.MAX_READ_BYTES);
    }

    private List<Item> decodeItems(List<StoredConflict> records, long afterSequence) {
        List<ConflictRecord> conflicts = new ConflictDecoder(state).decodeRecords(records);
        var items = new ArrayList<Item>();
        long previousSequence = afterSequence;
        for (int index = 0; index < conflicts.size(); index++) {
            long sequence = records.get(index).references().sequence();
            if (sequence > previousSequence + 1) {
                items.add(createGap(Gap.PURGE, sequence - 1));
            }
            items.add(new Item(createCursor(sequence), conflicts.get(index), null));
            previousSequence = sequence;
        }
        return items;
    }

    private Item createGap(Gap gap, long throughSequence) {
        return new Item(createCursor(throughSequence), null, gap);
    }

    private ChangeCursor createCursor(long sequence) {
        return feedId.stampCursor(ChangeCursor.ofSequence(sequence));
    }
}
