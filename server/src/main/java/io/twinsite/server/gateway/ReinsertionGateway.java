package io.twinsite.server.gateway;

import io.twinsite.model.Key;
import io.twinsite.model.Site;
import io.twinsite.partition.api.SalvagedItem;
import io.twinsite.recovery.LeaderRecovery;
import io.twinsite.recovery.ReplicaRecovery;
import io.twinsite.server.gateway.LeaderRouter.Policy;
import io.twinsite.server.node.NodeServices;
import io.twinsite.shard.space.SpaceLevel;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Passes the items of discarded replicas and of backups to their partitions' leaders. */
public final class ReinsertionGateway {
    private static final Policy POLICY = new Policy(Duration.ofMillis(200), Duration.ofSeconds(60), true);

    private final NodeServices services;
    private final LeaderRouter router;
    private final LocalReplicas replicas;
    private final Procedure<Key, Boolean> readyProcedure;
    private final Procedure<Key, Long> returnedTimestampProcedure;
    private final Procedure<Batch, Integer> reinsertProcedure;

    record Batch(List<byte[]> items) {}

    ReinsertionGateway(NodeServices services, LeaderRouter router, LocalReplicas replicas) {
        this.services = services;
        this.router = router;
        this.replicas = replicas;
        readyProcedure = new Procedure<>(
                services,
                "salvage.ready",
                Key.class,
                Boolean.class,
                key -> hasDiskSpace()
                        && replicas.visitLeader(router.getPartition(key), LeaderRecovery::canReinsertItems));
        returnedTimestampProcedure = new Procedure<>(
                services,
                "salvage.returned_timestamp",
                Key.class,
                Long.class,
                key -> replicas.visitLeader(
                        router.getPartition(key),
                        replica -> ReplicaRecovery.of(replica).getReturnedTimestamp()));
        reinsertProcedure =
                new Procedure<>(services, "salvage.reinsert", Batch.class, Integer.class, this::reinsertLocally);
    }

    boolean isLocalLeaderReady(Key key) {
        return router.callLeader(router.getLocalSite(), key, readyProcedure, key, POLICY);
    }

    long fetchReturnedTimestamp(Key key) {
        return router.callLeader(router.getLocalSite(), key, returnedTimestampProcedure, key, POLICY);
    }

    /** Returns the length of the committed prefix of {@code items}, which belong to one partition. It may be 0. */
    public int reinsertItems(Site site, List<SalvagedItem> items) {
        var argument = new Batch(items.stream().map(SalvagedItem::encode).toList());
        return router.callLeader(site, items.getFirst().getKey(), reinsertProcedure, argument, POLICY);
    }

    private boolean hasDiskSpace() {
        return services.storage().getDiskMonitor().getLevel() == SpaceLevel.AVAILABLE;
    }

    private int reinsertLocally(Batch batch) {
        if (!hasDiskSpace()) {
            return 0;
        }
        List<SalvagedItem> items =
                batch.items().stream().map(SalvagedItem::decode).toList();
        return Blocking.awaitResult(
                replicas.visitLeader(router.getPartition(items.getFirst().getKey()), replica -> {
                    var itemCount = new CompletableFuture<Integer>();
                    LeaderRecovery.reinsertItems(replica, items, itemCount::complete);
                    return itemCount;
                }));
    }
}
