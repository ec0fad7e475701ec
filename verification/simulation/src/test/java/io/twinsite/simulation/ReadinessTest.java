package io.twinsite.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Site;
import io.twinsite.shard.Readiness;
import io.twinsite.simulation.cluster.ClusterSettings;
import io.twinsite.simulation.cluster.GroupId;
import io.twinsite.simulation.cluster.Replica;
import io.twinsite.simulation.cluster.Scheduler;
import io.twinsite.simulation.cluster.SimulatedCluster;
import io.twinsite.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class ReadinessTest {
    @Test
    void countsReplicaThatNodeHasNotOpened() {
        var scheduler = new Scheduler(1);
        var cluster = new SimulatedCluster(scheduler, ClusterSettings.drawSettings(scheduler, 6));
        cluster.getNodes().forEach(SimulatedNode::startProcess);
        scheduler.runFor(Duration.ofSeconds(10));
        List<SimulatedNode> holders = cluster.listReplicas(new GroupId(Site.EAST, 0)).stream()
                .map(Replica::node)
                .toList();

        for (SimulatedNode node : cluster.getNodes(Site.EAST)) {
            var missingCount = new AtomicLong();
            node.getProcess()
                    .deliverToAllShards(
                            shard -> missingCount.addAndGet(Readiness.countMissingReplicas(shard, List.of(0))));

            assertThat(missingCount).hasValue(holders.contains(node) ? 0 : 1);
        }
    }
}
