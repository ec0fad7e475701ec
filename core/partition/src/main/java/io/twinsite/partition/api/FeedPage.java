package io.twinsite.partition.api;

/** One page of a partition's change feed or conflict feed. */
public interface FeedPage {
    ChangeCursor nextCursor();

    /** Returns whether reading from {@link #nextCursor} would make progress now. */
    boolean hasMore();
}
