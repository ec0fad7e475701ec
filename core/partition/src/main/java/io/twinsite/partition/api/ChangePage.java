package io.twinsite.partition.api;

import java.util.List;

/**
 * One page of a partition's change feed.
 *
 * @param hasMore whether reading from {@code nextCursor} would make progress now; an empty page may have more
 * @param omitsDeletes whether the reader can no longer get every delete after its cursor, because a tombstone is purged
 * @param historyReplaced whether the cursor precedes a recovery, after which its sequence may denote another change
 * @param lostRecords the documents without metadata that a scan has passed
 */
public record ChangePage(
        List<ChangeRun> runs,
        ChangeCursor nextCursor,
        boolean hasMore,
        boolean omitsDeletes,
        boolean historyReplaced,
        List<LostRecord> lostRecords)
        implements FeedPage {

    public ChangePage(List<ChangeRun> runs, ChangeCursor nextCursor, boolean hasMore) {
        this(runs, nextCursor, hasMore, false, false, List.of());
    }

    /** Decodes the runs. */
    public List<Change> changes() {
        return runs.stream().flatMap(run -> run.decodeChanges().stream()).toList();
    }
}
