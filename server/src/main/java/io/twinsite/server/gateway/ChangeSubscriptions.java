package io.twinsite.server.gateway;

import io.twinsite.partition.Partition;
import io.twinsite.partition.api.ChangeCursor;
import io.twinsite.partition.feed.ChangePusher;
import io.twinsite.server.node.NodeServices;
import io.twinsite.shard.Shard;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Holds each shard's {@link ChangePusher}, which serves both HTTP feeds and DCP connections. */
public final class ChangeSubscriptions {
    private final NodeServices services;
    private final Map<Integer, ChangePusher> pushersByShard = new ConcurrentHashMap<>();

    ChangeSubscriptions(NodeServices services) {
        this.services = services;
    }

    /** See {@link ChangePusher#addPartitions}. Blocks until the shards have added them. */
    public void subscribeToPartitions(ChangePusher.Subscription subscription, Map<Integer, ChangeCursor> cursors) {
        cursors.keySet().stream()
                .collect(Collectors.groupingBy(
                        partition -> partition % services.config().shardCount(),
                        Collectors.toMap(Function.identity(), cursors::get)))
                .forEach((shardIndex, shardCursors) ->
                        Blocking.awaitResult(services.shards().callShard(shardIndex, shard -> {
                            ChangePusher pusher = pushersByShard.computeIfAbsent(shardIndex, _ -> createPusher(shard));
                            pusher.addPartitions(subscription, shardCursors);
                            return pusher;
                        })));
    }

    private static ChangePusher createPusher(Shard shard) {
        return new ChangePusher(shard.getStoreContext(), partition -> {
            Partition replica = shard.findPartition(partition);
            return replica != null && LocalReplicas.canAnswerQueries(replica) ? replica.getQueries() : null;
        });
    }
}
