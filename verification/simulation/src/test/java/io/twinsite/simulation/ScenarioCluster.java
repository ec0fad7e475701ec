package io.twinsite.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import io.twinsite.model.Key;
import io.twinsite.model.Site;
import io.twinsite.partition.api.Condition;
import io.twinsite.partition.api.ErrorCode;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.api.Update;
import io.twinsite.partition.compression.CompressionSettings;
import io.twinsite.partition.shard.StoreSettings;
import io.twinsite.raft.RaftSettings;
import io.twinsite.replicator.api.ReplicatorSettings;
import io.twinsite.simulation.check.Quiescence;
import io.twinsite.simulation.cluster.ClusterSettings;
import io.twinsite.simulation.cluster.GroupId;
import io.twinsite.simulation.cluster.PlacementSettings;
import io.twinsite.simulation.cluster.Scheduler;
import io.twinsite.simulation.cluster.SimulatedCluster;
import io.twinsite.simulation.cluster.SimulatedNode;
import io.twinsite.storage.EngineOptions;
import io.twinsite.storage.wal.WalOptions;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/** Two simulated sites, by default of three nodes, for tests that script their own requests and faults. */
final class ScenarioCluster implements BeforeEachCallback, AfterEachCallback {
    static final int PARTITION_COUNT = 4;

    private static final int BODY_BYTES = 2 << 10;
    private static final Duration START_DURATION = Duration.ofSeconds(8);
    private static final Duration MAX_SCENARIO_DURATION = Duration.ofMinutes(10);
    private static final Duration STEP = Duration.ofMillis(10);
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    private final Scheduler scheduler = new Scheduler(1);
    private final SimulatedCluster cluster;

    ScenarioCluster(StoreSettings storeSettings) {
        this(storeSettings, RaftSettings.createDefault(PARTITION_COUNT));
    }

    ScenarioCluster(StoreSettings storeSettings, RaftSettings raftSettings) {
        this(storeSettings, raftSettings, new WalOptions(1, 64 << 10, 4));
    }

    /** The cluster has {@code raftSettings.groupIdLimit()} partitions, and an engine that is scaled to the WAL. */
    ScenarioCluster(StoreSettings storeSettings, RaftSettings raftSettings, WalOptions walOptions) {
        this(3, storeSettings, raftSettings, walOptions);
    }

    ScenarioCluster(int nodesPerSite, StoreSettings storeSettings, RaftSettings raftSettings, WalOptions walOptions) {
        this(nodesPerSite, storeSettings, raftSettings, walOptions, walOptions.segmentBytes() / 2);
    }

    ScenarioCluster(
            int nodesPerSite,
            StoreSettings storeSettings,
            RaftSettings raftSettings,
            WalOptions walOptions,
            long flushBytes) {
        int shardCount = walOptions.shardCount();
        int partitionCount = raftSettings.groupIdLimit();
        cluster = new SimulatedCluster(
                scheduler,
                new ClusterSettings(
                        nodesPerSite,
                        partitionCount,
                        List.of(shardCount),
                        Duration.ofNanos(1),
                        walOptions,
                        EngineOptions.createDefault(partitionCount, shardCount)
                                .withFlushPolicy(flushBytes, Duration.ofMillis(300)),
                        walOptions.segmentBytes() / 2,
                        raftSettings,
                        storeSettings,
                        ReplicatorSettings.DEFAULTS,
                        CompressionSettings.DEFAULTS,
                        PlacementSettings.DEFAULTS));
    }

    @Override
    public void beforeEach(ExtensionContext context) {
        cluster.getNodes().forEach(SimulatedNode::startProcess);
        // A task that waits for disk space runs the event loop from inside, so waitUntil's own timeout cannot fire.
        scheduler.scheduleAfter(MAX_SCENARIO_DURATION.toNanos(), () -> fail("the scenario does not end"));
        scheduler.runFor(START_DURATION);
    }

    @Override
    public void afterEach(ExtensionContext context) {
        cluster.getNodes().forEach(SimulatedNode::killProcess);
    }

    SimulatedCluster getCluster() {
        return cluster;
    }

    /** Cuts the link between the sites, and returns the action that heals it. */
    Runnable cutLink() {
        return cluster.getNetwork().addRule((sender, receiver, _) -> sender.site() != receiver.site());
    }

    /** Forces a recovery of every partition of {@code site} on its leader, with nodes 1 to 3 as the members. */
    void forceRecovery(Site site) {
        for (int partition = 0; partition < cluster.getSettings().partitionCount(); partition++) {
            var group = new GroupId(site, partition);
            cluster.findLeader(group)
                    .orElseThrow()
                    .process()
                    .deliverInput(
                            partition, shard -> shard.getRaft().forceRecovery(group.partition(), List.of(1, 2, 3)));
        }
    }

    Response putDocument(Site site, int index) {
        return executeRequest(site, createPut(index));
    }

    Request createPut(int index) {
        byte[] body = new byte[BODY_BYTES];
        scheduler.getRandom().nextBytes(body);
        return new Request.Write(createKey(index), new Update.Put(0, body), Condition.NONE);
    }

    Response getDocument(Site site, int index) {
        return executeRequest(site, new Request.Get(createKey(index), true));
    }

    /** Sends {@code request} to its leader, and repeats it after a change of leader or an overload. */
    Response executeRequest(Site site, Request request) {
        var response = new AtomicReference<Response>();
        waitUntil(() -> {
            response.set(sendRequest(site, request));
            return !hasError(response.get(), ErrorCode.NOT_LEADER) && !hasError(response.get(), ErrorCode.OVERLOADED);
        });
        return response.get();
    }

    /** Sends {@code request} to its leader once. */
    Response sendRequest(Site site, Request request) {
        var group = cluster.getGroup(site, request.key());
        var response = new AtomicReference<Response>();
        waitUntil(() -> cluster.findLeader(group).isPresent());
        cluster.findLeader(group)
                .orElseThrow()
                .process()
                .deliverInput(group.partition(), shard -> shard.submitRequest(request, response::set));
        waitUntil(() -> response.get() != null);
        return response.get();
    }

    void waitUntilQuiescent() {
        try {
            waitUntil(() -> Quiescence.findBusyGroup(cluster).isEmpty());
        } catch (AssertionError timeout) {
            var group = Quiescence.findBusyGroup(cluster).orElseThrow(() -> timeout);
            throw new AssertionError(String.join("\n", Quiescence.describeReplicas(cluster, group)), timeout);
        }
    }

    void waitUntil(BooleanSupplier condition) {
        long deadlineNanos = scheduler.getNowNanos() + TIMEOUT.toNanos();
        while (!condition.getAsBoolean()) {
            assertThat(scheduler.getNowNanos())
                    .as("time of waiting for the condition")
                    .isLessThan(deadlineNanos);
            scheduler.runFor(STEP);
        }
    }

    static Key createKey(int index) {
        return Key.of("pallet-" + index);
    }

    static boolean hasError(Response response, ErrorCode code) {
        return response instanceof Response.Failure failure && failure.code() == code;
    }
}
