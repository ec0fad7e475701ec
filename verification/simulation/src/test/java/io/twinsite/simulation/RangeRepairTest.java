package io.twinsite.simulation;

import static io.twinsite.model.Site.EAST;
import static io.twinsite.model.Site.WEST;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.ConflictRecord;
import io.twinsite.model.Key;
import io.twinsite.model.Mutation;
import io.twinsite.model.WinnerContent;
import io.twinsite.partition.api.ChangeCursor;
import io.twinsite.partition.api.Condition;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Update;
import io.twinsite.partition.shard.StoreSettings;
import io.twinsite.partition.state.Table;
import io.twinsite.recovery.ReplicaRecovery;
import io.twinsite.shard.placement.PlacementOrder;
import io.twinsite.shard.placement.RecoveryPlanner;
import io.twinsite.simulation.cluster.GroupId;
import io.twinsite.simulation.cluster.Replica;
import io.twinsite.simulation.cluster.SimulatedCluster;
import io.twinsite.simulation.cluster.SimulatedNode;
import io.twinsite.storage.keyvalue.KeySpace;
import java.math.BigInteger;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Damages the backlog, a queue and the conflict log of one partition on every replica. */
class RangeRepairTest {
    private static final int KEY_COUNT = 12;
    private static final int QUEUED_COUNT = 6;
    private static final List<Integer> SPACE_IDS = List.of(
            KeySpace.MUTATIONS,
            Table.CONFLICT_RECORDS.getId(),
            Table.CONFLICTS.getId(),
            Table.CONFLICTS_BY_TIME.getId(),
            Table.QUEUES.getId());

    /** Too large to be part of a conflict record. */
    private static final String WINNER_BODY = new BigInteger(32_000, new Random(1)).toString(Character.MAX_RADIX);

    @RegisterExtension
    final ScenarioCluster scenario = new ScenarioCluster(StoreSettings.DEFAULTS);

    private final SimulatedCluster cluster = scenario.getCluster();
    private final List<SimulatedNode> eastNodes = cluster.getNodes(EAST);
    private final Key lockedKey = Key.of("locked");
    private final GroupId group = cluster.getGroup(EAST, lockedKey);
    private final List<Key> keys = IntStream.range(100, 1000)
            .mapToObj(ScenarioCluster::createKey)
            .filter(key -> cluster.getGroup(EAST, key).equals(group))
            .limit(KEY_COUNT)
            .toList();
    private Runnable healLink;
    private List<ConflictRecord> conflicts;
    private List<Mutation> backlog;

