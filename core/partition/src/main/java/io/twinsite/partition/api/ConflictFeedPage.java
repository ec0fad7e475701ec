package io.twinsite.partition.api;

import io.twinsite.model.ConflictRecord;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One page of a partition's conflict records, in the order of their commits. */
public record ConflictFeedPage(List<Item> items, ChangeCursor nextCursor, boolean hasMore) implements FeedPage {
    /** Why records after a cursor are not delivered. */
    public enum Gap {
        /** They were removed from the log. */
        PURGE,
        /** The partition went backward and may reuse sequences, so the feed restarts at its first record. */
        RECOVERY,
        /** They were added before cluster version 2, and can only be listed. */
        UPGRADE
    }

    /** Either a record or a gap, and the cursor that follows it. */
    public record Item(
            ChangeCursor cursor,
            @Nullable ConflictRecord conflict,
            @Nullable Gap gap) {}
}
