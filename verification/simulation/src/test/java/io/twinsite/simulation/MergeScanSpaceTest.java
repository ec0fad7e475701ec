package io.twinsite.simulation;

import static io.twinsite.model.Site.EAST;
import static io.twinsite.model.Site.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Mutation;
import io.twinsite.partition.api.Condition;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.api.Update;
import io.twinsite.partition.shard.StoreSettings;
import io.twinsite.raft.RaftSettings;
import io.twinsite.simulation.cluster.NodeDisks;
import io.twinsite.simulation.cluster.Replica;
import io.twinsite.simulation.cluster.Scheduler;
import io.twinsite.simulation.cluster.SimulatedCluster;
import io.twinsite.simulation.cluster.SimulatedNode;
import io.twinsite.simulation.cluster.SimulatedVolume;
import io.twinsite.storage.wal.WalOptions;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** East recovers from west, which holds every document and whose disks are below their reserve. */
class MergeScanSpaceTest {
    private static final int PARTITION_COUNT = 64;
    private static final int DOCUMENT_COUNT = 64;
    private static final long FREE_BYTES = SimulatedVolume.RESERVE.reserveBytes() * 95 / 100;

    @RegisterExtension
    final ScenarioCluster scenario = new ScenarioCluster(
            StoreSettings.DEFAULTS.withMemoryBudgets(256 << 10, 4096),
            RaftSettings.createDefault(PARTITION_COUNT),
            new WalOptions(4, 64 << 10, 4));

    private final SimulatedCluster cluster = scenario.getCluster();
    private final Scheduler scheduler = cluster.getScheduler();

    @Test
    void scansDocumentsThatFitInFreeSpace() {
        recoverEastBesideFullWest(2 << 10);
    }

    @Test
    void limitsScanToFreeSpace() {
        recoverEastBesideFullWest(8 << 10);
    }

    @Test
    void repeatsUnsentPageAfterFailover() {
        fillWest(2 << 10);
        var group = cluster.getGroup(WEST, ScenarioCluster.createKey(0));
        cluster.getNodes(EAST).forEach(node -> node.replaceDisks(NodeDisks.createEmpty(cluster.getSettings())));
        cluster.getNodes(EAST).forEach(SimulatedNode::startProcess);
        Replica leader = cluster.findLeader(group).orElseThrow();
        // The rule drops the frames that would carry the page, from the moment of its commit.
        Runnable healLink = cluster.getNetwork()
                .addRule((sender, receiver, _) -> sender.site() != receiver.site() && hasUnsentDocument(leader));
        scenario.waitUntil(() -> hasUnsentDocument(leader));
        healLink.run();

        leader.node().cutPower();
        scheduler.runFor(Duration.ofSeconds(5));
        leader.node().startProcess();

        assertEastHoldsAllDocuments();
    }

    private static boolean hasUnsentDocument(Replica leader) {
        var stream = leader.partition().getOutboundStream();
        return stream.readMutations(stream.getTrimmedSequence() + 1, Integer.MAX_VALUE).stream()
                .anyMatch(mutation -> mutation.kind() == Mutation.Kind.MERGE_DOCUMENT);
    }

    private void fillWest(int bodyBytes) {
        for (int index = 0; index < DOCUMENT_COUNT; index++) {
            byte[] body = new byte[bodyBytes];
            scheduler.getRandom().nextBytes(body);
            scenario.executeRequest(
                    EAST, new Request.Write(ScenarioCluster.createKey(index), new Update.Put(0, body), Condition.NONE));
        }
        scenario.waitUntilQuiescent();
        scheduler.runFor(Duration.ofSeconds(5));
        // The second limit takes the space that the nodes have freed in their logs.
        for (int round = 0; round < 2; round++) {
            cluster.getNodes(WEST).forEach(node -> node.getVolume().limitCapacity(FREE_BYTES));
            scheduler.runFor(Duration.ofSeconds(5));
        }
        assertThat(scheduler.getCoverage()).doesNotContainKey("disk.exhausted");
    }

    private void recoverEastBesideFullWest(int bodyBytes) {
        fillWest(bodyBytes);

        scenario.forceRecovery(EAST);
        // runFor does not return while a task waits for disk space, so the assertion is an event.
        scheduler.scheduleAfter(
                Duration.ofSeconds(10).toNanos(),
                () -> assertThat(scheduler.getCoverage().get("disk.exhausted"))
                        .as("writes that waited for disk space")
                        .isNull());
        scheduler.runFor(Duration.ofSeconds(11));

        assertEastHoldsAllDocuments();
    }

    private void assertEastHoldsAllDocuments() {
        scenario.waitUntilQuiescent();
        for (int index = 0; index < DOCUMENT_COUNT; index++) {
            assertThat(scenario.getDocument(EAST, index)).isInstanceOf(Response.Found.class);
        }
    }
}
