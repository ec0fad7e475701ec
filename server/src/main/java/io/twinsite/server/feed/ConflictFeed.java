package io.twinsite.server.feed;

import io.twinsite.model.ConflictRecord;
import io.twinsite.partition.api.ChangeCursor;
import io.twinsite.partition.api.ConflictFeedPage;
import io.twinsite.partition.api.ConflictFeedPage.Gap;
import io.twinsite.partition.api.ConflictFeedPage.Item;
import io.twinsite.partition.api.FeedPage;
import io.twinsite.protocol.http.ConflictFeedLine;
import io.twinsite.protocol.http.ConflictJson;
import io.twinsite.server.conflict.ConflictId;
import io.twinsite.server.conflict.ConflictLog;
import io.twinsite.server.conflict.InlineBudget;
import io.twinsite.server.gateway.LeaderRouter;
import io.twinsite.server.gateway.LocalReplicas;
import io.twinsite.server.gateway.Procedure;
import io.twinsite.server.gateway.ReadBudget.Reservation;
import io.twinsite.server.http.LineStream;
import io.twinsite.server.node.NodeServices;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;

/** This site's conflict records, in commit order within each partition. */
final class ConflictFeed implements Feed<ConflictFeed.Page> {
    private static final int MAX_RECORDS_PER_POLL = 4096;
    private static final int MAX_RECORDS_PER_PAGE = 256;
    private static final long RECORD_OVERHEAD_BYTES = 1024;

    private final LeaderRouter router;
    private final ConflictLog conflictLog;
    private final Function<ConflictRecord, ConflictJson> jsonMapper;
    private final Procedure<FeedQuery, Pages> procedure;

    /** The records at {@code omittedIndexes} of {@code items} lack their contents. */
    record Page(List<Item> items, Set<Integer> omittedIndexes, ChangeCursor nextCursor, boolean hasMore)
            implements FeedPage {}

    record Pages(List<Integer> partitions, Map<Integer, Page> pages) implements Feed.Result<Page> {}

    ConflictFeed(
            NodeServices services,
            LeaderRouter router,
            LocalReplicas replicas,
            ConflictLog conflictLog,
            Function<ConflictRecord, ConflictJson> jsonMapper) {
        this.router = router;
        this.conflictLog = conflictLog;
        this.jsonMapper = jsonMapper;
        this.procedure = new Procedure<>(
                services, "conflict.read_feed", FeedQuery.class, Pages.class, query -> readLocally(replicas, query));
    }

    @Override
    public LeaderRouter.SiteResults<Pages> readPages(
            Collection<Integer> partitions, Map<Integer, ChangeCursor> cursors, int limit, PollMode mode) {
        return router.callLeaders(
                router.getLocalSite(),
                partitions,
                procedure,
                ledPartitions -> FeedQuery.forPartitions(ledPartitions, cursors, limit, mode.allowsStaleRead()),
                mode.policy());
    }

    @Override
    public int computeMaxLimit(int partitionCount) {
        return Math.clamp(MAX_RECORDS_PER_POLL / Math.max(1, partitionCount), 1, MAX_RECORDS_PER_PAGE);
    }

    @Override
    public long estimateMaxPageBytes(int limit) {
        return InlineBudget.computeMaxBytes(limit) + limit * RECORD_OVERHEAD_BYTES;
    }

    @Override
    public long estimatePageBytes(Page page) {
        return page.items().stream()
                .mapToLong(item -> RECORD_OVERHEAD_BYTES
                        + (item.conflict() == null ? 0 : item.conflict().getContentBytes()))
                .sum();
    }

    @Override
    public boolean isRarelyChanged() {
        return true;
    }

    @Override
    public void writeStart(LineStream stream, int partition, ChangeCursor cursor) {
        writeLine(stream, partition, new Item(cursor, null, null));
    }

    @Override
    public void writePage(LineStream stream, int partition, ChangeCursor previousCursor, Page page) {
        if (page.items().isEmpty()) {
            writeStart(stream, partition, page.nextCursor());
        }
        for (int index = 0; index < page.items().size(); index++) {
            Item item = page.items().get(index);
            try (var reservation = conflictLog.openReservation()) {
                writeLine(
                        stream,
                        partition,
                        page.omittedIndexes().contains(index) ? loadContents(item, reservation) : item);
            }
        }
    }

    private Item loadContents(Item item, Reservation reservation) {
        return conflictLog
                .findConflict(
                        router.getLocalSite(),
                        ConflictId.fromRecord(Objects.requireNonNull(item.conflict())),
                        reservation)
                .map(conflict -> new Item(item.cursor(), conflict, null))
                .orElseGet(() -> new Item(item.cursor(), null, Gap.PURGE));
    }

    private void writeLine(LineStream stream, int partition, Item item) {
        var cursor = new StringBuilder();
        FeedRequest.appendCursor(cursor, partition, item.cursor());
        stream.writeLine(new ConflictFeedLine(
                router.getLocalSite().getName(),
                partition,
                cursor.toString(),
                item.conflict() == null ? null : jsonMapper.apply(item.conflict()),
                item.gap() == null ? null : item.gap().name().toLowerCase(Locale.ROOT)));
    }

    private static Pages readLocally(LocalReplicas replicas, FeedQuery query) {
        Map<Integer, Page> pages = replicas.queryLeaders(
                query.selectReadablePartitions(replicas),
                (partition, queries) -> omitLargeContents(queries.readConflictFeed(
                        query.cursors().get(partition), query.limit(), query.allowsStaleRead())));
        return new Pages(List.copyOf(pages.keySet()), query.selectAdvancedPages(pages));
    }

    private static Page omitLargeContents(ConflictFeedPage page) {
        var budget = new InlineBudget(page.items().size());
        var items = new ArrayList<Item>();
        var omittedIndexes = new HashSet<Integer>();
        for (Item item : page.items()) {
            if (item.conflict() == null || budget.tryCharge(item.conflict())) {
                items.add(item);
            } else {
                omittedIndexes.add(items.size());
                items.add(new Item(item.cursor(), item.conflict().omitContents(), null));
            }
        }
        return new Page(items, omittedIndexes, page.nextCursor(), page.hasMore());
    }
}
