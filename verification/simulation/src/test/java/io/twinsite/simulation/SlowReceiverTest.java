package io.twinsite.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Site;
import io.twinsite.model.StreamControls;
import io.twinsite.partition.api.Condition;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Update;
import io.twinsite.partition.shard.StoreSettings;
import io.twinsite.simulation.cluster.SimulatedCluster;
import io.twinsite.simulation.cluster.SimulatedNode;
import io.twinsite.simulation.workload.Profile;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Shards that are 100 times slower than a server's receive a burst of frames or requests. */
class SlowReceiverTest {
    @RegisterExtension
    final ScenarioCluster scenario = new ScenarioCluster(StoreSettings.DEFAULTS.withBacklogBudget(1 << 20));

    private final SimulatedCluster cluster = scenario.getCluster();

    /** The 170 KB of bodies behind the range arrive at once, and reading them outlasts the election timeout. */
    @Test
    void keepsLeadershipWhileReadingBurstOfFrames() {
        setStreamPaused(true);
        var put = new Request.Write(ScenarioCluster.createKey(0), new Update.Put(0, new byte[0]), Condition.NONE);
        IntStream.range(0, 2000).forEach(_ -> scenario.executeRequest(Site.EAST, put));
        IntStream.range(0, 600).forEach(_ -> scenario.putDocument(Site.EAST, 0));
        cluster.setCpuSlowdownFactor(Profile.OVERLOAD.getCpuSlowdownFactor());
        cluster.getNodes(Site.WEST).forEach(SimulatedNode::killProcess);
        cluster.getNodes(Site.WEST).forEach(SimulatedNode::startProcess);
        cluster.getScheduler().runFor(Duration.ofSeconds(20));
        long expectedTerm = getTargetTerm();

        setStreamPaused(false);
        cluster.getScheduler().runFor(Duration.ofSeconds(20));

        assertThat(getTargetTerm()).as("term after the range").isEqualTo(expectedTerm);
    }

    /** Accepting all the requests outlasts the election timeout. */
    @Test
    void keepsLeadershipWhileAcceptingBurstOfRequests() {
        scenario.putDocument(Site.WEST, 0);
        cluster.setCpuSlowdownFactor(Profile.OVERLOAD.getCpuSlowdownFactor());
        cluster.getNodes(Site.WEST).forEach(SimulatedNode::killProcess);
        cluster.getNodes(Site.WEST).forEach(SimulatedNode::startProcess);
        cluster.getScheduler().runFor(Duration.ofSeconds(20));
        long expectedTerm = getTargetTerm();
        var request = new Request.Get(ScenarioCluster.createKey(0), true);
        var group = cluster.getGroup(Site.WEST, request.key());
        var process = cluster.findLeader(group).orElseThrow().process();

        IntStream.range(0, 5000)
                .forEach(_ -> process.queueRequest(group.partition(), shard -> shard.submitRequest(request, _ -> {})));
        cluster.getScheduler().runFor(Duration.ofSeconds(20));

        assertThat(getTargetTerm()).as("term after the requests").isEqualTo(expectedTerm);
    }

    // After a cut of the link, the congestion window would start from its minimum.
    private void setStreamPaused(boolean isPaused) {
        var group = cluster.getGroup(Site.EAST, ScenarioCluster.createKey(0));
        var leader = cluster.findLeader(group).orElseThrow();
        var controls = new StreamControls(isPaused, StreamControls.UNLIMITED);
        leader.process()
                .deliverInput(
                        group.partition(),
                        _ -> leader.partition().getOutboundStream().setControls(controls, () -> {}));
    }

    private long getTargetTerm() {
        return cluster.listReplicas(cluster.getGroup(Site.WEST, ScenarioCluster.createKey(0)))
                .getFirst()
                .getRaftStatus()
                .term();
    }
}
