package io.twinsite.simulation;

import static io.twinsite.model.Site.EAST;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Document;
import io.twinsite.model.Mutation;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.shard.StoreSettings;
import io.twinsite.raft.GroupStatus.BlockedCause;
import io.twinsite.simulation.cluster.GroupId;
import io.twinsite.simulation.cluster.Replica;
import io.twinsite.simulation.cluster.SimulatedCluster;
import io.twinsite.simulation.cluster.SimulatedNode;
import io.twinsite.storage.keyvalue.KeySpace;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Checks what a replica keeps while a snapshot or a forced recovery replaces it. */
class ReplicaReplacementTest {
    @RegisterExtension
    final ScenarioCluster scenario = new ScenarioCluster(StoreSettings.DEFAULTS);

    private final SimulatedCluster cluster = scenario.getCluster();
    private final GroupId group = cluster.getGroup(EAST, ScenarioCluster.createKey(0));
    private final SimulatedNode staleNode = cluster.getNodes(EAST).getLast();
    private final List<SimulatedNode> currentNodes = cluster.getNodes(EAST).subList(0, 2);
    private int nextKeyIndex;

    @Test
    void keepsOldStateIfSenderDiesDuringSnapshot() {
        // A log that still began at its first entry would restore the state by itself.
        putDocuments(200, true);
        scenario.waitUntilQuiescent();
        List<Document> expectedDocuments = getReplica(staleNode).listDocuments();
        startSnapshot();
        scenario.waitUntil(() -> listStaleNodeFiles().contains(group.partition() + ".snapshot-partial")
                || getReplica(staleNode).partition().getAppliedIndex() == 0);

        currentNodes.forEach(SimulatedNode::cutPower);
        recoverOnStaleNode();

        assertThat(getReplica(staleNode).listDocuments()).isEqualTo(expectedDocuments);
        scenario.waitUntil(() -> listStaleNodeFiles().stream().noneMatch(name -> name.contains("snapshot")));
    }

    @Test
    void completesInstallAfterPowerLossWithoutSender() {
        putDocuments(5, true);
        List<Document> expectedDocuments = startSnapshot();
        scenario.waitUntil(() -> getReplica(staleNode).partition().getAppliedIndex() == 0);
        cluster.getScheduler().runFor(Duration.ofMillis(20));

        cluster.getNodes(EAST).forEach(SimulatedNode::cutPower);
        staleNode.startProcess();
        recoverOnStaleNode();

        assertThat(getReplica(staleNode).listDocuments()).isEqualTo(expectedDocuments);
    }

    @Test
    void returningReplicasSaveAcknowledgedWritesThatSurvivorLacked() {
        scenario.cutLink();
        staleNode.cutPower();
        putDocuments(5, true);
        cluster.getScheduler().runFor(Duration.ofSeconds(1));
        currentNodes.forEach(node -> node.getProcess().getEngineEnvironment().setFlushStalled(true));
        putDocuments(5, true);
        List<Document> expectedDocuments =
                cluster.findLeader(group).orElseThrow().listDocuments();
        currentNodes.forEach(SimulatedNode::cutPower);
        staleNode.startProcess();
        recoverOnStaleNode();

        currentNodes.forEach(SimulatedNode::startProcess);

        for (SimulatedNode node : currentNodes) {
            scenario.waitUntil(() -> !getReplica(node).getRaftStatus().hasData());
            assertThat(node.getSalvage().listWrites())
                    .extracting((Mutation write) -> List.of(write.key(), write.version(), write.content()))
                    .hasSize(10)
                    .containsExactlyInAnyOrderElementsOf(expectedDocuments.stream()
                            .map(document ->
                                    List.of(document.key(), document.metadata().version(), document.content()))
                            .toList());
        }
    }

    @Test
    void savesNoWriteThatOtherSiteHasAcknowledged() {
        staleNode.cutPower();
        currentNodes.forEach(node -> node.getProcess().getEngineEnvironment().setFlushStalled(true));
        putDocuments(5, true);
        cluster.getScheduler().runFor(Duration.ofSeconds(5));
        currentNodes.forEach(SimulatedNode::cutPower);
        staleNode.startProcess();
        recoverOnStaleNode();

        currentNodes.forEach(SimulatedNode::startProcess);

        for (SimulatedNode node : currentNodes) {
            scenario.waitUntil(() -> !getReplica(node).getRaftStatus().hasData());
            assertThat(node.getSalvage().listWrites()).isEmpty();
        }
        scenario.waitUntil(() -> getReplica(staleNode).listDocuments().size() == 5);
    }

    @Test
    void boundsWalBesidePartitionWithoutIntactReplica() {
        putDocuments(200, true);
        byte[] headerKey = new KeySpace(group.partition(), KeySpace.PARTITION_STATE).getStartKey();
        cluster.getNodes(EAST).forEach(SimulatedNode::cutPower);
        cluster.getNodes(EAST).forEach(node -> node.getDisks().engine().store().damageValue(headerKey));
        cluster.getNodes(EAST).forEach(SimulatedNode::startProcess);
        cluster.getScheduler().runFor(Duration.ofSeconds(5));
        var expectedStatus = getReplica(staleNode).getRaftStatus();

        putDocuments(600, false);

        assertThat(expectedStatus.blockedCause()).isEqualTo(BlockedCause.DATA_DAMAGED);
        assertThat(getReplica(staleNode).getRaftStatus()).isEqualTo(expectedStatus);
        assertThat(staleNode.getProcess().getWalBytes()).isLessThan(640 << 10);
    }

    /** Restarts the stale node behind the start of the others' logs, and returns their documents. */
    private List<Document> startSnapshot() {
        cluster.getScheduler().runFor(Duration.ofSeconds(1));
        staleNode.cutPower();
        putDocuments(1_000, true);
        LogCompaction.compactLog(scenario, group);
        staleNode.startProcess();
        return cluster.findLeader(group).orElseThrow().listDocuments();
    }

    private void recoverOnStaleNode() {
        staleNode
                .getProcess()
                .deliverInput(
                        group.partition(),
                        shard -> shard.getRaft()
                                .forceRecovery(
                                        group.partition(),
                                        List.of(staleNode.getId().number())));
        scenario.waitUntil(() -> getReplica(staleNode).partition().isLeader());
    }

    private void putDocuments(int documentCount, boolean isInGroup) {
        for (int count = 0; count < documentCount; nextKeyIndex++) {
            if (cluster.getGroup(EAST, ScenarioCluster.createKey(nextKeyIndex)).equals(group) == isInGroup) {
                assertThat(scenario.putDocument(EAST, nextKeyIndex)).isInstanceOf(Response.Written.class);
                count++;
            }
        }
    }

    private List<String> listStaleNodeFiles() {
        return staleNode.getDisks().engine().segmentDisk().listFiles();
    }

    private Replica getReplica(SimulatedNode node) {
        return cluster.listReplicas(group).stream()
                .filter(replica -> replica.node() == node)
                .findFirst()
                .orElseThrow();
    }
}
