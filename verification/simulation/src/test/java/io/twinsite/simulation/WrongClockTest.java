package io.twinsite.simulation;

import static io.twinsite.model.Site.EAST;
import static io.twinsite.model.Site.WEST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinsite.model.Key;
import io.twinsite.model.Site;
import io.twinsite.model.Version;
import io.twinsite.partition.api.Condition;
import io.twinsite.partition.api.PartitionStatus;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.api.Update;
import io.twinsite.partition.shard.StoreSettings;
import io.twinsite.simulation.check.Invariants;
import io.twinsite.simulation.cluster.GroupId;
import io.twinsite.simulation.cluster.Replica;
import io.twinsite.simulation.cluster.Scheduler;
import io.twinsite.simulation.cluster.SimulatedCluster;
import io.twinsite.simulation.cluster.SimulatedNode;
import io.twinsite.simulation.cluster.SimulatedWallClock;
import io.twinsite.simulation.workload.OperationListener;
import io.twinsite.simulation.workload.Workload;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rule 8 on whole nodes. Every key belongs to partition 0. */
class WrongClockTest {
    private static final Duration YEAR = Duration.ofDays(365);
    private static final Duration SETTLING_DURATION = Duration.ofSeconds(15);
    private static final Duration TOMBSTONE_RETENTION = Duration.ofSeconds(40);
    private static final Update PUT = new Update.Put(0, new byte[1]);

    @RegisterExtension
    final ScenarioCluster scenario =
            new ScenarioCluster(StoreSettings.DEFAULTS.withRetentions(TOMBSTONE_RETENTION, Duration.ofDays(30)));

    private final SimulatedCluster cluster = scenario.getCluster();
    private final Scheduler scheduler = cluster.getScheduler();
    private int keyCount;

    @Test
    void ignoresLeaderThatIsBrieflyAheadUnderLoad() {
        var node = getLeader(EAST).node();
        var workload = new Workload(cluster, new OperationListener() {});
        workload.startRequests();

        node.stepClock(Duration.ofMinutes(50).toNanos());
        var version = writeDocument(EAST, createKey(), PUT);
        scheduler.runFor(Duration.ofSeconds(3));
        workload.stopRequests();
        stepClocks(List.of(node), Duration.ofMinutes(-50));

        assertLaterWriteWins();
        assertThat(getOffset(version)).isNegative();
        assertThat(cluster.getGroups())
                .flatMap(group -> cluster.findLeader(group).orElseThrow().listDocuments())
                .allMatch(document -> getOffset(document.metadata().version()).isNegative());
    }

    @Test
    void ignoresLeaderThatIsAheadWhileAnotherNodeIsStopped() {
        var node = getLeader(EAST).node();
        listFollowers().getFirst().killProcess();

        stepClocks(List.of(node), YEAR);
        var version = writeDocument(EAST, createKey(), PUT);
        stepClocks(List.of(node), YEAR.negated());

        assertLaterWriteWins();
        assertThat(getOffset(version)).isNegative();
    }

    @Test
    void keepsRunningTimeThroughRollingRestartOfSiteThatIsAhead() {
        stepClocks(cluster.getNodes(EAST), YEAR);
        assertLaterWriteWins();

        for (var node : cluster.getNodes(EAST)) {
            node.cutPower();
            startStoppedNodes();
        }

        assertLaterWriteWins();
    }

    @Test
    void purgesNothingEarlyWhileSiteIsAheadAndResumesAfterwards() {
        assertLaterWriteWins();
        writeDocument(EAST, createKey(), new Update.Delete());

        stepClocks(cluster.getNodes(WEST), YEAR);
        scheduler.runFor(SETTLING_DURATION);
        writeDocument(WEST, createKey(), PUT);

        assertThat(getStatus(WEST).conflictCount()).isOne();
        assertThat(getStatus(WEST).tombstoneCount()).isOne();
        stepClocks(cluster.getNodes(WEST), YEAR.negated());
        deleteAndWaitForRetention(WEST);
        assertThat(getStatus(WEST).tombstoneCount()).isZero();
    }

    @Test
    void returnsFromFutureAfterSiteStartedAhead() {
        var futureKey = createKey();
        cluster.getNodes(EAST).forEach(SimulatedNode::cutPower);
        stepClocks(cluster.getNodes(EAST), YEAR);
        startStoppedNodes();
        var futureVersion = writeDocument(EAST, futureKey, PUT);

        stepClocks(cluster.getNodes(EAST), YEAR.negated());

        assertThat(getOffset(futureVersion)).isGreaterThan(YEAR.minusDays(1));
        assertThat(writeDocument(WEST, futureKey, PUT)).isGreaterThan(futureVersion);
        assertLaterWriteWins();
        deleteAndWaitForRetention(EAST);
        assertThat(getStatus(EAST).tombstoneCount()).isZero();
        assertThat(getLeader(EAST).partition().getFutureVersionCount()).isOne();
        assertThat(getLeader(WEST).partition().getFutureVersionCount()).isOne();
    }

