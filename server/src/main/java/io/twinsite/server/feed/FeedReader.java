package io.twinsite.server.feed;

import io.twinsite.partition.api.ChangeCursor;
import io.twinsite.partition.api.ChangePage;
import io.twinsite.partition.feed.ChangePusher;
import io.twinsite.server.gateway.ChangeSubscriptions;
import io.twinsite.server.gateway.Gateways;
import io.twinsite.server.gateway.LeaderRouter;
import io.twinsite.server.gateway.LocalReplicas;
import io.twinsite.server.gateway.Procedure;
import io.twinsite.server.node.NodeServices;
import io.twinsite.shard.peer.NodeId;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Reads one page of many partitions' change feeds, with one call to each leader, or subscribes to them. */
final class FeedReader {

    private final NodeServices services;
    private final LeaderRouter router;
    private final ChangeSubscriptions subscriptions;
    private final Procedure<FeedQuery, Result> procedure;

    record Result(List<Integer> partitions, Map<Integer, ChangePage> pages) implements Feed.Result<ChangePage> {}

    FeedReader(NodeServices services, Gateways gateways) {
        LocalReplicas replicas = gateways.replicas();
        this.subscriptions = gateways.subscriptions();
        this.services = services;
        this.router = gateways.router();
        this.procedure = new Procedure<>(
                services, "feed.read", FeedQuery.class, Result.class, query -> readLocally(replicas, query));
    }

    /** Makes the shards push those partitions of {@code cursors} that this node seems to lead, and returns them. */
    Set<Integer> subscribeToLedPartitions(ChangePusher.Subscription subscription, Map<Integer, ChangeCursor> cursors) {
        NodeId self = services.self();
        Set<Integer> ledPartitions = cursors.keySet().stream()
                .filter(partition -> services.leaders().getLeader(self.site(), partition) == self.number())
                .collect(Collectors.toSet());
        subscriptions.subscribeToPartitions(
                subscription, ledPartitions.stream().collect(Collectors.toMap(Function.identity(), cursors::get)));
        return ledPartitions;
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
                    ChangeCursor cursor = query.cursors().get(partition);
                    return queries.readChanges(
                            cursor == null ? queries.getEndCursor() : cursor, query.limit(), query.allowsStaleRead());
                });
        return new Result(List.copyOf(pages.keySet()), query.selectAdvancedPages(pages));
    }
}
