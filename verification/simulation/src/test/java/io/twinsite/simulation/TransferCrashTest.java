package io.twinsite.simulation;

import static io.twinsite.model.Site.EAST;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.partition.shard.StoreSettings;
import io.twinsite.raft.GroupStatus.FollowerStatus;
import io.twinsite.raft.RaftSettings;
import io.twinsite.simulation.cluster.GroupId;
import io.twinsite.simulation.cluster.NodeDisks;
import io.twinsite.simulation.cluster.Replica;
import io.twinsite.simulation.cluster.SimulatedCluster;
import io.twinsite.simulation.cluster.SimulatedNode;
import io.twinsite.storage.wal.WalOptions;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One end of a transfer loses power in the middle of it. The scenario's invariants check every write and all replicas. */
class TransferCrashTest {
    private static final int DOCUMENT_COUNT = 400;

    enum Disk {
        CURRENT,
        EMPTY,
        OLD
    }

    @RegisterExtension
    final ScenarioCluster scenario = new ScenarioCluster(
            StoreSettings.DEFAULTS,
            new RaftSettings(ScenarioCluster.PARTITION_COUNT, 500, 16 << 10, 64 << 10, 4 << 10, 4),
            new WalOptions(1, 64 << 10, 4));

    private final SimulatedCluster cluster = scenario.getCluster();
    private final SimulatedNode receiver = cluster.getNodes(EAST).getLast();
    private final GroupId group = cluster.getGroup(EAST, ScenarioCluster.createKey(0));

    @ParameterizedTest
    @CsvSource({"CURRENT,true", "CURRENT,false", "EMPTY,true", "EMPTY,false", "OLD,true", "OLD,false"})
    void convergesAfterPowerLossDuringTransfer(Disk disk, boolean isReceiverKilled) {
        putDocuments(0, DOCUMENT_COUNT / 2);
        scenario.waitUntilQuiescent();
        NodeDisks oldDisks =
                receiver.getDisks().copyDurableState(cluster.getScheduler().getRandom());
        putDocuments(0, DOCUMENT_COUNT);
        LogCompaction.compactLog(scenario, group);
        receiver.cutPower();
        switch (disk) {
            case CURRENT -> putDocuments(0, DOCUMENT_COUNT / 2);
            case EMPTY -> receiver.replaceDisks(NodeDisks.createEmpty(cluster.getSettings()));
            case OLD -> receiver.replaceDisks(oldDisks);
        }
        putDocuments(0, 10);
        Replica source = cluster.findLeader(group).orElseThrow();
        long initialIndex = findFollower(source).matchIndex();

        receiver.startProcess();
        scenario.waitUntil(() -> disk == Disk.CURRENT
                ? findFollower(source).matchIndex() > initialIndex
                : findFollower(source).isReceivingSnapshot());
        cluster.getScheduler().runFor(Duration.ofMillis(40));
        assertThat(findFollower(source).isCaughtUp()).isFalse();
        assertThat(findFollower(source).isReceivingSnapshot()).isEqualTo(disk != Disk.CURRENT);
        SimulatedNode victim = isReceiverKilled ? receiver : source.node();
        victim.cutPower();
        victim.startProcess();
        putDocuments(DOCUMENT_COUNT, DOCUMENT_COUNT + 20);
        scenario.waitUntilQuiescent();

        List<Replica> replicas = cluster.listReplicas(group);
        assertThat(replicas)
                .hasSize(3)
                .allSatisfy(replica -> assertThat(replica.listDocuments())
                        .hasSizeGreaterThan(DOCUMENT_COUNT / ScenarioCluster.PARTITION_COUNT / 2)
                        .isEqualTo(replicas.getFirst().listDocuments()));
    }

    private void putDocuments(int firstIndex, int endIndex) {
        IntStream.range(firstIndex, endIndex).forEach(index -> scenario.putDocument(EAST, index));
    }

    private FollowerStatus findFollower(Replica leader) {
        return leader.getRaftStatus().followers().stream()
                .filter(follower -> follower.nodeId() == receiver.getId().number())
                .findFirst()
                .orElseThrow();
    }
}
