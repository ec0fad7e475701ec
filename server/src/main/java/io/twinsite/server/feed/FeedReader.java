package io.twinsite.server.feed;

import io.twinsite.server.NodeServices;
import io.twinsite.server.gateway.LeaderRouter;
import io.twinsite.server.gateway.LocalReplicas;
import io.twinsite.server.gateway.Procedure;
import io.twinsite.store.api.ChangeCursor;
import io.twinsite.store.api.ChangePage;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Reads one page of many partitions' change feeds, with one call to each leader. */
final class FeedReader {
    private static final int MAX_CHANGES_PER_POLL = 65_536;
    private static final int MAX_CHANGES_PER_PAGE = 1024;

    private final LeaderRouter router;
    private final Procedure<Query, Result> procedure;

    /** A partition without a cursor starts at its current end. */
    record Query(List<Integer> partitions, Map<Integer, ChangeCursor> cursors, int limit) {}

    /** Holds only the pages that moved their cursor. */
    record Result(List<Integer> partitions, Map<Integer, ChangePage> pages) implements LeaderRouter.PartialResult {}

    FeedReader(NodeServices services, LeaderRouter router, LocalReplicas replicas) {
        this.router = router;
        this.procedure = new Procedure<>(
                services, "feed.read", Query.class, Result.class, query -> readLocally(replicas, query));
    }

    LeaderRouter.SiteResults<Result> readPages(
            Set<Integer> partitions, Map<Integer, ChangeCursor> cursors, LeaderRouter.Policy policy) {
        int limit = Math.min(MAX_CHANGES_PER_PAGE, MAX_CHANGES_PER_POLL / Math.max(1, partitions.size()));
        return router.callLeaders(
                router.getLocalSite(),
                partitions,
                procedure,
                ledPartitions -> {
                    var ledCursors = ledPartitions.stream()
                            .filter(cursors::containsKey)
                            .collect(Collectors.toMap(Function.identity(), cursors::get));
                    return new Query(ledPartitions, ledCursors, limit);
                },
                policy);
    }

    private static Result readLocally(LocalReplicas replicas, Query query) {
        SortedMap<Integer, ChangePage> pages = replicas.queryLeaders(query.partitions(), (partition, queries) -> {
            ChangeCursor cursor = query.cursors().get(partition);
            return queries.readChanges(cursor == null ? queries.getEndCursor() : cursor, query.limit());
        });
        List<Integer> ledPartitions = List.copyOf(pages.keySet());
        pages.entrySet()
                .removeIf(page ->
                        page.getValue().nextCursor().equals(query.cursors().get(page.getKey())));
        return new Result(ledPartitions, pages);
    }
}
