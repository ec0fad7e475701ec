package io.twinsite.simulation;

import static io.twinsite.model.Site.EAST;
import static io.twinsite.model.Site.WEST;
import static io.twinsite.simulation.ScenarioCluster.hasError;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Site;
import io.twinsite.model.StreamControls;
import io.twinsite.partition.api.Condition;
import io.twinsite.partition.api.ErrorCode;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.api.Update;
import io.twinsite.partition.shard.StoreSettings;
import io.twinsite.raft.RaftSettings;
import io.twinsite.simulation.cluster.Scheduler;
import io.twinsite.simulation.cluster.SimulatedCluster;
import io.twinsite.simulation.cluster.SimulatedVolume;
import io.twinsite.testing.ExpectedFailure;
import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Two sites fill their disks with backlog during an outage, so that each frees space only if the other takes more. */
class BothSitesFullTest {

    @RegisterExtension
    final ScenarioCluster scenario = new ScenarioCluster(StoreSettings.DEFAULTS, createRaftSettings());

    private final SimulatedCluster cluster = scenario.getCluster();
    private final Scheduler scheduler = cluster.getScheduler();
    private int nextKeyIndex;

    @Test
    void resumesAtSitesThatAreBothFullOfReplacedBodies() {
        fillAndDrainBothSites(8);

        scenario.waitUntil(() ->
                Stream.of(Site.values()).allMatch(site -> scenario.putDocument(site, 0) instanceof Response.Written));
    }

    @Test
    void drainsSitesThatAreBothFullOfNewDocuments() {
        fillAndDrainBothSites(Integer.MAX_VALUE);

        assertThat(scenario.getDocument(EAST, 2 * (nextKeyIndex - 2) + WEST.getId()))
                .isInstanceOf(Response.Found.class);
    }

    @Test
    void deletesAtOneSiteResumeSitesThatAreBothBelowHalfOfReserve() {
        // The link is scaled like 100 MB/s beside a reserve of 768 MiB.
        resumeByDeletes(SimulatedVolume.RESERVE.reserveBytes() / 8);
    }

    /** A flush that finds no space cannot commit the trims that would free some. Without a rate limit, every second schedule shows it. */
    @Test
    void deletesAtOneSiteResumeBothSitesOverFastLink() {
        for (int scheduleIndex = 0; scheduleIndex < 24; scheduleIndex++) {
            var test = new BothSitesFullTest();
            test.scheduler.getRandom().nextBytes(new byte[Long.BYTES * scheduleIndex]);
            test.scenario.beforeEach(null);
            try {
                test.resumeByDeletes(SimulatedVolume.RESERVE.reserveBytes());
            } finally {
                test.scenario.afterEach(null);
            }
        }
    }

    /** Their exchange would free most of both backlogs. */
    @Test
    @ExpectedFailure(messagePattern = "(?s).*trimmedSequence=0.*")
    void drainsSitesThatAreBothBelowHalfOfReserve() {
        long reserveBytes = SimulatedVolume.RESERVE.reserveBytes();
        fillBothSites(8, reserveBytes / 2 - 1, reserveBytes).run();

        scenario.waitUntilQuiescent();
    }

    private void resumeByDeletes(long linkBytesPerSecond) {
        var healLink =
                fillBothSites(Integer.MAX_VALUE, SimulatedVolume.RESERVE.reserveBytes() / 2 - 1, linkBytesPerSecond);
        healLink.run();
        scheduler.runFor(Duration.ofSeconds(30));
        assertThat(scenario.getDocument(EAST, WEST.getId() + 2 * (nextKeyIndex - 2)))
                .isInstanceOf(Response.Failure.class);

        for (int index = EAST.getId(); scenario.getDocument(EAST, index) instanceof Response.Found; index += 2) {
            var delete = new Request.Write(ScenarioCluster.createKey(index), new Update.Delete(), Condition.NONE);
            assertThat(scenario.executeRequest(EAST, delete)).isInstanceOf(Response.Written.class);
        }

        scenario.waitUntilQuiescent();
    }

    private void fillAndDrainBothSites(int keyCount) {
        // An unlimited simulated link could fill the reserve between two measurements of the disk.
        long reserveBytes = SimulatedVolume.RESERVE.reserveBytes();
        fillBothSites(keyCount, reserveBytes - 1, reserveBytes).run();

        scenario.waitUntilQuiescent();
        assertThat(scheduler.getCoverage()).doesNotContainKey("disk.exhausted");
    }

    /** Fills each site with a backlog for {@code keyCount} keys of its own, which exceeds half the reserve. Leaves {@code freeBytes} on each node, and returns the action that heals the link. */
    private Runnable fillBothSites(int keyCount, long freeBytes, long linkBytesPerSecond) {
        long reserveBytes = SimulatedVolume.RESERVE.reserveBytes();
        cluster.getNodes().forEach(node -> node.getVolume().limitCapacity(3 * reserveBytes));
        for (var group : cluster.getGroups()) {
            var leader = cluster.findLeader(group).orElseThrow();
            leader.process()
                    .deliverInput(
                            group.partition(),
                            _ -> leader.partition()
                                    .getOutboundStream()
                                    .setControls(new StreamControls(false, linkBytesPerSecond), () -> {}));
        }
        var healLink = scenario.cutLink();
        for (var site : Site.values()) {
            scenario.waitUntil(() -> hasError(
                    scenario.putDocument(site, nextKeyIndex++ % keyCount * 2 + site.getId()), ErrorCode.DISK_FULL));
        }
        scheduler.runFor(Duration.ofSeconds(30));
        cluster.getNodes().forEach(node -> node.getVolume().limitCapacity(freeBytes));
        scheduler.runFor(Duration.ofSeconds(5));
        assertThat(Site.values()).allMatch(site -> hasError(scenario.putDocument(site, 0), ErrorCode.DISK_FULL));

        return healLink;
    }

    /** Scales a follower's window and a snapshot's chunks down to the simulated reserve, which the defaults exceed. */
    static RaftSettings createRaftSettings() {
        var defaults = RaftSettings.createDefault(ScenarioCluster.PARTITION_COUNT);
        return new RaftSettings(
                defaults.groupIdLimit(),
                defaults.electionTimeoutMillis(),
                32 << 10,
                defaults.entryCacheBytes(),
                8 << 10,
                defaults.maxConcurrentSnapshots());
    }
}
