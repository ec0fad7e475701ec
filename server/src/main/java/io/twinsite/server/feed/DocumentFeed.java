package io.twinsite.server.feed;

import io.twinsite.model.Limits;
import io.twinsite.partition.api.Change;
import io.twinsite.partition.api.ChangeCursor;
import io.twinsite.partition.api.ChangePage;
import io.twinsite.protocol.http.ProblemCode;
import io.twinsite.server.gateway.LeaderRouter.SiteResults;
import io.twinsite.server.gateway.ReadBudget;
import io.twinsite.server.http.ApiException;
import io.twinsite.server.http.LineStream;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The document changes that one request selects. */
final class DocumentFeed implements Feed<ChangePage> {
    private static final int MAX_CHANGES_PER_POLL = 65_536;
    private static final int MAX_CHANGES_PER_PAGE = 1024;
    private static final int CHANGE_OVERHEAD_BYTES = 200;

    private final FeedReader reader;
    private final FeedRequest request;
    private final ChangeEncoder encoder;
    private final ReadBudget budget;
    private @Nullable StreamSubscription subscription;

    DocumentFeed(FeedReader reader, FeedRequest request, ReadBudget budget) {
        this.budget = budget;
        this.encoder = new ChangeEncoder(request.kinds(), request.collections());
        this.reader = reader;
        this.request = request;
    }

    static long estimateLineBytes(int changeCount) {
        return (long) changeCount * (CHANGE_OVERHEAD_BYTES + Limits.MAX_KEY_BYTES);
    }

    @Override
    public SiteResults<FeedReader.Result> readPages(
            Collection<Integer> partitions, Map<Integer, ChangeCursor> cursors, int limit, PollMode mode) {
        return requireValidCursors(reader.readPages(partitions, cursors, limit, mode));
    }

    @Override
    public int computeMaxLimit(int partitionCount) {
        return Math.min(MAX_CHANGES_PER_PAGE, MAX_CHANGES_PER_POLL / Math.max(1, partitionCount));
    }

    @Override
    public long estimateMaxPageBytes(int limit) {
        return estimateLineBytes(limit);
    }

    @Override
    public long estimatePageBytes(ChangePage page) {
        return page.runs().stream()
                .mapToLong(run -> (long) run.count() * CHANGE_OVERHEAD_BYTES + run.records().length)
                .sum();
    }

    @Override
    public Set<Integer> startPushing(LineStream stream, Map<Integer, ChangeCursor> cursors) {
        if (subscription == null) {
            subscription =
                    new StreamSubscription(stream, new ChangeEncoder(request.kinds(), request.collections()), budget);
        }
        return reader.subscribeToLedPartitions(subscription, cursors);
    }

    @Override
    public Map<Integer, ChangeCursor> awaitReturnedCursors(Duration timeout) {
        return subscription == null
                ? Feed.super.awaitReturnedCursors(timeout)
                : subscription.awaitReturnedCursors(timeout);
    }

    @Override
    public void stopPushing() {
        if (subscription != null) {
            subscription.close();
        }
    }

    @Override
    public void writeStart(LineStream stream, int partition, ChangeCursor cursor) {
        encoder.writeStart(stream.getChunk(), partition, cursor);
        stream.flushIfFull();
    }

    @Override
    public void writePage(LineStream stream, int partition, ChangeCursor previousCursor, ChangePage page) {
        encoder.writePage(stream.getChunk(), partition, previousCursor, page);
        stream.flushIfFull();
    }

    // After the first poll the exception truncates the response, and the client's next request gets the problem.
    private SiteResults<FeedReader.Result> requireValidCursors(SiteResults<FeedReader.Result> results) {
        var expiredPartitions = new TreeSet<Integer>();
        for (FeedReader.Result result : results.results()) {
            result.pages().forEach((partition, page) -> {
                if (page.historyReplaced()
                        || (page.omitsDeletes() && request.kinds().contains(Change.Kind.DELETE))) {
                    expiredPartitions.add(partition);
                }
            });
        }
        if (!expiredPartitions.isEmpty()) {
            throw new ApiException(
                    ProblemCode.CURSOR_EXPIRED,
                    "a purge of tombstones or a recovery removed changes after the cursor; discard the copy of these"
                            + " partitions and read them from the beginning: partitions=" + expiredPartitions,
                    List.copyOf(expiredPartitions));
        }
        return results;
    }
}
