package io.twinsite.server.feed;

import io.twinsite.partition.api.ChangeCursor;
import io.twinsite.partition.api.FeedPage;
import io.twinsite.server.gateway.LeaderRouter;
import io.twinsite.server.http.LineStream;
import java.util.Collection;
import java.util.Map;
import org.jspecify.annotations.Nullable;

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

    /** Returns whether a poll of {@code partition} is likely to find nothing. The result may be stale. */
    boolean isUnchanged(int partition, @Nullable ChangeCursor cursor);

    /** Writes the line with the cursor from which a client resumes {@code partition} until it has had another line. */
    void writeStart(LineStream stream, int partition, ChangeCursor cursor);

    void writePage(LineStream stream, int partition, ChangeCursor previousCursor, P page);
}
