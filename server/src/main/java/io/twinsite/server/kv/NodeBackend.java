package io.twinsite.server.kv;

import io.netty.util.concurrent.EventExecutor;
import io.twinsite.model.Key;
import io.twinsite.model.MapRevision;
import io.twinsite.partition.api.Verdict;
import io.twinsite.protocol.config.Member;
import io.twinsite.protocol.kv.ClusterMap;
import io.twinsite.protocol.kv.KvStatus;
import io.twinsite.scheduler.MemoryBudget;
import io.twinsite.server.collection.ManifestSource;
import io.twinsite.server.gateway.VerdictGateway;
import io.twinsite.server.http.ApiException;
import io.twinsite.server.node.NodeServices;
import io.twinsite.shard.admission.FairShare;
import io.twinsite.shard.admission.RequestBatch;
import io.twinsite.shard.routing.LeaderDirectory.LeaderMap;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.function.LongSupplier;

/** Connects the KV port to a running node. */
record NodeBackend(
        NodeServices services,
        VerdictGateway verdicts,
        ManifestSource manifests,
        DcpBackend dcp,
        List<? extends EventExecutor> shardLoops,
        Semaphore verdictPermits)
        implements KvBackend {
    /** A verdict query holds a virtual thread and may wait for the link, so it must not use the buffers of writes. */
    private static final int MAX_VERDICT_QUERY_COUNT = 4096;

    private static final int CORES_PER_LOOKUP_THREAD = 4;
    private static final Executor LOOKUP_EXECUTOR = Executors.newFixedThreadPool(
            Math.ceilDiv(Runtime.getRuntime().availableProcessors(), CORES_PER_LOOKUP_THREAD),
            Thread.ofPlatform().name("lookup-", 0).daemon().factory());

    NodeBackend(
            NodeServices services,
            VerdictGateway verdicts,
            ManifestSource manifests,
            DcpBackend dcp,
            List<? extends EventExecutor> shardLoops) {
        this(services, verdicts, manifests, dcp, shardLoops, new Semaphore(MAX_VERDICT_QUERY_COUNT));
    }

    @Override
    public String getBucket() {
        return services.config().getBucket();
    }

    @Override
    public ManifestSource getManifests() {
        return manifests;
    }

    @Override
    public DcpBackend getDcpBackend() {
        return dcp;
    }

    @Override
    public int getPartitionCount() {
        return services.config().partitionCount();
    }

    @Override
    public int getShardCount() {
        return shardLoops.size();
    }

    @Override
    public EventExecutor getShardExecutor(int shardIndex) {
        return shardLoops.get(shardIndex);
    }

    @Override
    public MemoryBudget getShardMemory(EventExecutor shardExecutor) {
        return services.shards().getRunner(shardLoops.indexOf(shardExecutor)).getMemory();
    }

    @Override
    public FairShare getFairShare(int shardIndex) {
        return services.shards().getRunner(shardIndex).getFairShare();
    }

    @Override
    public LongSupplier getFlushInterval(EventExecutor shardExecutor) {
        return services.shards().getRunner(shardLoops.indexOf(shardExecutor))::getFlushIntervalNanos;
    }

    @Override
    public void executeBeforeRound(int shardIndex, Runnable task) {
        services.shards().getRunner(shardIndex).executeBeforeRound(task);
    }

    @Override
    public void submitBatch(int shardIndex, RequestBatch batch) {
        services.shards().submitBatch(shardIndex, batch);
    }

    @Override
    public Executor getLookupExecutor() {
        return LOOKUP_EXECUTOR;
    }

    @Override
    public CompletableFuture<Verdict> findVerdict(Key key, long timestamp) {
        if (!verdictPermits.tryAcquire()) {
            return CompletableFuture.failedFuture(new RefusedException(
                    KvStatus.TEMPORARY_FAILURE,
                    "too many verdict queries are in progress: query_count exceeds limit=" + MAX_VERDICT_QUERY_COUNT));
        }
        return CompletableFuture.supplyAsync(() -> queryVerdict(key, timestamp), Thread::startVirtualThread)
                .whenComplete((_, _) -> verdictPermits.release());
    }

    @Override
    public MapRevision getMapRevision() {
        return services.leaders().toClientRevision(services.leaders().getRevision());
    }

    @Override
    public long getFailoverCount() {
        return services.leaders().getFailoverCount();
    }

    /**
     * A failed node becomes passive with the loss of its last partition. The SDKs then stop polling it, and cancel the
     * requests in flight to it instead of waiting for their timeout. A live node is retained until it has answered them.
     */
    @Override
    public ClusterMap createClusterMap() {
        LeaderMap leaderMap = services.leaders().getLeaderMap();
        MapRevision revision = services.leaders().toClientRevision(leaderMap.revision());
        List<Member> members = services.members().getMembers(services.self().site());
        List<Member> activeMembers = selectActiveMembers(members, leaderMap);
        List<Integer> nodeNumbers =
                activeMembers.stream().map(member -> member.name().number()).toList();
        return new ClusterMap(
                revision,
                services.config().tls() != null,
                activeMembers.stream().map(NodeBackend::toMapNode).toList(),
                members.stream()
                        .filter(member -> !nodeNumbers.contains(member.name().number()))
                        .map(NodeBackend::toMapNode)
                        .toList(),
                Arrays.stream(leaderMap.leaders()).map(nodeNumbers::indexOf).toArray());
    }

    @Override
    public void addMapListener(Runnable listener) {
        services.leaders().addListener(listener);
    }

    /**
     * The SDKs ask only these nodes for later maps, and never return to their seed nodes. So a node that knows no leader,
     * as when it has started in isolation, lists them all.
     */
    private List<Member> selectActiveMembers(List<Member> members, LeaderMap leaderMap) {
        var leaderNumbers = new BitSet();
        Arrays.stream(leaderMap.leaders()).forEach(leaderNumbers::set);
        List<Member> activeMembers = members.stream()
                .filter(member -> leaderNumbers.get(member.name().number())
                        || services.leaders()
                                .getAvailableNodes()
                                .contains(member.name().number())
                        || services.leaders()
                                .getRetainedNodes()
                                .containsNode(member.name().number()))
                .toList();
        return activeMembers.stream()
                        .anyMatch(member -> leaderNumbers.get(member.name().number()))
                ? activeMembers
                : members;
    }

    private Verdict queryVerdict(Key key, long timestamp) {
        try {
            return verdicts.findVerdict(key, timestamp, Duration.ZERO);
        } catch (ApiException unavailable) {
            throw new RefusedException(KvStatus.TEMPORARY_FAILURE, String.valueOf(unavailable.getMessage()));
        }
    }

    private static ClusterMap.Node toMapNode(Member member) {
        return new ClusterMap.Node(member.host(), member.kvPort(), member.httpPort());
    }
}
