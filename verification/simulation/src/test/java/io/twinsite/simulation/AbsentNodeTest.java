package io.twinsite.simulation;

import static io.twinsite.model.Site.EAST;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.partition.api.Response;
import io.twinsite.partition.shard.StoreSettings;
import io.twinsite.raft.GroupStatus.FollowerStatus;
import io.twinsite.raft.RaftSettings;
import io.twinsite.simulation.cluster.GroupId;
import io.twinsite.simulation.cluster.SimulatedCluster;
import io.twinsite.simulation.cluster.SimulatedNode;
import io.twinsite.simulation.cluster.SimulatedVolume;
import io.twinsite.storage.wal.WalOptions;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A node is down while the others write many times the log's configured size. */
class AbsentNodeTest {
    private static final int DOCUMENT_COUNT = 1_500;
    private static final int MISSED_WRITE_COUNT = 300;
    /** A snapshot takes one round trip per document. */
    private static final int SNAPSHOT_CHUNK_BYTES = 1 << 10;

    private static final WalOptions WAL = new WalOptions(1, 64 << 10, 4);

    /** The configured segments, the active one, the prepared one, and the spare files. */
    private static final long NORMAL_WAL_BYTES = 11L * WAL.segmentBytes();

    @RegisterExtension
    final ScenarioCluster scenario = new ScenarioCluster(
            StoreSettings.DEFAULTS,
            new RaftSettings(ScenarioCluster.PARTITION_COUNT, 500, 4 << 20, 64 << 10, SNAPSHOT_CHUNK_BYTES, 4),
            WAL);

    private final SimulatedCluster cluster = scenario.getCluster();
    private final SimulatedNode absentNode = cluster.getNodes(EAST).getLast();
    private final List<SimulatedNode> survivors = cluster.getNodes(EAST).subList(0, 2);

    /** The groups whose leader is sending a snapshot. */
    private final Set<GroupId> transferringGroups = new HashSet<>();

    private int snapshotCount;

    @BeforeEach
    void loadDocumentsAndKillNode() {
        putDocuments(DOCUMENT_COUNT);
        scenario.waitUntilQuiescent();
        absentNode.killProcess();
        cluster.getScheduler().runFor(Duration.ofSeconds(2));
        countSnapshotsRepeatedly();
    }

    @Test
    void catchesUpFromLogUnderLoadAndThenFreesIt() {
        putDocuments(MISSED_WRITE_COUNT);
        assertThat(survivors).allMatch(node -> getWalBytes(node) > 2 * NORMAL_WAL_BYTES);

        absentNode.startProcess();
        putDocuments(MISSED_WRITE_COUNT);
        scenario.waitUntilQuiescent();

        assertThat(snapshotCount).isZero();
        waitUntilLogsAreShort();
    }

    @Test
    void catchesUpFromLogAfterEveryLeaderChangedAndRestarted() {
        putDocuments(MISSED_WRITE_COUNT / 2);
        survivors.getFirst().getProcess().deliverToAllShards(shard -> shard.setDrained(true));
        cluster.getScheduler().runFor(Duration.ofSeconds(5));
        putDocuments(MISSED_WRITE_COUNT / 2);
        survivors.getLast().cutPower();
        survivors.getLast().startProcess();
        cluster.getScheduler().runFor(Duration.ofSeconds(30));
        survivors.getFirst().getProcess().deliverToAllShards(shard -> shard.setDrained(false));

        absentNode.startProcess();
        scenario.waitUntilQuiescent();

        assertThat(snapshotCount).isZero();
    }

    @Test
    void yieldsToDocumentsThatNeedTheSpace() {
        survivors.forEach(node -> node.getVolume().limitCapacity(3 * SimulatedVolume.RESERVE.reserveBytes()));

        putDocuments(2 * MISSED_WRITE_COUNT);

        waitUntilLogsAreShort();
    }

    @Test
    void refusesNoWriteIfAnotherProgramTakesSpaceThatTheLogCanFree() {
        putDocuments(2 * MISSED_WRITE_COUNT);

        survivors.forEach(node -> node.getVolume().limitCapacity(SimulatedVolume.RESERVE.reserveBytes() * 3 / 4));
        putDocuments(MISSED_WRITE_COUNT / 4);

        waitUntilLogsAreShort();
    }

    /** Each transfer takes seconds, in which the leader logs many times the log's configured size. */
    @Test
    void sendsEachSnapshotOnceAfterLogOutgrewEngine() {
        for (int round = 0; round < 30; round++) {
            putDocuments(100);
        }
        waitUntilLogsAreShort();

        absentNode.startProcess();
        scenario.waitUntil(() -> {
            putDocuments(10);
            return snapshotCount > 0 && listFollowers().stream().allMatch(FollowerStatus::isCaughtUp);
        });

        assertThat(snapshotCount).isEqualTo(ScenarioCluster.PARTITION_COUNT);
    }

    private void putDocuments(int count) {
        IntStream.range(0, count)
                .forEach(index -> assertThat(scenario.putDocument(EAST, index)).isInstanceOf(Response.Written.class));
    }

    private void waitUntilLogsAreShort() {
        scenario.waitUntil(() -> survivors.stream().allMatch(node -> getWalBytes(node) <= NORMAL_WAL_BYTES));
    }

    private void countSnapshotsRepeatedly() {
        for (GroupId group : cluster.getGroups()) {
            if (listFollowers(group).stream().noneMatch(FollowerStatus::isReceivingSnapshot)) {
                transferringGroups.remove(group);
            } else if (transferringGroups.add(group)) {
                snapshotCount++;
            }
        }
        cluster.getScheduler().scheduleAfter(Duration.ofMillis(10).toNanos(), this::countSnapshotsRepeatedly);
    }

    private List<FollowerStatus> listFollowers() {
        return cluster.getGroups().stream()
                .flatMap(group -> listFollowers(group).stream())
                .toList();
    }

    private List<FollowerStatus> listFollowers(GroupId group) {
        return cluster.findLeader(group)
                .map(leader -> leader.getRaftStatus().followers())
                .orElse(List.of());
    }

    /** Omits the files that only hold documents. They have a segment ID in their names, as the prepared file has. */
    private static long getWalBytes(SimulatedNode node) {
        long spareCount = node.getDisks().walDisk().listFiles().stream()
                .filter(name -> !name.contains("-"))
                .count();
        return node.getProcess().getWalBytes() + (spareCount + 1) * WAL.segmentBytes();
    }
}
