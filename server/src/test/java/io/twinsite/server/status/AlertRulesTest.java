package io.twinsite.server.status;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Key;
import io.twinsite.model.Site;
import io.twinsite.partition.api.PartitionStatus;
import io.twinsite.partition.api.RecoveryState;
import io.twinsite.protocol.http.Alert;
import io.twinsite.protocol.http.Alert.Cause;
import io.twinsite.protocol.http.ApiJson;
import io.twinsite.protocol.http.ReplicationSummary;
import io.twinsite.protocol.http.ScrubStatus;
import io.twinsite.protocol.http.SiteStatus;
import io.twinsite.raft.GroupStatus;
import io.twinsite.replicator.api.ReplicatorStatus;
import io.twinsite.replicator.api.ReplicatorStatus.StreamState;
import io.twinsite.replicator.api.ReplicatorStatus.StreamStatus;
import io.twinsite.shard.clock.ClockStatus;
import io.twinsite.shard.health.HealthStatus;
import io.twinsite.shard.peer.NodeId;
import io.twinsite.shard.repair.RepairStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AlertRulesTest {
    private static final NodeId NODE = new NodeId(Site.EAST, 1);
    private static final long BUDGET_BYTES = 3_000_000;
    private static final int REPLICA_COUNT = 3;

    private List<StreamStatus> backlogs = List.of();
    private List<ShardReport.BlockedGroup> blockedGroups = List.of();

    private boolean isAwaitingPeer;
    private boolean isAwaitingPeerLeader;
    private RecoveryState recoveryState = RecoveryState.NONE;
    private ClockStatus clocks = new ClockStatus(0L, true);
    private Long futureVersionCount = 0L;
    private ShardDamage damage = new ShardDamage(new RepairStatus(0, 5, 0, List.of()), 0, 1);
    private int salvagedFileCount;
    private long unverifiedSeconds;
    private long diskFreeBytes = 500;
    private long clockSkewMillis;
    private double backlogGrowthBytesPerSecond;

    private NodeReport.DiskState diskState = new NodeReport.DiskState(false, 10, null);

    @Test
    void raisesNoAlertForWritesInFlight() {
        backlogs = List.of(new StreamStatus(0, StreamState.STREAMING, 10, 10_000, 10, 90));
        backlogGrowthBytesPerSecond = 5000;

        assertThat(findAlerts()).isEmpty();
    }

    @Test
    void estimatesNoDrainTimeForYoungBacklogOnStalledLink() {
        backlogs = List.of(new StreamStatus(0, StreamState.LINK_STALLED, 10, 10_000, 10, 90));

        assertThat(createSiteStatus().replication().drainSeconds()).isNull();
    }

    @Test
    void namesPartitionZeroWithoutLeader() {
        var summary = new SiteReport(Site.EAST, 1, List.of(NODE), List.of())
                .summarizePartitions()
                .getFirst();

        assertThat(ApiJson.MAPPER.valueToTree(summary).get("partition").isInt()).isTrue();
    }

    @Test
    void estimatesDrainTimeFromNetRate() {
        backlogs = List.of(new StreamStatus(0, StreamState.STREAMING, 3000, 300_000, 3000, 30_000));
        backlogGrowthBytesPerSecond = -30_000;

        assertThat(createSiteStatus().replication().drainSeconds()).isEqualTo(10);
        assertThat(findAlerts()).extracting(Alert::cause).containsExactly(Cause.REPLICATION_LAGGING);
    }

    @Test
    void estimatesTimeToDiskBudgetWhileLinkIsStalled() {
        backlogs = List.of(new StreamStatus(0, StreamState.LINK_STALLED, 4000, 400_000, 4000, 40_000));
        backlogGrowthBytesPerSecond = 10_000;

        ReplicationSummary replication = createSiteStatus().replication();

        assertThat(replication.diskBudgetSeconds()).isEqualTo(60);
        assertThat(replication.drainSeconds()).isNull();
        assertThat(findAlerts()).extracting(Alert::cause).containsExactly(Cause.LINK_STALLED, Cause.BACKLOG_BUDGET);
    }

    @Test
    void namesOnlyFullDisksOfOtherSiteInStalledLinkAlert() {
        diskState = new NodeReport.DiskState(true, 10, 0L);
        NodeReport full = createNodeReport();
        var westNode = new NodeReport(new NodeId(Site.WEST, 2), full.resources(), full.rates(), full.shards());
        var west = new SiteReport(Site.WEST, 1, List.of(westNode.node()), List.of(westNode));
        backlogs = List.of(new StreamStatus(0, StreamState.LINK_STALLED, 4000, 400_000, 4000, 40_000));

        assertThat(AlertRules.findAlerts(List.of(createSiteReport(), west), Duration.ofSeconds(5)))
                .filteredOn(alert -> alert.cause() == Cause.LINK_STALLED)
                .singleElement()
                .satisfies(alert -> assertThat(alert.message())
                        .startsWith("replication to west is stalled while the disks of [west-2] are full"));
        assertThat(findAlerts().getFirst().message()).contains("its leaders acknowledge no writes");
    }

    @Test
    void namesNodeThatBlockedPartitionAwaits() {
        blockedGroups = List.of(new ShardReport.BlockedGroup(1, GroupStatus.BlockedCause.AWAITING_REPORTS, List.of(3)));

        assertThat(findAlerts()).singleElement().satisfies(alert -> {
            assertThat(alert.cause()).isEqualTo(Cause.PARTITION_BLOCKED);
            assertThat(alert.message()).contains("waiting for east-3", "first_partitions=[1]");
        });
    }

    @Test
    void countsWaitingPartitionAsNotServing() {
        isAwaitingPeer = true;

        assertThat(createSiteStatus().servingPartitionCount()).isZero();
        assertThat(findAlerts()).extracting(Alert::cause).containsExactly(Cause.PARTITION_WAITING);
    }

    @Test
    void reportsRestoredPartitionThatAwaitsLeaderOfOtherSite() {
        isAwaitingPeerLeader = true;

        assertThat(findAlerts()).singleElement().satisfies(alert -> {
            assertThat(alert.cause()).isEqualTo(Cause.PARTITION_WAITING);
            assertThat(alert.message()).contains("refuse reads until they have a leader at west");
        });
    }

    @Test
    void countsRebuildingPartitionAsNotServing() {
        recoveryState = RecoveryState.REBUILDING;

        assertThat(createSiteStatus().servingPartitionCount()).isZero();
        assertThat(findAlerts()).extracting(Alert::cause).containsExactly(Cause.SITES_MERGING);
    }

    @Test
    void distinguishesUnacceptedStepFromDisagreeingClocks() {
        clocks = new ClockStatus(-5001L, false);
        assertThat(findAlerts()).extracting(Alert::cause).containsExactly(Cause.CLOCK_STEP);

        clocks = new ClockStatus(null, false);
        assertThat(findAlerts()).extracting(Alert::cause).containsExactly(Cause.CLOCKS_DISAGREE);
    }

    @Test
    void reportsFutureVersionCountAsUnknownUnlessEveryLeaderKnowsIt() {
        assertThat(createSiteStatus().clocks().futureVersionCount()).isZero();

        futureVersionCount = null;
        assertThat(createSiteStatus().clocks().futureVersionCount()).isNull();

        futureVersionCount = 0L;
        blockedGroups = List.of(new ShardReport.BlockedGroup(1, GroupStatus.BlockedCause.AWAITING_REPORTS, List.of(3)));
        assertThat(createSiteStatus().clocks().futureVersionCount()).isNull();
    }

    @Test
    void reportsDamageUnderRepair() {
        damage = new ShardDamage(new RepairStatus(2, 0, 0, List.of()), 1, 0);

        assertThat(findAlerts()).singleElement().satisfies(alert -> {
            assertThat(alert.cause()).isEqualTo(Cause.DATA_DAMAGED);
            assertThat(alert.message()).contains("east-1", "record_count=2, replica_count=1");
        });
    }

    @Test
    void namesLostDocumentOnceIfAnyReplicaKnowsItsKey() {
        var silentNode = new NodeId(Site.WEST, 2);
        var unnamed = new RepairStatus.LostDocument(0, 7, null, List.of(silentNode));
        var named = new RepairStatus.LostDocument(0, 7, Key.of("pallet-7"), List.of());
        damage = new ShardDamage(new RepairStatus(1, 0, 1, List.of(unnamed)), 0, 0);
        NodeReport first = createNodeReport();
        damage = new ShardDamage(new RepairStatus(1, 0, 1, List.of(named)), 0, 0);
        var second = new NodeReport(
                new NodeId(Site.EAST, 2),
                first.resources(),
                first.rates(),
                createNodeReport().shards());
        var site = new SiteReport(Site.EAST, 1, List.of(first.node(), second.node()), List.of(first, second));

        assertThat(AlertRules.findAlerts(List.of(site), Duration.ofSeconds(5)))
                .singleElement()
                .satisfies(alert -> {
                    assertThat(alert.cause()).isEqualTo(Cause.DATA_LOST);
                    assertThat(alert.message())
                            .contains("document_count=1, first_keys=[pallet-7], silent_nodes=[west-2]");
                });
    }

    @Test
    void reportsSalvagedWrites() {
        salvagedFileCount = 2;

        assertThat(findAlerts()).extracting(Alert::cause).containsExactly(Cause.WRITES_SALVAGED);
    }

    @Test
    void reportsScrubAsOverdueAfterOneWeek() {
        unverifiedSeconds = Duration.ofDays(7).toSeconds();
        assertThat(findAlerts()).isEmpty();

        unverifiedSeconds++;
        assertThat(findAlerts()).extracting(Alert::cause).containsOnly(Cause.SCRUB_OVERDUE);
    }

    @Test
    void warnsOneDayBeforeDiskIsFull() {
        diskState = new NodeReport.DiskState(false, 10, 86_400L);
        assertThat(findAlerts()).isEmpty();

        diskState = new NodeReport.DiskState(false, 10, 86_399L);
        assertThat(findAlerts()).extracting(Alert::cause).containsExactly(Cause.DISK_LOW);

        diskState = new NodeReport.DiskState(true, 10, 0L);
        assertThat(findAlerts()).extracting(Alert::cause).containsExactly(Cause.DISK_FULL);
    }

    @Test
    void namesNodeWithSkewedClockAndFullDisk() {
        clockSkewMillis = -90_000;
        diskFreeBytes = 10;

        assertThat(findAlerts())
                .allMatch(alert -> alert.message().contains("east-1"))
                .extracting(Alert::cause)
                .containsExactly(Cause.CLOCK_SKEW, Cause.DISK_LOW);
    }

    @Test
    void prometheusRulesUseOnlyExportedMetrics() throws IOException {
        String rules = Files.readString(Path.of("../deploy/prometheus-alerts.yml"));
        List<String> exportedNames =
                NodeMetrics.createSnapshots(createNodeReport(), new HealthReport(HealthStatus.INITIAL, List.of()))
                        .stream()
                        .map(snapshot -> snapshot.getMetadata().getName())
                        .toList();

        assertThat(Pattern.compile("(twinsite_\\w+?)(_total)?\\b")
                        .matcher(rules)
                        .results()
                        .map(match -> match.group(1)))
                .isNotEmpty()
                .isSubsetOf(exportedNames);
    }

    @Test
    void countsPartitionAsLeaderlessOnlyIfElectionPersistsOrIsBlocked() {
        SiteReport serving = createSiteReport();
        SiteReport electing = createLeaderlessReport(GroupStatus.BlockedCause.ELECTION_IN_PROGRESS);
        SiteReport blocked = createLeaderlessReport(GroupStatus.BlockedCause.QUORUM_UNAVAILABLE);

        assertThat(List.of(serving, electing, blocked))
                .map(SiteReport::mayShowLeaderChange)
                .containsExactly(false, true, false);
        assertThat(electing.mergeLaterReport(serving).isComplete()).isTrue();
        assertThat(serving.mergeLaterReport(electing).isComplete()).isTrue();
        assertThat(electing.mergeLaterReport(electing).isComplete()).isFalse();
        assertThat(serving.mergeLaterReport(blocked).isComplete()).isFalse();
    }

    @Test
    void reportsStallOnlyIfRemoteLeaderIsMissingTwice() {
        SiteReport streaming = createSiteReport();
        backlogs = List.of(new StreamStatus(0, StreamState.NO_REMOTE_LEADER, 1, 1, 1, 1));
        SiteReport stalled = createSiteReport();

        assertThat(stalled.mayShowLeaderChange()).isTrue();
        assertThat(List.of(streaming.mergeLaterReport(stalled), stalled.mergeLaterReport(stalled)))
                .map(report -> ReplicationEstimates.summarizeReplication(report).linkState())
                .containsExactly(ReplicationSummary.LinkState.CONNECTED, ReplicationSummary.LinkState.STALLED);
    }

    @Test
    void runbookCoversEveryCause() throws IOException {
        assertThat(Files.readString(Path.of("../docs/runbook.md")))
                .contains(Stream.of(Cause.values())
                        .map(cause -> "## " + cause.name().toLowerCase(Locale.ROOT))
                        .toList());
    }

    private List<Alert> findAlerts() {
        return AlertRules.findAlerts(List.of(createSiteReport()), Duration.ofSeconds(5));
    }

    private SiteStatus createSiteStatus() {
        return createSiteReport().toSiteStatus((_, status) -> status);
    }

    private SiteReport createLeaderlessReport(GroupStatus.BlockedCause cause) {
        NodeReport node = createNodeReport();
        ShardReport shard = node.shards().getFirst();
        var leaderlessShard = new ShardReport(
                List.of(),
                List.of(new ShardReport.BlockedGroup(0, cause, List.of())),
                1,
                0,
                0,
                shard.replicator(),
                Map.of(),
                0,
                0,
                clocks,
                damage);
        return new SiteReport(
                Site.EAST,
                1,
                List.of(NODE),
                List.of(new NodeReport(NODE, node.resources(), node.rates(), List.of(leaderlessShard))));
    }

    private SiteReport createSiteReport() {
        return new SiteReport(Site.EAST, 1 + blockedGroups.size(), List.of(NODE), List.of(createNodeReport()));
    }

    private NodeReport createNodeReport() {
        var replicator = new ReplicatorStatus(
                new ReplicatorStatus.Outbound(backlogs, 0, 0, false, 0, false, 0, 0),
                new ReplicatorStatus.Inbound(0, 0, 0, 0, 0),
                List.of());
        var partition = new ShardReport.LedPartition(
                0,
                1,
                List.of(1, 2, 3),
                new PartitionStatus(0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, recoveryState),
                isAwaitingPeer,
                isAwaitingPeer,
                isAwaitingPeerLeader,
                futureVersionCount);
        return new NodeReport(
                NODE,
                new NodeReport.Resources(
                        "test",
                        2,
                        0,
                        0,
                        0,
                        diskFreeBytes,
                        1000,
                        0,
                        0,
                        0,
                        BUDGET_BYTES,
                        diskState,
                        Stream.of(ScrubStatus.Target.values())
                                .map(target -> new ScrubStatus(target, 0, 0.5, 0, unverifiedSeconds))
                                .toList(),
                        false,
                        salvagedFileCount),
                new NodeReport.Rates(0, backlogGrowthBytesPerSecond, REPLICA_COUNT * backlogGrowthBytesPerSecond, 0),
                List.of(new ShardReport(
                        List.of(partition),
                        blockedGroups,
                        1,
                        0,
                        isAwaitingPeer ? 1 : 0,
                        replicator,
                        Map.of(),
                        REPLICA_COUNT * replicator.outbound().getBacklogBytes(),
                        clockSkewMillis,
                        clocks,
                        damage)));
    }
}
