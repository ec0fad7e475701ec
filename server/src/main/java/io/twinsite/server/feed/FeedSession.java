package io.twinsite.server.feed;

import io.twinsite.partition.api.ChangeCursor;
import io.twinsite.partition.api.FeedPage;
import io.twinsite.protocol.http.ProblemCode;
import io.twinsite.server.gateway.Deadline;
import io.twinsite.server.gateway.LeaderRouter.SiteResults;
import io.twinsite.server.gateway.ReadBudget;
import io.twinsite.server.gateway.ReadBudget.Reservation;
import io.twinsite.server.http.ApiException;
import io.twinsite.server.http.LineStream;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Streams one feed response. It polls only as fast as the client reads, so a slow client holds one poll. A followed
 * partition that has caught up is left to {@link Feed#startPushing}.
 */
final class FeedSession<P extends FeedPage> implements AutoCloseable {
    // Outlasts an election.
    private static final Duration LEADER_TIMEOUT = Duration.ofSeconds(10);
    private static final long MIN_POLL_INTERVAL_MILLIS = 10;
    private static final long MAX_POLL_INTERVAL_MILLIS = 200;

    // A busy feed polls less often to get more changes from each visit.
    private static final long BUSY_POLL_INTERVAL_MILLIS = 25;
    private static final int MIN_BUSY_PAGE_COUNT = 16;

    private final Feed<P> feed;
    private final FeedRequest request;

    /** The partitions that need polls. */
    private final Set<Integer> partitions;

    private final Set<Integer> unfinishedPartitions = new HashSet<>();
    /** The partitions for which the last poll had no memory, in the order of their next poll. */
    private final Queue<Integer> postponedPartitions = new ArrayDeque<>();

    /** The partitions whose cursor comes from the client, and has not yet reached a confirmed leader. */
    private final Set<Integer> unvalidatedPartitions;

    private final Map<Integer, ChangeCursor> cursors;
    private final ReadBudget pollBudget;
    private final Reservation pollReservation;
    private List<? extends Feed.Result<P>> undeliveredResults = List.of();
    /** Null while every partition answers. */
    private @Nullable Deadline leaderDeadline;

    private Deadline nextFullPoll = Deadline.fromNow(Duration.ZERO);

    FeedSession(Feed<P> feed, FeedRequest request, Set<Integer> partitions, ReadBudget pollBudget) {
        this.pollBudget = pollBudget;
        this.pollReservation = pollBudget.openReservation(ReadBudget.DEFAULT_TIMEOUT);
        this.feed = feed;
        this.request = request;
        this.partitions = new TreeSet<>(partitions);
        this.cursors = new HashMap<>(request.cursors());
        this.unvalidatedPartitions = new HashSet<>(cursors.keySet());
        unvalidatedPartitions.retainAll(partitions);
        if (!request.startsNow()) {
            partitions.forEach(partition -> cursors.putIfAbsent(partition, ChangeCursor.START));
        }
    }

    /** Makes the first poll, so that a feed that starts now holds every write made after its response began. */
    void startPolling() {
        undeliveredResults = pollPartitions().results();
        if (undeliveredResults.isEmpty()) {
            // A refusal sends the client of a node that reaches no leader to another node.
            undeliveredResults = pollAllPartitions().results();
        }
    }

    /** Writes pages until all are delivered or, when following, until {@code shouldStop} or a disconnect. */
    void streamPages(LineStream stream, BooleanSupplier shouldStop) {
        writeStartLines(stream);
        try {
            deliverPolls(stream, shouldStop);
        } finally {
            feed.stopPushing();
        }
    }

    @Override
    public void close() {
        pollReservation.close();
    }

    private void deliverPolls(LineStream stream, BooleanSupplier shouldStop) {
        long intervalMillis = MIN_POLL_INTERVAL_MILLIS;
        var nextHeartbeat = Deadline.fromNow(request.heartbeat());
        while (true) {
            List<Integer> answeredPartitions = undeliveredResults.stream()
                    .flatMap(result -> result.partitions().stream())
                    .toList();
            int pageCount = deliverPoll(stream);
            if (request.heartbeat().isPositive() && nextHeartbeat.hasExpired()) {
                stream.endLine();
                nextHeartbeat = Deadline.fromNow(request.heartbeat());
            }
            stream.flush();
            if (request.follow() ? shouldStop.getAsBoolean() : partitions.isEmpty()) {
                return;
            }
            if (request.follow()) {
                startPushing(stream, answeredPartitions);
            }
            intervalMillis = computePollIntervalMillis(intervalMillis, pageCount);
            var returnedCursors =
                    feed.awaitReturnedCursors(Duration.ofMillis(unfinishedPartitions.isEmpty() ? intervalMillis : 0));
            cursors.putAll(returnedCursors);
            partitions.addAll(returnedCursors.keySet());
            if (!partitions.isEmpty()) {
                undeliveredResults = pollPartitions().results();
            }
        }
    }

    // The stream has been flushed, so the pushed lines follow the polled ones.
    private void startPushing(LineStream stream, List<Integer> answeredPartitions) {
        var caughtUpCursors = new HashMap<Integer, ChangeCursor>();
        for (int partition : answeredPartitions) {
            if (!unfinishedPartitions.contains(partition)) {
                caughtUpCursors.put(partition, cursors.get(partition));
            }
        }
        if (!caughtUpCursors.isEmpty()) {
            partitions.removeAll(feed.startPushing(stream, caughtUpCursors));
        }
    }

    // These precede all other lines, so a client that has had any change can resume every partition.
    private void writeStartLines(LineStream stream) {
        request.embeddedCursors().forEach((partition, cursor) -> feed.writeStart(stream, partition, cursor));
        for (Feed.Result<P> result : undeliveredResults) {
            result.pages().forEach((partition, page) -> {
                if (!cursors.containsKey(partition)) {
                    feed.writeStart(stream, partition, page.nextCursor());
                }
            });
        }
    }

    private long computePollIntervalMillis(long previousIntervalMillis, int pageCount) {
        if (partitions.isEmpty() || feed.isRarelyChanged()) {
            return MAX_POLL_INTERVAL_MILLIS;
        }
        if (pageCount == 0) {
            return Math.min(2 * previousIntervalMillis, MAX_POLL_INTERVAL_MILLIS);
        }
        return pageCount < MIN_BUSY_PAGE_COUNT ? MIN_POLL_INTERVAL_MILLIS : BUSY_POLL_INTERVAL_MILLIS;
    }

    private SiteResults<? extends Feed.Result<P>> pollPartitions() {
        if (!request.follow() || !cursors.keySet().containsAll(partitions)) {
            return pollAllPartitions();
        }
        Collection<Integer> polledPartitions = selectPartitionsToPoll();
        var results = readPages(
                polledPartitions, unvalidatedPartitions.isEmpty() ? PollMode.FOLLOW : PollMode.VALIDATE_CURSORS);
        if (results.missingPartitions().isEmpty()) {
            if (polledPartitions.size() == partitions.size()) {
                leaderDeadline = null;
            }
        } else if (leaderDeadline == null) {
            leaderDeadline = Deadline.fromNow(LEADER_TIMEOUT);
        } else if (leaderDeadline.hasExpired()) {
            requireAllPartitions(results);
        }
        return results;
    }

    private SiteResults<? extends Feed.Result<P>> pollAllPartitions() {
        var results = readPages(partitions, PollMode.LINEARIZABLE);
        requireAllPartitions(results);
        return results;
    }

    // A poll takes at most half of the free memory, so stalled clients make the others' polls smaller before they stop
    // them.
    private SiteResults<? extends Feed.Result<P>> readPages(Collection<Integer> polledPartitions, PollMode mode) {
        int limit = feed.computeMaxLimit(polledPartitions.size());
        while (limit > 1
                && polledPartitions.size() * feed.estimateMaxPageBytes(limit) > pollBudget.getAvailableBytes() / 2) {
            limit /= 2;
        }
        long pageBytes = feed.estimateMaxPageBytes(limit);
        long reservedBytes =
                Math.min(polledPartitions.size() * pageBytes, Math.max(pageBytes, pollBudget.getAvailableBytes() / 2));
        pollReservation.growTo(reservedBytes);
        enqueuePartitions(polledPartitions);

        var results = new ArrayList<Feed.Result<P>>();
        var missingPartitions = new ArrayList<Integer>();
        long usedBytes = 0;
        while (true) {
            List<Integer> slice = Stream.generate(postponedPartitions::remove)
                    .limit(Math.min(postponedPartitions.size(), (reservedBytes - usedBytes) / pageBytes))
                    .toList();
            var sliceResults = feed.readPages(slice, cursors, limit, mode);
            results.addAll(sliceResults.results());
            missingPartitions.addAll(sliceResults.missingPartitions());
            if (!mode.allowsStaleRead()) {
                var answeredPartitions = new HashSet<>(slice);
                sliceResults.missingPartitions().forEach(answeredPartitions::remove);
                unvalidatedPartitions.removeAll(answeredPartitions);
            }
            usedBytes += sliceResults.results().stream()
                    .flatMap(result -> result.pages().values().stream())
                    .mapToLong(feed::estimatePageBytes)
                    .sum();
            boolean hasFailed = !missingPartitions.isEmpty() && mode.equals(PollMode.LINEARIZABLE);
            if (postponedPartitions.isEmpty()
                    || hasFailed
                    || reservedBytes - usedBytes < Math.max(pageBytes, usedBytes)) {
                pollReservation.shrinkTo(usedBytes);
                return new SiteResults<>(sliceResults.site(), results, missingPartitions);
            }
        }
    }

    // Partitions that start at their end come first. Their pages are empty, so the first poll covers them all.
    private void enqueuePartitions(Collection<Integer> polledPartitions) {
        var orderedPartitions = new LinkedHashSet<>(polledPartitions);
        orderedPartitions.removeAll(cursors.keySet());
        orderedPartitions.addAll(postponedPartitions);
        orderedPartitions.addAll(polledPartitions);
        postponedPartitions.clear();
        postponedPartitions.addAll(orderedPartitions);
    }

    private static void requireAllPartitions(SiteResults<?> results) {
        results.describeMissingPartitions().ifPresent(description -> {
            throw new ApiException(ProblemCode.UNAVAILABLE, description);
        });
    }

    private Collection<Integer> selectPartitionsToPoll() {
        if (feed.isRarelyChanged() && !unfinishedPartitions.isEmpty() && !nextFullPoll.hasExpired()) {
            return List.copyOf(unfinishedPartitions);
        }
        nextFullPoll = Deadline.fromNow(Duration.ofMillis(MAX_POLL_INTERVAL_MILLIS));
        return partitions;
    }

    /** Writes the last poll's changes, advances the cursors and returns the number of pages that made progress. */
    private int deliverPoll(LineStream stream) {
        int pageCount = 0;
        unfinishedPartitions.clear();
        unfinishedPartitions.addAll(postponedPartitions);
        for (Feed.Result<P> result : undeliveredResults) {
            pageCount += result.pages().size();
            result.pages().forEach((partition, page) -> {
                ChangeCursor previousCursor = cursors.put(partition, page.nextCursor());
                // The first page of a partition that starts at its end is empty.
                if (previousCursor != null) {
                    feed.writePage(stream, partition, previousCursor, page);
                }
                if (page.hasMore()) {
                    unfinishedPartitions.add(partition);
                }
            });
        }
        if (!request.follow()) {
            partitions.retainAll(unfinishedPartitions);
        }
        undeliveredResults = List.of();
        pollReservation.shrinkTo(0);
        return pageCount;
    }
}
