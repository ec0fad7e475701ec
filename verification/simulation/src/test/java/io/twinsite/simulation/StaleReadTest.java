package io.twinsite.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Site;
import io.twinsite.model.Version;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.shard.StoreSettings;
import io.twinsite.recovery.LeaderRecovery;
import io.twinsite.shard.placement.RecoveryPlanner;
import io.twinsite.simulation.cluster.GroupId;
import io.twinsite.simulation.cluster.NodeDisks;
import io.twinsite.simulation.cluster.Scheduler;
import io.twinsite.simulation.cluster.SimulatedCluster;
import io.twinsite.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** East loses a write that west holds. While west is reachable, east must not return the version before it. */
class StaleReadTest {
    private static final Request READ = new Request.Get(ScenarioCluster.createKey(0), true);

    @RegisterExtension
    final ScenarioCluster scenario = new ScenarioCluster(StoreSettings.DEFAULTS);

    private final SimulatedCluster cluster = scenario.getCluster();
    private final Scheduler scheduler = cluster.getScheduler();
    private final GroupId group = cluster.getGroup(Site.EAST, READ.key());
    private final List<SimulatedNode> nodes = cluster.getNodes(Site.EAST);
    private final Map<SimulatedNode, NodeDisks> oldDisks = new HashMap<>();

    @BeforeEach
    void writeOldVersion() {
        writeVersion();
        scenario.waitUntilQuiescent();
        nodes.forEach(node -> oldDisks.put(node, node.getDisks().copyDurableState(scheduler.getRandom())));
    }