    @Test
    void keepsPurgeFloorOutOfFutureWhileBothSitesAreAhead() {
        stepClocks(cluster.getNodes(), YEAR);
        assertThat(getOffset(writeDocument(EAST, createKey(), PUT))).isGreaterThan(YEAR.minusDays(1));
        deleteAndWaitForRetention(EAST);

        stepClocks(cluster.getNodes(), YEAR.negated());

        assertLaterWriteWins();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsPurgeFloorOutOfFutureAfterStartingWhileBothSitesAreAhead(boolean isStepRepeated) {
        cluster.getNodes().forEach(SimulatedNode::cutPower);
        stepClocks(cluster.getNodes(), YEAR);
        startStoppedNodes();
        if (isStepRepeated) {
            stepClocks(cluster.getNodes(), YEAR.negated());
            stepClocks(cluster.getNodes(), YEAR);
        }
        deleteAndWaitForRetention(EAST);

        stepClocks(cluster.getNodes(), YEAR.negated());

        assertLaterWriteWins();
    }

    @Test
    void followsAcceptedStepAtNodeThatMissedItAndPurgesNothingEarly() {
        writeDocument(WEST, createKey(), new Update.Delete());
        stepClocks(cluster.getNodes(EAST), YEAR);

        for (var node : listFollowers()) {
            node.getProcess().deliverToAllShards(shard -> shard.getSiteClock().acceptSiteTime());
        }
        scheduler.runFor(SETTLING_DURATION);

        assertThat(getOffset(writeDocument(EAST, createKey(), PUT))).isGreaterThan(YEAR.minusDays(1));
        assertThat(getStatus(EAST).tombstoneCount()).isOne();
    }

    @Test
    void leadsFromNodeThatAgreesWithOtherSiteAfterStartWithoutMajority() {
        var leader = getLeader(EAST).node();
        var follower = listFollowers().getLast();
        cluster.getNodes(EAST).forEach(SimulatedNode::cutPower);
        leader.stepClock(YEAR.toNanos());
        follower.stepClock(-YEAR.toNanos());

        startStoppedNodes();

        assertThat(getOffset(writeDocument(EAST, createKey(), PUT)).abs()).isLessThan(Duration.ofSeconds(2));
    }

    @Test
    void ignoresReadingsThatWaitedDuringPause() {
        var replica = getLeader(EAST);
        replica.process().setPaused(true);
        scheduler.runFor(Duration.ofSeconds(3));
        cluster.getNetwork()
                .addRule((_, receiver, _) -> receiver.equals(replica.node().getId()));
        scheduler.runFor(Duration.ofMinutes(1));

        replica.process().setPaused(false);
        scheduler.runFor(SETTLING_DURATION);

        long runningNanos = replica.getShard().getSiteClock().getNanos();
        assertThat(getOffset(new Version(runningNanos, EAST)).abs()).isLessThan(Duration.ofSeconds(1));
    }

    @Test
    void keepsLeaderWhileNoTwoClocksAgree() {
        for (var node : cluster.getNodes()) {
            node.stepClock(YEAR.multipliedBy(++keyCount).toNanos());
        }
        scheduler.runFor(SETTLING_DURATION);

        getLeader(EAST).node().killProcess();

        assertLaterWriteWins();
    }

    @Test
    void checkerReportsRunningTimeThatStaysAhead() {
        var invariants = new Invariants(cluster);
        cluster.setApplyListener(invariants::onEntriesApplied);
        long offsetNanos = Duration.ofMinutes(50).toNanos();
        getLeader(EAST)
                .getShard()
                .getStoreContext()
                .setSiteTime(() -> SimulatedWallClock.toTrueWallNanos(scheduler.getNowNanos()) + offsetNanos);

        new Workload(cluster, invariants).startProbes(List.of(createKey()));

        assertThatThrownBy(() -> scheduler.runFor(SETTLING_DURATION))
                .hasMessageContaining("a wrong clock dated a write after its correction");
    }

    /** Writes a new key at east and, without having seen that write, one second later at west. */
    private void assertLaterWriteWins() {
        var key = createKey();
        var healLink = scenario.cutLink();
        var earlierVersion = writeDocument(EAST, key, PUT);
        var laterVersion = writeDocument(WEST, key, PUT);
        healLink.run();
        scheduler.runFor(SETTLING_DURATION);

        assertThat(laterVersion).isGreaterThan(earlierVersion);
        assertThat(getOffset(laterVersion)).isNegative();
        assertThat(getLeader(EAST).listDocuments())
                .anyMatch(document -> document.metadata().version().equals(laterVersion));
    }

    private void startStoppedNodes() {
        cluster.getNodes().forEach(SimulatedNode::startProcess);
        scheduler.runFor(SETTLING_DURATION);
    }

    private void deleteAndWaitForRetention(Site site) {
        writeDocument(site, createKey(), new Update.Delete());
        scheduler.runFor(TOMBSTONE_RETENTION.plus(SETTLING_DURATION));
    }

    private void stepClocks(List<SimulatedNode> nodes, Duration step) {
        nodes.forEach(node -> node.stepClock(step.toNanos()));
        scheduler.runFor(SETTLING_DURATION);
    }

    private Version writeDocument(Site site, Key key, Update update) {
        var response = scenario.executeRequest(site, new Request.Write(key, update, Condition.NONE));
        scheduler.runFor(Duration.ofSeconds(1));
        assertThat(response).isInstanceOf(Response.Written.class);
        return ((Response.Written) response).version();
    }

    /** Returns the timestamp of {@code version} minus the true time. */
    private Duration getOffset(Version version) {
        return Duration.ofNanos(version.timestamp() - SimulatedWallClock.toTrueWallNanos(scheduler.getNowNanos()));
    }

    private Key createKey() {
        return Stream.generate(() -> Key.of("new-" + keyCount++))
                .filter(key -> cluster.getGroup(EAST, key).partition() == 0)
                .findFirst()
                .orElseThrow();
    }

    private List<SimulatedNode> listFollowers() {
        return cluster.getNodes(EAST).stream()
                .filter(node -> node != getLeader(EAST).node())
                .toList();
    }

    private Replica getLeader(Site site) {
        return cluster.findLeader(new GroupId(site, 0)).orElseThrow();
    }

    private PartitionStatus getStatus(Site site) {
        return getLeader(site).getQueries().getStatus();
    }
}
