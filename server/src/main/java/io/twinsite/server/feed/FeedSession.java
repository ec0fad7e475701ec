package io.twinsite.server.feed;

import io.twinsite.partition.api.Change;
import io.twinsite.partition.api.ChangeCursor;
import io.twinsite.partition.api.ChangePage;
import io.twinsite.protocol.http.ProblemCode;
import io.twinsite.server.gateway.Blocking;
import io.twinsite.server.gateway.Deadline;
import io.twinsite.server.gateway.LeaderRouter.Policy;
import io.twinsite.server.gateway.LeaderRouter.SiteResults;
import io.twinsite.server.http.ApiException;
import io.twinsite.server.http.LineStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;

/** Streams one change feed response. It polls only as fast as the client reads, so a slow client costs no memory. */
final class FeedSession {
    // A partition without a leader must not delay the others; the next poll includes it again.
    private static final Policy FOLLOW_POLICY = new Policy(Duration.ZERO, Policy.QUERY.callTimeout(), true);
    private static final long MIN_POLL_INTERVAL_MILLIS = 10;
    private static final long MAX_POLL_INTERVAL_MILLIS = 200;

    // A busy feed polls less often to get more changes from each visit.
    private static final long BUSY_POLL_INTERVAL_MILLIS = 25;
    private static final int MIN_BUSY_PAGE_COUNT = 16;

    private final FeedReader reader;
    private final FeedRequest request;
    private final ChangeEncoder encoder = new ChangeEncoder();
    private final Set<Integer> partitions;
    private final Map<Integer, ChangeCursor> cursors;
    private SiteResults<FeedReader.Result> poll;
    private Deadline nextFullPoll = Deadline.fromNow(Duration.ZERO);

    /** Makes the first poll, so that a feed that starts now holds every write made after its response began. */
    FeedSession(FeedReader reader, FeedRequest request, Set<Integer> partitions) {
        this.reader = reader;
        this.request = request;
        this.partitions = new TreeSet<>(partitions);
        this.cursors = new HashMap<>(request.cursors());
        if (!request.startsNow()) {
            partitions.forEach(partition -> cursors.putIfAbsent(partition, ChangeCursor.START));
        }
        poll = pollPartitions();
    }

    /** Writes changes until all are delivered or, when following, until {@code shouldStop} or a disconnect. */
    void streamChanges(LineStream stream, BooleanSupplier shouldStop) {
        long intervalMillis = MIN_POLL_INTERVAL_MILLIS;
        var nextHeartbeat = Deadline.fromNow(request.heartbeat());
        while (true) {
            List<ChangePage> pages = deliverPoll(stream);
            if (request.heartbeat().isPositive() && nextHeartbeat.hasExpired()) {
                stream.endLine();
                nextHeartbeat = Deadline.fromNow(request.heartbeat());
            }
            stream.flush();
            if (request.follow() ? shouldStop.getAsBoolean() : partitions.isEmpty()) {
                return;
            }
            if (pages.stream().noneMatch(ChangePage::hasMore)) {
                intervalMillis = computePollIntervalMillis(intervalMillis, pages.size());
                Blocking.sleepFor(Duration.ofMillis(intervalMillis));
            }
            poll = pollPartitions();
        }
    }

    private static long computePollIntervalMillis(long previousIntervalMillis, int pageCount) {
        if (pageCount == 0) {
            return Math.min(2 * previousIntervalMillis, MAX_POLL_INTERVAL_MILLIS);
        }
        return pageCount < MIN_BUSY_PAGE_COUNT ? MIN_POLL_INTERVAL_MILLIS : BUSY_POLL_INTERVAL_MILLIS;
    }

    private SiteResults<FeedReader.Result> pollPartitions() {
        if (request.follow() && cursors.keySet().containsAll(partitions)) {
            return requireValidCursors(reader.readPages(selectPartitionsToPoll(), cursors, FOLLOW_POLICY));
        }
        var results = requireValidCursors(reader.readPages(partitions, cursors, Policy.QUERY));
        results.describeMissingPartitions().ifPresent(description -> {
            throw new ApiException(ProblemCode.UNAVAILABLE, description);
        });
        return results;
    }

    // FeedReader.isUnchanged may be stale, so each partition is still polled as often as in an idle feed.
    private Collection<Integer> selectPartitionsToPoll() {
        if (nextFullPoll.hasExpired()) {
            nextFullPoll = Deadline.fromNow(Duration.ofMillis(MAX_POLL_INTERVAL_MILLIS));
            return partitions;
        }
        return partitions.stream()
                .filter(partition -> !reader.isUnchanged(partition, cursors.get(partition)))
                .toList();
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

    /** Writes the last poll's changes, advances the cursors and returns the pages that made progress. */
    private List<ChangePage> deliverPoll(LineStream stream) {
        var pages = new ArrayList<ChangePage>();
        var unfinishedPartitions = new HashSet<Integer>();
        for (FeedReader.Result result : poll.results()) {
            result.pages().forEach((partition, page) -> {
                writePage(stream, partition, page);
                cursors.put(partition, page.nextCursor());
                pages.add(page);
                if (page.hasMore()) {
                    unfinishedPartitions.add(partition);
                }
            });
        }
        if (!request.follow()) {
            partitions.retainAll(unfinishedPartitions);
        }
        return pages;
    }

    // The last line carries the page's cursor, so a client that read the whole page sees none of it again.
    private void writePage(LineStream stream, int partition, ChangePage page) {
        page.lostRecords().forEach(lost -> {
            // Only the page's last line may advance the cursor.
            boolean isLastLine = page.changes().isEmpty() && page.lostRecords().size() == 1;
            ChangeCursor cursor = isLastLine ? page.nextCursor() : cursors.getOrDefault(partition, ChangeCursor.START);
            encoder.writeLoss(stream.getGenerator(), partition, cursor, lost.key());
            stream.endLine();
        });
        List<Change> changes = page.changes();
        int lastIndex = changes.size() - 1;
        while (lastIndex >= 0 && !isRequested(changes.get(lastIndex))) {
            lastIndex--;
        }
        for (int index = 0; index <= lastIndex; index++) {
            Change change = changes.get(index);
            if (isRequested(change)) {
                ChangeCursor cursor = index == lastIndex ? page.nextCursor() : change.cursor();
                encoder.writeChange(stream.getGenerator(), partition, cursor, change);
                stream.endLine();
            }
        }
    }

    private boolean isRequested(Change change) {
        return request.kinds().contains(change.kind());
    }
}