    @Test
    void waitsForHandshakeAfterForcedRecoveryOfLaggingSurvivor() {
        SimulatedNode survivor = listOtherNodes(findLeaderNode()).getFirst();
        Version expectedVersion = writeVersionAndStopMajority(survivor);
        for (SimulatedNode node : listOtherNodes(survivor)) {
            node.replaceDisks(NodeDisks.createEmpty(cluster.getSettings()));
            node.startProcess();
        }
        survivor.getProcess().setPaused(false);
        scheduler.runFor(Duration.ofSeconds(3));

        RecoveryPlanner.planRecovery(cluster.collectReplicas(Site.EAST), node -> "rack-" + node)
                .forEach(order -> cluster.executeOrder(Site.EAST, order));

        assertThat(readVersion()).isEqualTo(expectedVersion);
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void waitsForHandshakeIfOldDisksJoinReplicaThatHasNotRestarted(boolean wasLeader, boolean isSecondDiskEmpty) {
        SimulatedNode survivor =
                wasLeader ? findLeaderNode() : listOtherNodes(findLeaderNode()).getFirst();
        // The survivor's log must be the longest.
        writeVersion();
        Version expectedVersion = writeVersionAndStopMajority(survivor);
        if (isSecondDiskEmpty) {
            oldDisks.put(listOtherNodes(survivor).getLast(), NodeDisks.createEmpty(cluster.getSettings()));
        }

        listOtherNodes(survivor).forEach(this::restoreNode);
        survivor.getProcess().setPaused(false);

        assertThat(readVersion()).isEqualTo(expectedVersion);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void waitsForSlowHandshakeAfterRestore(boolean hasFailover) {
        Version expectedVersion = writeVersion();
        delayFramesToWest(Duration.ofSeconds(2));

        nodes.forEach(SimulatedNode::killProcess);
        nodes.forEach(this::restoreNode);
        if (hasFailover) {
            SimulatedNode firstLeader = findLeaderNode();
            scheduler.runFor(Duration.ofMillis(1200));
            firstLeader.killProcess();
        }

        assertThat(readVersion()).isEqualTo(expectedVersion);
    }

    /** Only a leader answers handshakes. A survivor that has restarted holds the write only in its log. */
    @ParameterizedTest
    @CsvSource({"EAST, false", "EAST, true", "WEST, false", "WEST, true"})
    void returnsNoOldVersionAfterRestoreIfOtherSiteHasNoLeader(Site writingSite, boolean hasSurvivorRestarted) {
        Version expectedVersion = writeVersion(writingSite);
        List<SimulatedNode> stoppedNodes = cluster.getNodes(Site.WEST).subList(0, 2);
        stoppedNodes.forEach(SimulatedNode::killProcess);
        nodes.forEach(SimulatedNode::killProcess);
        if (hasSurvivorRestarted) {
            cluster.getNodes(Site.WEST).getLast().cutPower();
            cluster.getNodes(Site.WEST).getLast().startProcess();
        }

        nodes.forEach(this::restoreNode);
        scheduler.scheduleAfter(
                Duration.ofSeconds(10).toNanos(), () -> stoppedNodes.forEach(SimulatedNode::startProcess));

        assertThat(readVersion()).as("version beside a leaderless site").isEqualTo(expectedVersion);
    }

    @Test
    void servesAfterRestoreIfLinkFailsBesideLeaderlessSite() {
        writeVersion();
        cluster.getNodes(Site.WEST).subList(0, 2).forEach(SimulatedNode::killProcess);
        nodes.forEach(SimulatedNode::killProcess);
        nodes.forEach(this::restoreNode);
        scheduler.runFor(Duration.ofSeconds(10));
        assertThat(scenario.sendRequest(Site.EAST, READ)).isInstanceOf(Response.Failure.class);
        assertThat(scenario.sendRequest(Site.EAST, scenario.createPut(0))).isInstanceOf(Response.Written.class);
        var handshake = LeaderRecovery.of(
                        cluster.findLeader(group).orElseThrow().partition())
                .getOutboundHandshake();
        assertThat(handshake.isAwaitingPeerLeader()).isTrue();

        scenario.cutLink();

        assertThat(measureReadDuration()).isLessThan(Duration.ofSeconds(4));
        assertThat(handshake.isAwaitingPeerLeader()).isFalse();
    }

    @Test
    void servesEmptyOnRequestBesideLeaderlessSite() {
        cluster.getNodes(Site.WEST).subList(0, 2).forEach(SimulatedNode::killProcess);
        nodes.forEach(SimulatedNode::killProcess);
        nodes.forEach(node -> node.replaceDisks(NodeDisks.createEmpty(cluster.getSettings())));
        nodes.forEach(SimulatedNode::startProcess);
        scheduler.runFor(Duration.ofSeconds(10));

        var leader = cluster.findLeader(group).orElseThrow();
        leader.process()
                .deliverInput(
                        group.partition(),
                        _ -> LeaderRecovery.of(leader.partition())
                                .getOutboundHandshake()
                                .serveEmpty(() -> {}));
        scheduler.runFor(Duration.ofSeconds(1));
        writeVersion();

        assertThat(scenario.sendRequest(Site.EAST, READ)).isInstanceOf(Response.Found.class);
    }

    @Test
    void waitsOneSecondAfterRestartWithoutLink() {
        scenario.cutLink();
        restartSite();

        assertThat(measureReadDuration()).isLessThan(Duration.ofMillis(1100));
    }

    @Test
    void servesAfterRestartIfOtherSiteHasNoLeader() {
        SimulatedNode remoteLeader = cluster.findLeader(cluster.getGroup(Site.WEST, READ.key()))
                .orElseThrow()
                .node();
        cluster.getNodes(Site.WEST).stream()
                .filter(node -> node != remoteLeader)
                .forEach(SimulatedNode::killProcess);
        restartSite();

        assertThat(measureReadDuration()).isLessThan(Duration.ofMillis(3500));
    }

    @Test
    void servesAfterRestartIfLinkDeliversOnlyInboundFrames() {
        delayFramesToWest(Duration.ofMinutes(5));
        restartSite();

        assertThat(measureReadDuration()).isLessThan(Duration.ofMillis(3500));
    }

    @Test
    void servesAtOnceAfterFailoverThatFollowsRestartOfOneReplica() {
        SimulatedNode leader = findLeaderNode();
        SimulatedNode follower = listOtherNodes(leader).getFirst();
        follower.killProcess();
        follower.startProcess();
        scheduler.runFor(Duration.ofSeconds(5));
        scenario.cutLink();
        leader.killProcess();

        assertThat(measureReadDuration()).isLessThan(Duration.ofMillis(50));
    }

    @Test
    void servesAtOnceAfterReelectionWithoutLink() {
        scenario.cutLink();
        List<SimulatedNode> followers = listOtherNodes(findLeaderNode());
        followers.forEach(node -> node.getProcess().setPaused(true));
        scheduler.runFor(Duration.ofSeconds(5));
        followers.forEach(node -> node.getProcess().setPaused(false));

        assertThat(measureReadDuration()).isLessThan(Duration.ofMillis(50));
    }

    private Version writeVersion() {
        return writeVersion(Site.EAST);
    }

    private Version writeVersion(Site site) {
        var written = (Response.Written) scenario.putDocument(site, 0);
        scheduler.runFor(Duration.ofSeconds(2));
        return written.version();
    }

    /** Leaves {@code survivor} paused, and without the returned version. */
    private Version writeVersionAndStopMajority(SimulatedNode survivor) {
        // The rule keeps frames from accumulating at the paused process.
        Runnable reconnect = cluster.getNetwork().addRule((_, receiver, _) -> receiver.equals(survivor.getId()));
        survivor.getProcess().setPaused(true);
        Version version = writeVersion();
        listOtherNodes(survivor).forEach(SimulatedNode::cutPower);
        reconnect.run();
        return version;
    }

    private Version readVersion() {
        return ((Response.Found) scenario.executeRequest(Site.EAST, READ))
                .document()
                .metadata()
                .version();
    }

    /** Returns the time from the election of a leader until it has answered a read. */
    private Duration measureReadDuration() {
        findLeaderNode();
        long startNanos = scheduler.getNowNanos();
        readVersion();
        return Duration.ofNanos(scheduler.getNowNanos() - startNanos);
    }

    private void delayFramesToWest(Duration delay) {
        cluster.getNetwork().addRule((sender, receiver, delivery) -> {
            boolean isDelayed = sender.site() == Site.EAST && receiver.site() == Site.WEST;
            if (isDelayed) {
                scheduler.scheduleAfter(delay.toNanos(), delivery);
            }
            return isDelayed;
        });
    }

    private void restartSite() {
        nodes.forEach(SimulatedNode::killProcess);
        scheduler.runFor(Duration.ofSeconds(1));
        nodes.forEach(SimulatedNode::startProcess);
    }

    private void restoreNode(SimulatedNode node) {
        node.replaceDisks(oldDisks.get(node));
        node.startProcess();
    }

    private SimulatedNode findLeaderNode() {
        scenario.waitUntil(() -> cluster.findLeader(group).isPresent());
        return cluster.findLeader(group).orElseThrow().node();
    }

    private List<SimulatedNode> listOtherNodes(SimulatedNode excludedNode) {
        return nodes.stream().filter(node -> node != excludedNode).toList();
    }
}
