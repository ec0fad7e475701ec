package io.twinsite.partition.api;

import java.util.List;
import java.util.Objects;

/**
 * One page of a partition's change feed.
 *
 * @param hasMore whether reading from {@code nextCursor} would make progress now; an empty page may have more
 * @param omitsDeletes whether the reader can no longer get every delete after its cursor, because a tombstone is purged
 * @param historyReplaced whether the cursor precedes a recovery, after which its sequence may denote another change
 * @param lostRecords the documents without metadata that a scan has passed; absent from the pages of earlier releases
 */
public record ChangePage(
        List<Change> changes,
        ChangeCursor nextCursor,
        boolean hasMore,
        boolean omitsDeletes,
        boolean historyReplaced,
        List<LostRecord> lostRecords)
        implements FeedPage {

    public ChangePage {
        lostRecords = Objects.requireNonNullElse(lostRecords, List.of());
    }

    public ChangePage(List<Change> changes, ChangeCursor nextCursor, boolean hasMore) {
        this(changes, nextCursor, hasMore, false, false, List.of());
    }
}