    @BeforeEach
    void storeConflictsBacklogAndQueue() {
        healLink = scenario.cutLink();
        keys.forEach(key -> scenario.executeRequest(WEST, createPut(key, "loser")));
        keys.forEach(key -> scenario.executeRequest(EAST, createPut(key, WINNER_BODY)));
        scenario.executeRequest(EAST, createPut(lockedKey, "initial"));
        healLink.run();
        scenario.waitUntilQuiescent();
        healLink = scenario.cutLink();
        for (Key key : keys) {
            scenario.executeRequest(EAST, createPut(key, "unshipped"));
            waitForFlush();
        }
        scenario.executeRequest(EAST, new Request.Lock(lockedKey, 30_000));
        for (int index = 0; index < QUEUED_COUNT; index++) {
            var request = createPut(lockedKey, "queued-" + index);
            getLeader().process().deliverInput(group.partition(), shard -> shard.submitRequest(request, _ -> {}));
            waitForFlush();
        }
        LogCompaction.compactLog(scenario, group);
        conflicts = getLeader().listConflicts();
        backlog = listUnshippedWrites();
        assertThat(conflicts).hasSize(KEY_COUNT);
        assertThat(backlog).hasSize(KEY_COUNT);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void repairsDifferentRecordsOnEveryReplica(boolean restartsAfterDetection) {
        for (int index = 0; index < eastNodes.size(); index++) {
            for (int spaceId : SPACE_IDS) {
                damageRecord(eastNodes.get(index), spaceId, 1 + index);
            }
        }
        detectDamage(restartsAfterDetection);

        assertNothingLost();
    }

    @Test
    void combinesRecordsThatEachSurviveOnOneReplica() {
        for (int index = 0; index < eastNodes.size(); index++) {
            for (int spaceId : SPACE_IDS) {
                damageRecord(eastNodes.get(index), spaceId, 1 + Math.max(index, (index + 1) % 3));
                damageRecord(eastNodes.get(index), spaceId, 1 + Math.min(index, (index + 1) % 3));
            }
        }
        detectDamage(true);

        assertNothingLost();
    }

    @Test
    void rewritesHeaderAndIndexFromMemory() {
        for (SimulatedNode node : eastNodes) {
            damageRecord(node, KeySpace.PARTITION_STATE, 0);
            damageRecord(node, KeySpace.INDEX_BLOCKS, 0);
        }
        detectDamage(false);
        scenario.waitUntil(() -> cluster.findLeader(group).isPresent());
        restartEast();

        assertNothingLost();
    }

    @Test
    void rewritesHeaderAgainSoonAfterSecondDamage() {
        long startNanos = cluster.getScheduler().getNowNanos();

        for (int round = 0; round < 2; round++) {
            eastNodes.forEach(node -> damageRecord(node, KeySpace.PARTITION_STATE, 0));
            detectDamage(false);
            scenario.waitUntil(() -> cluster.findLeader(group).isPresent());
            waitForFlush();
        }

        assertThat(Duration.ofNanos(cluster.getScheduler().getNowNanos() - startNanos))
                .isLessThan(Duration.ofSeconds(20));
    }

    @Test
    void refusesRecordOfReplicaThatIsBehind() {
        Replica leader = getLeader();
        Replica follower = cluster.listReplicas(group).stream()
                .filter(replica -> !replica.equals(leader))
                .findFirst()
                .orElseThrow();
        var source = ReplicaRecovery.of(follower.partition())
                .getRecords()
                .getDamagedState()
                .getRepair();
        var target = ReplicaRecovery.of(leader.partition())
                .getRecords()
                .getDamagedState()
                .getRepair();
        damageRecord(leader.node(), Table.CONFLICTS.getId(), 0);
        var range = target.pollLostRanges().getFirst();
        var olderCopy = source.readCopy(range);
        scenario.executeRequest(EAST, createPut(keys.getFirst(), "newer"));
        waitForFlush();

        assertThat(target.tryWriteCopy(olderCopy)).isFalse();
        scenario.waitUntil(() -> target.tryWriteCopy(source.readCopy(range)));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void forcedRecoveryNamesLostRecordsAndKeepsAllOthers(boolean losesLockRecord) {
        for (SimulatedNode node : eastNodes) {
            SPACE_IDS.forEach(spaceId -> damageRecord(
                    node,
                    spaceId,
                    spaceId == Table.CONFLICTS_BY_TIME.getId() || spaceId == Table.CONFLICTS.getId() ? 5 : 2));
            if (losesLockRecord) {
                damageRecord(node, Table.LOCKS.getId(), 0);
            }
        }
        detectDamage(true);
        scenario.waitUntil(() -> !planRecovery().isEmpty());
        PlacementOrder order = planRecovery().getFirst();

        assertThat(RecoveryPlanner.listLosses(cluster.collectReplicas(EAST), order))
                .hasSize(losesLockRecord ? 4 : 3)
                .contains("conflict records from sequence 3 to 3", "queued writes from key locked to key locked")
                .anyMatch(loss -> loss.startsWith(
                        "unshipped writes from sequence " + backlog.get(2).sequence()));
        eastNodes
                .get(order.node() - 1)
                .getProcess()
                .deliverInput(group.partition(), shard -> order.executeOn(shard.getRaft()));

        scenario.waitUntil(() -> getLeader().getQueries().getStatus().deferredCount() == 0);
        assertThat(getLeader().listConflicts())
                .containsExactlyElementsOf(conflicts.stream()
                        .filter(conflict -> !conflict.key().equals(keys.get(2)))
                        .toList());
        assertThat(getLeader().getQueries().getStatus().conflictCount()).isEqualTo(KEY_COUNT - 1);
        assertThat(listUnshippedWrites()).containsAll(backlog.subList(0, 2)).containsAll(backlog.subList(3, KEY_COUNT));
        assertThat(listQueuedBodies()).containsExactly("queued-0", "queued-1", "queued-3", "queued-4", "queued-5");
        assertWestReceivesCurrentVersions();
    }

    @Test
    void forcedRecoveryNamesLostWinnerBodyAndKeepsItsRecord() {
        eastNodes.forEach(node -> damageRecord(node, Table.CONFLICT_COPIES.getId(), 2));
        eastNodes.forEach(node -> damageRecord(node, Table.CONFLICTS.getId(), 5));
        detectDamage(true);
        scenario.waitUntil(() -> !planRecovery().isEmpty());
        PlacementOrder order = planRecovery().getFirst();

        assertThat(RecoveryPlanner.listLosses(cluster.collectReplicas(EAST), order))
                .containsExactly("the winner's body in some conflict records");
        eastNodes
                .get(order.node() - 1)
                .getProcess()
                .deliverInput(group.partition(), shard -> order.executeOn(shard.getRaft()));

        scenario.waitUntil(() -> getLeader().getQueries().getStatus().deferredCount() == 0);
        assertThat(getLeader().listConflicts())
                .hasSize(KEY_COUNT)
                .extracting(ConflictRecord::winnerContent)
                .containsOnlyOnce(WinnerContent.UNAVAILABLE);
        assertThat(getLeader()
                        .getQueries()
                        .readConflictFeed(ChangeCursor.START, KEY_COUNT)
                        .items())
                .hasSize(KEY_COUNT)
                .allMatch(item -> item.gap() == null);
    }

    private void assertNothingLost() {
        scenario.waitUntil(() -> {
            assertThat(planRecovery()).isEmpty();
            return cluster.findLeader(group).isPresent();
        });
        scenario.waitUntil(() -> getLeader().getQueries().getStatus().deferredCount() == 0);
        assertThat(getLeader().listConflicts()).isEqualTo(conflicts);
        assertThat(listUnshippedWrites().subList(0, KEY_COUNT)).isEqualTo(backlog);
        assertThat(listQueuedBodies()).hasSize(QUEUED_COUNT).isSorted();
        assertWestReceivesCurrentVersions();
    }

    private void assertWestReceivesCurrentVersions() {
        healLink.run();
        scenario.waitUntilQuiescent();
        assertThat(cluster.findLeader(group.getPeer()).orElseThrow().listDocuments())
                .hasSize(KEY_COUNT + 1)
                .extracting(document -> new String(document.content().body(), ISO_8859_1))
                .containsOnly("unshipped", "queued-" + (QUEUED_COUNT - 1));
    }

    private void detectDamage(boolean restartsAfterDetection) {
        eastNodes.forEach(node -> node.getDisks().engine().store().scrubValues());
        scenario.waitUntil(() -> cluster.listReplicas(group).stream()
                .allMatch(replica -> replica.getRaftStatus().damage() != null));
        if (restartsAfterDetection) {
            restartEast();
        }
    }

    private void restartEast() {
        waitForFlush();
        eastNodes.forEach(SimulatedNode::cutPower);
        eastNodes.forEach(SimulatedNode::startProcess);
    }

    private void damageRecord(SimulatedNode node, int spaceId, int recordIndex) {
        var store = node.getDisks().engine().store();
        var space = new KeySpace(group.partition(), spaceId);
        try (var cursor = store.openCursor(space.getStartKey(), space.getEndKey())) {
            for (int index = 0; index < recordIndex; index++) {
                assertThat(cursor.readNext()).isNotNull();
            }
            store.damageValue(cursor.readNext().key());
        }
    }

    private List<PlacementOrder> planRecovery() {
        return RecoveryPlanner.planRecovery(cluster.collectReplicas(EAST), node -> "rack-" + node).stream()
                .filter(order -> order.partition() == group.partition())
                .toList();
    }

    private List<String> listQueuedBodies() {
        return listUnshippedWrites().stream()
                .filter(write -> write.key().equals(lockedKey))
                .map(write -> new String(write.content().body(), ISO_8859_1))
                .toList();
    }

    private List<Mutation> listUnshippedWrites() {
        return getLeader().readMutations(0).stream()
                .filter(mutation -> mutation.kind().isWrite())
                .toList();
    }

    private void waitForFlush() {
        cluster.getScheduler().runFor(Duration.ofMillis(800));
    }

    private Replica getLeader() {
        scenario.waitUntil(() -> cluster.findLeader(group).isPresent());
        return cluster.findLeader(group).orElseThrow();
    }

    private static Request createPut(Key key, String body) {
        return new Request.Write(key, new Update.Put(0, body.getBytes(ISO_8859_1)), Condition.NONE);
    }
}
