package io.twinsite.server.feed;

import io.twinsite.partition.api.ChangeCursor;
import io.twinsite.partition.api.FeedPage;
import io.twinsite.server.gateway.Blocking;
import io.twinsite.server.gateway.LeaderRouter;
import io.twinsite.server.http.LineStream;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.Set;

/** A per-partition sequence of pages that a {@link FeedSession} streams. */
interface Feed<P extends FeedPage> {
    /** One leader's answer to a poll. */
    interface Result<P> extends LeaderRouter.PartialResult {
        /** Returns only the pages that moved their cursor. */
        Map<Integer, P> pages();
    }

    LeaderRouter.SiteResults<? extends Result<P>> readPages(
            Collection<Integer> partitions, Map<Integer, ChangeCursor> cursors, int limit, PollMode mode);

    /** Returns the largest useful {@code limit} for a poll of {@code partitionCount} partitions. */
    int computeMaxLimit(int partitionCount);

    /** Returns about the most memory that a page of {@code limit} items can hold. */
    long estimateMaxPageBytes(int limit);

    long estimatePageBytes(P page);

    /** Returns whether new items are so rare that a followed partition needs a poll only at the longest interval. */
    default boolean isRarelyChanged() {
        return false;
    }

    /** Starts to push those partitions of {@code cursors} that need no more polls to {@code stream}, and returns them. */
    default Set<Integer> startPushing(LineStream stream, Map<Integer, ChangeCursor> cursors) {
        return Set.of();
    }

    /** Waits up to {@code timeout} for pushed partitions that need polls again, and returns their cursors. */
    default Map<Integer, ChangeCursor> awaitReturnedCursors(Duration timeout) {
        Blocking.sleepFor(timeout);
        return Map.of();
    }

    default void stopPushing() {}

    /** Writes the line with the cursor from which a client resumes {@code partition} until it has had another line. */
    void writeStart(LineStream stream, int partition, ChangeCursor cursor);

    void writePage(LineStream stream, int partition, ChangeCursor previousCursor, P page);
}
