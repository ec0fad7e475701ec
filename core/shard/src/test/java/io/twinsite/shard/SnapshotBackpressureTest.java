package io.twinsite.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.ClusterVersion;
import io.twinsite.model.Key;
import io.twinsite.model.NodeClock;
import io.twinsite.model.ShardId;
import io.twinsite.model.Site;
import io.twinsite.partition.api.Condition;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Update;
import io.twinsite.partition.compression.CompressionSettings;
import io.twinsite.partition.compression.DictionaryRegistry;
import io.twinsite.partition.shard.StoreSettings;
import io.twinsite.raft.Membership;
import io.twinsite.raft.RaftSettings;
import io.twinsite.recovery.LeaderRecovery;
import io.twinsite.replicator.api.ReplicatorSettings;
import io.twinsite.shard.health.NodeHealth;
import io.twinsite.shard.peer.NodeId;
import io.twinsite.shard.peer.ShardTransport;
import io.twinsite.shard.routing.LeaderDirectory;
import io.twinsite.shard.space.RetentionPolicy;
import io.twinsite.storage.EngineOptions;
import io.twinsite.storage.memory.MemoryDisk;
import io.twinsite.storage.memory.MemoryEngine;
import io.twinsite.storage.wal.WalOptions;
import io.twinsite.storage.wal.WriteAheadLog;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class SnapshotBackpressureTest implements NodeClock {
    private static final int BODY_BYTES = 200 << 10;

    private record Node(Shard shard, WriteAheadLog wal, MemoryEngine engine) {}

    private final SplittableRandom random = new SplittableRandom(1);
    private final Map<Integer, Node> nodes = new TreeMap<>();
    private final ArrayDeque<Runnable> deliveries = new ArrayDeque<>();
    private long nowNanos;

    @Test
    void stopsAcceptingChunksWhileEngineIsUnderPressure() {
        List.of(1, 2, 3).forEach(this::startEmptyNode);
        runTicks(500);
        LeaderRecovery.of(nodes.get(1).shard().findPartition(0))
                .getOutboundHandshake()
                .serveEmpty(() -> {});
        for (int index = 0; index < 2000; index++) {
            var write =
                    new Request.Write(Key.of("key-" + index), new Update.Put(0, createRandomBody()), Condition.NONE);
            nodes.get(1).shard().submitRequest(write, _ -> {});
            runTicks(1);
        }
        runTicks(100);

        startEmptyNode(3);
        MemoryEngine engine = nodes.get(3).engine();
        engine.setFlushStalled(true);
        runTicks(6000);

        long documentCount = engine.getPartition(0)
                .getDocuments()
                .scanMetadata(0, 10_000)
                .documents()
                .size();
        assertThat(engine.getShard(0).isNearPressure()).isTrue();
        assertThat((documentCount * BODY_BYTES) >> 20).as("unflushed MiB").isLessThan(160);

        engine.setFlushStalled(false);
        runTicks(6000);

        assertThat(engine.getPartition(0).getAppliedIndex())
                .isEqualTo(nodes.get(1).engine().getPartition(0).getAppliedIndex());
    }

    @Override
    public long getWallNanos() {
        return 1_800_000_000_000_000_000L + nowNanos;
    }

    @Override
    public long getMonotonicNanos() {
        return nowNanos;
    }

    private void startEmptyNode(int number) {
        var self = new NodeId(Site.EAST, number);
        var wal = WriteAheadLog.open(new MemoryDisk(), new WalOptions(1, 1 << 20, 4));
        var engine = new MemoryEngine(EngineOptions.createDefault(1, 1));
        ShardTransport transport = (target, _, kind, buffer, length) -> {
            byte[] frame = Arrays.copyOf(buffer, length);
            deliveries.add(
                    () -> nodes.get(target.number()).shard().receiveFrame(self, ShardId.SINGLE, kind, frame, length));
        };
        var shard = new Shard(
                0,
                new ShardSettings(
                        self,
                        1,
                        1,
                        new RetentionPolicy(1L << 30, Long.MAX_VALUE),
                        RaftSettings.createDefault(1),
                        StoreSettings.DEFAULTS,
                        ReplicatorSettings.DEFAULTS),
                new ShardEnvironment(
                        this,
                        random.split(),
                        deliveries::add,
                        wal,
                        engine,
                        /* salvage= */ null,
                        new DictionaryRegistry(CompressionSettings.DEFAULTS, Runnable::run),
                        transport,
                        new LeaderDirectory(Site.EAST, 1),
                        new NodeHealth(),
                        new AtomicLong(),
                        ClusterVersion.createLatest()));
        shard.openReplicas(List.of(Membership.ofVoters(List.of(1, 2, 3), 1)));
        nodes.put(number, new Node(shard, wal, engine));
    }

    private static byte[] createRandomBody() {
        var body = new byte[BODY_BYTES];
        new SplittableRandom(1).nextBytes(body);
        return body;
    }

    private void runTicks(int tickCount) {
        for (int tick = 0; tick < tickCount; tick++) {
            nowNanos += 10_000_000;
            nodes.values().forEach(node -> node.shard().tick());
            for (int turn = 0; turn < 4; turn++) {
                nodes.values().forEach(SnapshotBackpressureTest::endTurn);
                while (!deliveries.isEmpty()) {
                    deliveries.remove().run();
                }
            }
        }
    }

    private static void endTurn(Node node) {
        node.shard().flush();
        if (node.wal().hasSubmittedBatches()) {
            node.wal().writeCommit();
            node.wal().syncCommit(_ -> node.shard().onWalSynced());
        }
    }
}
