package io.twinsite.simulation;

import static io.twinsite.model.Site.EAST;
import static io.twinsite.model.Site.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.ConflictRecord;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.shard.StoreSettings;
import io.twinsite.simulation.cluster.GroupId;
import io.twinsite.simulation.cluster.NodeDisks;
import io.twinsite.simulation.cluster.SimulatedCluster;
import io.twinsite.simulation.cluster.SimulatedNode;
import io.twinsite.testing.ExpectedFailure;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** All nodes of east fail at once. */
class SiteOutageTest {
    @RegisterExtension
    final ScenarioCluster scenario = new ScenarioCluster(StoreSettings.DEFAULTS);

    private final SimulatedCluster cluster = scenario.getCluster();
    private final List<SimulatedNode> eastNodes = cluster.getNodes(EAST);
    private final GroupId group = cluster.getGroup(EAST, ScenarioCluster.createKey(0));

    @Test
    @ExpectedFailure(messagePattern = "conflict records after the loss")
    void keepsConflictRecordAfterLossOfAllDisks() {
        Runnable healLink = scenario.cutLink();
        scenario.putDocument(WEST, 0);
        scenario.putDocument(EAST, 0);
        healLink.run();
        scenario.waitUntilQuiescent();
        assertThat(listConflictsOfBothSites()).hasSize(1);

        eastNodes.forEach(node -> node.replaceDisks(NodeDisks.createEmpty(cluster.getSettings())));
        eastNodes.forEach(SimulatedNode::startProcess);
        scenario.waitUntil(() -> scenario.getDocument(EAST, 0) instanceof Response.Found);
        scenario.waitUntilQuiescent();

        assertThat(listConflictsOfBothSites())
                .as("conflict records after the loss")
                .hasSize(1);
    }

    @Test
    void appliesDeferredWriteIfLockExpiredDuringPowerLoss() {
        deferWriteBehindLock();

        cutPowerFor(Duration.ofSeconds(40));
        cluster.getScheduler().runFor(Duration.ofSeconds(10));

        assertThat(countDeferredWrites())
                .as("deferred writes 10 s after the partition's return")
                .isZero();
    }

    @Test
    @ExpectedFailure(messagePattern = "deferred writes without the link")
    void appliesDeferredWriteIfLockExpiredDuringPowerLossWithoutLink() {
        deferWriteBehindLock();
        var _ = scenario.cutLink();

        cutPowerFor(Duration.ofSeconds(40));
        cluster.getScheduler().runFor(Duration.ofSeconds(10));

        assertThat(countDeferredWrites()).as("deferred writes without the link").isZero();
    }

    @Test
    void keepsLockForItsDurationIfAllClocksStepDuringPowerLoss() {
        var scheduler = cluster.getScheduler();
        long expiryNanos = deferWriteBehindLock() + Duration.ofSeconds(30).toNanos();
        cluster.getNodes().forEach(node -> node.stepClock(Duration.ofHours(1).toNanos()));

        cutPowerFor(Duration.ofSeconds(15));

        scheduler.runFor(Duration.ofNanos(expiryNanos - scheduler.getNowNanos()));
        assertThat(countDeferredWrites())
                .as("deferred writes at the lock's expiry")
                .isOne();
        scheduler.runFor(Duration.ofSeconds(10));
        assertThat(countDeferredWrites())
                .as("deferred writes 10 s after the lock's expiry")
                .isZero();
    }

    /** Returns the time of the lock request. */
    private long deferWriteBehindLock() {
        scenario.putDocument(EAST, 0);
        scenario.waitUntilQuiescent();
        long requestNanos = cluster.getScheduler().getNowNanos();
        scenario.executeRequest(EAST, new Request.Lock(ScenarioCluster.createKey(0), 30_000));
        scenario.putDocument(WEST, 0);
        scenario.waitUntil(() -> countDeferredWrites() == 1);
        return requestNanos;
    }

    private void cutPowerFor(Duration downtime) {
        eastNodes.forEach(SimulatedNode::cutPower);
        cluster.getScheduler().runFor(downtime);
        eastNodes.forEach(SimulatedNode::startProcess);
        scenario.waitUntil(() -> cluster.findLeader(group).isPresent());
    }

    private long countDeferredWrites() {
        return cluster.findLeader(group).orElseThrow().getQueries().getStatus().deferredCount();
    }

    private List<ConflictRecord> listConflictsOfBothSites() {
        return Stream.of(group, group.getPeer())
                .flatMap(id -> cluster.findLeader(id).orElseThrow().listConflicts().stream())
                .toList();
    }
}
