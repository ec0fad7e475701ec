package io.twinsite.server.replication;

import io.twinsite.model.Site;
import io.twinsite.model.StreamControls;
import io.twinsite.partition.Partition;
import io.twinsite.partition.api.RecoveryState;
import io.twinsite.partition.proposal.CommitListener;
import io.twinsite.partition.replication.OutboundStream;
import io.twinsite.recovery.LeaderRecovery;
import io.twinsite.recovery.ReplicaRecovery;
import io.twinsite.server.gateway.Blocking;
import io.twinsite.server.gateway.LeaderRouter;
import io.twinsite.server.gateway.LeaderRouter.Policy;
import io.twinsite.server.gateway.LeaderRouter.SiteResults;
import io.twinsite.server.gateway.LocalReplicas;
import io.twinsite.server.gateway.Procedure;
import io.twinsite.server.node.NodeServices;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Runs stream commands and queries at the leaders of all of a site's partitions. Every command is idempotent. */
final class StreamCommands {
    private static final Policy COMMAND_POLICY = new Policy(Duration.ofSeconds(10), Duration.ofSeconds(10), true);

    private final NodeServices services;
    private final LeaderRouter router;
    private final LocalReplicas replicas;
    private final Procedure<Invocation, Completion> commandProcedure;
    private final Procedure<Selection, StreamReport> reportProcedure;

    enum Action {
        PAUSE,
        RESUME,
        LIMIT,
        REWIND,
        REBUILD,
        SERVE_EMPTY
    }

    record Invocation(List<Integer> partitions, Action action, long bytesPerSecond) {}

    record Completion(List<Integer> partitions) implements LeaderRouter.PartialResult {}

    record Selection(List<Integer> partitions) {}

    record StreamSummary(RecoveryState recoveryState, boolean paused, boolean diskFull) {}

    record StreamReport(List<Integer> partitions, List<StreamSummary> streams) implements LeaderRouter.PartialResult {}

    StreamCommands(NodeServices services, LeaderRouter router, LocalReplicas replicas) {
        this.services = services;
        this.router = router;
        this.replicas = replicas;
        commandProcedure =
                new Procedure<>(services, "stream.command", Invocation.class, Completion.class, this::executeLocally);
        reportProcedure =
                new Procedure<>(services, "stream.report", Selection.class, StreamReport.class, this::reportLocally);
    }

    /** Runs {@code action} on this site's streams; only {@link Action#LIMIT} uses {@code bytesPerSecond}. */
    SiteResults<Completion> executeCommand(Action action, long bytesPerSecond) {
        return router.callLeaders(
                router.getLocalSite(),
                router.getAllPartitions(),
                commandProcedure,
                partitions -> new Invocation(partitions, action, bytesPerSecond),
                COMMAND_POLICY);
    }

    SiteResults<StreamReport> collectReports(Site site) {
        return router.callLeaders(site, router.getAllPartitions(), reportProcedure, Selection::new, Policy.QUERY);
    }

    private Completion executeLocally(Invocation invocation) {
        var outcomes = replicas.visitLeaders(
                invocation.partitions(), (partition, replica) -> startAction(invocation, partition, replica));
        outcomes.values().removeIf(outcome -> !Blocking.awaitResult(outcome.succeeded));
        return new Completion(List.copyOf(outcomes.keySet()));
    }

    private Outcome startAction(Invocation invocation, int partition, Partition replica) {
        OutboundStream stream = replica.getOutboundStream();
        var outcome = new Outcome();
        StreamControls controls = stream.getControls();
        switch (invocation.action()) {
            case PAUSE -> stream.setControls(new StreamControls(true, controls.siteBytesPerSecond()), outcome);
            case RESUME -> stream.setControls(new StreamControls(false, controls.siteBytesPerSecond()), outcome);
            case LIMIT ->
                stream.setControls(new StreamControls(controls.paused(), invocation.bytesPerSecond()), outcome);
            case REWIND ->
                outcome = new Outcome(services.shards()
                        .callShard(partition % services.config().shardCount(), shard -> {
                            shard.getReplicator().rewindPartition(partition);
                            return true;
                        }));
            case REBUILD -> {
                if (!LeaderRecovery.of(replica).getOutboundHandshake().startRebuild(outcome)) {
                    outcome.succeeded.complete(false);
                }
            }
            case SERVE_EMPTY -> {
                if (ReplicaRecovery.of(replica).isAwaitingPeer()) {
                    LeaderRecovery.of(replica).getOutboundHandshake().serveEmpty(outcome);
                } else {
                    outcome.succeeded.complete(true);
                }
            }
        }
        return outcome;
    }

    private StreamReport reportLocally(Selection selection) {
        var summaries = replicas.visitLeaders(
                selection.partitions(),
                (_, replica) -> new StreamSummary(
                        replica.getQueries().getStatus().recoveryState(),
                        replica.getOutboundStream().getControls().paused(),
                        replica.isDiskFull()));
        return new StreamReport(List.copyOf(summaries.keySet()), List.copyOf(summaries.values()));
    }

    private record Outcome(CompletableFuture<Boolean> succeeded) implements CommitListener {
        Outcome() {
            this(new CompletableFuture<>());
        }

        @Override
        public void onCommitted() {
            succeeded.complete(true);
        }

        @Override
        public void onLeadershipLost() {
            succeeded.complete(false);
        }
    }
}
