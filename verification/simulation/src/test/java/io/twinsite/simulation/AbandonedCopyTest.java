package io.twinsite.simulation;

import static io.twinsite.model.Site.EAST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinsite.model.ConflictRecord;
import io.twinsite.partition.shard.StoreSettings;
import io.twinsite.simulation.check.Invariants;
import io.twinsite.simulation.cluster.GroupId;
import io.twinsite.simulation.cluster.NodeDisks;
import io.twinsite.simulation.cluster.Replica;
import io.twinsite.simulation.cluster.SimulatedCluster;
import io.twinsite.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Tests the checker with a leader's uncommitted write, on a disk that returns after an older copy. */
class AbandonedCopyTest {
    private static final int KEY_INDEX = 0;
    private static final Duration SETTLING_DURATION = Duration.ofSeconds(10);

    @RegisterExtension
    final ScenarioCluster scenario = new ScenarioCluster(StoreSettings.DEFAULTS);

    private final SimulatedCluster cluster = scenario.getCluster();
    private final Invariants invariants = new Invariants(cluster);
    private final GroupId group = cluster.getGroup(EAST, ScenarioCluster.createKey(KEY_INDEX));
    private SimulatedNode node;

    @BeforeEach
    void salvageUncommittedWrite() {
        cluster.setApplyListener(invariants::onEntriesApplied);
        cluster.enableSalvageForwarders();
        scenario.putDocument(EAST, KEY_INDEX);
        cluster.getScheduler().runFor(SETTLING_DURATION);
        Replica leader = cluster.findLeader(group).orElseThrow();
        node = leader.node();
        NodeDisks olderCopy = copyDisks();
        Runnable healNode = cluster.getNetwork()
                .addRule((sender, receiver, _) -> sender.equals(node.getId()) || receiver.equals(node.getId()));
        leader.process()
                .deliverInput(group.partition(), shard -> shard.submitRequest(scenario.createPut(KEY_INDEX), _ -> {}));
        cluster.getScheduler().runFor(Duration.ofMillis(100));
        NodeDisks newerCopy = copyDisks();
        cluster.getNodes(EAST).forEach(SimulatedNode::cutPower);
        healNode.run();
        restartWithDisks(olderCopy);
        scenario.putDocument(EAST, KEY_INDEX);
        restartWithDisks(newerCopy);
        assertThat(listConflicts()).extracting(ConflictRecord::reason).containsExactly(ConflictRecord.Reason.RECOVERY);
    }

    @Test
    void acceptsRecordAfterAbandonedCopy() {
        node.recordAbandonedCopy();

        invariants.onQuiescence();
    }

    @Test
    void rejectsRecordWithoutAbandonedCopy() {
        assertThatThrownBy(invariants::onQuiescence).hasMessageContaining("although no site went backward");
    }

    private NodeDisks copyDisks() {
        return node.getDisks().copyDurableState(cluster.getScheduler().getRandom());
    }

    private void restartWithDisks(NodeDisks disks) {
        node.replaceDisks(disks);
        cluster.getNodes(EAST).forEach(SimulatedNode::startProcess);
        cluster.getScheduler().runFor(SETTLING_DURATION);
    }

    private List<ConflictRecord> listConflicts() {
        return cluster.findLeader(group).orElseThrow().listConflicts();
    }
}
