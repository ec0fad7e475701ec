package io.twinsite.server.feed;

import io.twinsite.partition.api.ChangeCursor;
import io.twinsite.partition.api.ChangePage;
import io.twinsite.server.gateway.LeaderRouter;
import io.twinsite.server.gateway.LocalReplicas;
import io.twinsite.server.gateway.Procedure;
import io.twinsite.server.node.NodeServices;
import io.twinsite.shard.peer.NodeId;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Reads one page of many partitions' change feeds, with one call to each leader. */
final class FeedReader {

    private final NodeServices services;
    private final LeaderRouter router;
    private final AtomicReferenceArray<@Nullable LongSupplier> sequenceViews;
    private final Procedure<FeedQuery, Result> procedure;

    record Result(List<Integer> partitions, Map<Integer, ChangePage> pages) implements Feed.Result<ChangePage> {}

    FeedReader(NodeServices services, LeaderRouter router, LocalReplicas replicas) {
        this.services = services;
        this.router = router;
        this.sequenceViews = new AtomicReferenceArray<>(services.config().partitionCount());
        this.procedure = new Procedure<>(
                services, "feed.read", FeedQuery.class, Result.class, query -> readLocally(replicas, query));
    }

    /**
     * Returns whether this node leads {@code partition} and seems to have no change after {@code cursor}, without
     * calling its shard. After a recovery or a reopening of the replica, only {@link #readPages} corrects the result.
     */
    boolean isUnchanged(int partition, @Nullable ChangeCursor cursor) {
        LongSupplier view = sequenceViews.get(partition);
        NodeId self = services.self();
        return view != null
                && cursor != null
                && view.getAsLong() == cursor.sequence()
                && services.leaders().getLeader(self.site(), partition) == self.number();
    }

    LeaderRouter.SiteResults<Result> readPages(
            Collection<Integer> partitions, Map<Integer, ChangeCursor> cursors, int limit, PollMode mode) {
        return router.callLeaders(
                router.getLocalSite(),
                partitions,
                procedure,
                ledPartitions -> FeedQuery.forPartitions(ledPartitions, cursors, limit, mode.allowsStaleRead()),
                mode.policy());
    }

    private Result readLocally(LocalReplicas replicas, FeedQuery query) {
        SortedMap<Integer, ChangePage> pages =
                replicas.queryLeaders(query.selectReadablePartitions(replicas), (partition, queries) -> {
                    sequenceViews.setRelease(partition, queries.getChangeSequenceView());
                    ChangeCursor cursor = query.cursors().get(partition);
                    return queries.readChanges(
                            cursor == null ? queries.getEndCursor() : cursor, query.limit(), query.allowsStaleRead());
                });
        return new Result(List.copyOf(pages.keySet()), query.selectAdvancedPages(pages));
    }
}
