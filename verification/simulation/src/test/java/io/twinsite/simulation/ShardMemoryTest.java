package io.twinsite.simulation;

import static io.twinsite.model.Site.EAST;
import static io.twinsite.model.Site.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Document;
import io.twinsite.model.Site;
import io.twinsite.partition.Partition;
import io.twinsite.partition.api.Condition;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.api.Update;
import io.twinsite.partition.shard.StoreSettings;
import io.twinsite.raft.RaftSettings;
import io.twinsite.recovery.LeaderRecovery;
import io.twinsite.shard.Shard;
import io.twinsite.simulation.cluster.GroupId;
import io.twinsite.simulation.cluster.Scheduler;
import io.twinsite.simulation.cluster.SimulatedCluster;
import io.twinsite.storage.wal.WalOptions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ToLongFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Moves many times a shard's memory budget between nodes, in bodies that each exceed the share of background work. */
class ShardMemoryTest {
    private static final int PARTITION_COUNT = 64;
    private static final int DOCUMENT_COUNT = 96;
    private static final int BODY_BYTES = 160 << 10;
    private static final int MAX_PENDING_BYTES = 512 << 10;

    @RegisterExtension
    final ScenarioCluster scenario = new ScenarioCluster(
            StoreSettings.DEFAULTS.withMemoryBudgets(MAX_PENDING_BYTES, 4096).withEntryFragmentBytes(16 << 10),
            new RaftSettings(PARTITION_COUNT, 500, 128 << 10, 256 << 10, 64 << 10, 4),
            new WalOptions(1, MAX_PENDING_BYTES, 128));

    private final SimulatedCluster cluster = scenario.getCluster();
    private final Scheduler scheduler = cluster.getScheduler();

    @Test
    void rebuildLeavesMemoryOfIntactSiteToItsClients() {
        putDocuments(EAST);
        scenario.waitUntilQuiescent();
        var peakBytes = trackPeak(EAST, ShardMemoryTest::getPendingBytes);

        for (int partition = 0; partition < PARTITION_COUNT; partition++) {
            var leader = cluster.findLeader(new GroupId(WEST, partition)).orElseThrow();
            leader.process()
                    .deliverInput(
                            partition,
                            _ -> LeaderRecovery.of(leader.partition())
                                    .getOutboundHandshake()
                                    .startRebuild(() -> {}));
        }
        scheduler.runFor(Duration.ofSeconds(1));
        scenario.waitUntilQuiescent();

        assertThat(peakBytes).hasValueBetween(BODY_BYTES, MAX_PENDING_BYTES);
        assertDocuments(WEST);
    }

    @Test
    void followerThatCommitsNeedCatchesUpWithinBudget() {
        var nodes = cluster.getNodes(EAST);
        var laggingId = nodes.getFirst().getId();
        var reconnect = cluster.getNetwork()
                .addRule((sender, receiver, _) -> sender.equals(laggingId) || receiver.equals(laggingId));
        scheduler.runFor(Duration.ofSeconds(3));
        putDocuments(EAST);
        var peakBytes = trackPeak(
                EAST,
                shard -> shard.getPartitions().stream()
                        .mapToLong(Partition::getFragmentBytes)
                        .sum());

        nodes.get(1).killProcess();
        reconnect.run();
        scheduler.runFor(Duration.ofSeconds(10));
        assertDocuments(EAST);
        nodes.get(1).startProcess();
        scenario.waitUntilQuiescent();

        assertThat(peakBytes).hasValueBetween(1, MAX_PENDING_BYTES);
        assertThat(cluster.getGroups())
                .allSatisfy(group -> assertThat(cluster.listReplicas(group))
                        .extracting(replica -> replica.listDocuments().stream()
                                .map(Document::content)
                                .toList())
                        .hasSize(3)
                        .containsOnly(cluster.findLeader(group).orElseThrow().listDocuments().stream()
                                .map(Document::content)
                                .toList()));
    }

    @Test
    void refusesNoSmallWriteWhileLargeDocumentsConflict() {
        Runnable healLink = scenario.cutLink();
        putDocuments(EAST);
        putDocuments(WEST);

        assertCatchUpRefusesNoSmallWrite(healLink);
    }

    /** The target cannot tell from a message's size that it will copy a large winner. */
    @Test
    void refusesNoSmallWriteWhileSmallWritesLoseToLargeDocuments() {
        Runnable healLink = scenario.cutLink();
        for (int index = 0; index < DOCUMENT_COUNT; index++) {
            scenario.putDocument(EAST, index);
        }
        putDocuments(WEST);

        assertCatchUpRefusesNoSmallWrite(healLink);
    }

    private void assertCatchUpRefusesNoSmallWrite(Runnable healLink) {
        scheduler.runFor(Duration.ofSeconds(5));
        var failures = new ArrayList<Response>();

        healLink.run();
        for (int index = 0; index < 3000; index++) {
            submitSmallWrite(index % 2 == 0 ? EAST : WEST, DOCUMENT_COUNT + index, failures);
            scheduler.runFor(Duration.ofMillis(5));
        }
        scenario.waitUntilQuiescent();

        assertThat(failures).isEmpty();
    }

    private void submitSmallWrite(Site site, int keyIndex, List<Response> failures) {
        var put =
                new Request.Write(ScenarioCluster.createKey(keyIndex), new Update.Put(0, new byte[1]), Condition.NONE);
        var group = cluster.getGroup(site, put.key());
        cluster.findLeader(group)
                .orElseThrow()
                .process()
                .deliverInput(
                        group.partition(),
                        shard -> shard.submitRequest(put, response -> {
                            if (response instanceof Response.Failure) {
                                failures.add(response);
                            }
                        }));
    }

    private static long getPendingBytes(Shard shard) {
        return shard.getStoreContext().getResourceLimits().getPendingBytes();
    }

    /** Returns the maximum of {@code gauge} over the shards of {@code site}, which is sampled every millisecond. */
    private AtomicLong trackPeak(Site site, ToLongFunction<Shard> gauge) {
        var peak = new AtomicLong();
        sampleRepeatedly(() -> cluster.listReplicas(new GroupId(site, 0))
                .forEach(replica -> peak.accumulateAndGet(gauge.applyAsLong(replica.getShard()), Math::max)));
        return peak;
    }

    private void sampleRepeatedly(Runnable sampler) {
        sampler.run();
        scheduler.scheduleAfter(Duration.ofMillis(1).toNanos(), () -> sampleRepeatedly(sampler));
    }

    private void putDocuments(Site site) {
        for (int index = 0; index < DOCUMENT_COUNT; index++) {
            var put = new Update.Put(0, createBody(index));
            assertThat(scenario.executeRequest(
                            site, new Request.Write(ScenarioCluster.createKey(index), put, Condition.NONE)))
                    .isInstanceOf(Response.Written.class);
        }
    }

    private void assertDocuments(Site site) {
        for (int index = 0; index < DOCUMENT_COUNT; index++) {
            var found = (Response.Found) scenario.getDocument(site, index);
            assertThat(found.document().content().body()).isEqualTo(createBody(index));
        }
    }

    private static byte[] createBody(int index) {
        byte[] body = new byte[BODY_BYTES];
        new SplittableRandom(index).nextBytes(body);
        return body;
    }
}
