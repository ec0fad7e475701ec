package io.twinsite.simulation;

import static io.twinsite.model.Site.EAST;
import static io.twinsite.model.Site.WEST;
import static io.twinsite.simulation.ScenarioCluster.hasError;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Site;
import io.twinsite.partition.api.Condition;
import io.twinsite.partition.api.ErrorCode;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.api.Update;
import io.twinsite.partition.shard.StoreSettings;
import io.twinsite.simulation.cluster.NodeDisks;
import io.twinsite.simulation.cluster.Scheduler;
import io.twinsite.simulation.cluster.SimulatedCluster;
import io.twinsite.simulation.cluster.SimulatedNode;
import io.twinsite.simulation.cluster.SimulatedVolume;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A process that stops for lack of space ends these tests with its exception. */
class FullDiskTest {
    private static final int ROOM_BYTES = 512 << 10;

    /** These documents exceed the room and the reserve together. */
    private static final int DOCUMENT_COUNT = 1000;

    @RegisterExtension
    final ScenarioCluster scenario = new ScenarioCluster(StoreSettings.DEFAULTS);

    private final SimulatedCluster cluster = scenario.getCluster();
    private final Scheduler scheduler = cluster.getScheduler();
    private final List<SimulatedNode> eastNodes = cluster.getNodes(EAST);
    private int nextKeyIndex;

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void stopsInboundStreamWhileQuorumIsFull(int fullNodeCount) {
        limitRoom(eastNodes.subList(0, fullNodeCount));

        assertThat(putUntilRefused(WEST)).isEqualTo(DOCUMENT_COUNT);
        restartEast();

        verifyOnlyPutsAreRefused();
        eastNodes.forEach(node -> node.getVolume().removeLimit());
        scenario.waitUntilQuiescent();
        assertThat(scenario.getDocument(EAST, DOCUMENT_COUNT - 1)).isInstanceOf(Response.Found.class);
    }

    @ParameterizedTest
    @ValueSource(ints = {160, 256, 512})
    void takesNoMoreBacklogThanItCanFlushAfterRestartJustAboveReserve(int roomKibibytes) {
        Runnable healLink = scenario.cutLink();
        assertThat(putUntilRefused(WEST)).isEqualTo(DOCUMENT_COUNT);
        eastNodes.forEach(
                node -> node.getVolume().limitCapacity(SimulatedVolume.RESERVE.reserveBytes() + (roomKibibytes << 10)));

        healLink.run();
        restartEast();

        assertThat(scheduler.getCoverage()).doesNotContainKey("disk.exhausted");
        verifyOnlyPutsAreRefused();
    }

    @Test
    void refusesNothingWhileOneNodeIsFull() {
        SimulatedNode fullNode = eastNodes.getFirst();
        limitRoom(List.of(fullNode));
        assertThat(countLeaderships(fullNode)).isPositive();

        assertThat(putUntilRefused(EAST)).isEqualTo(DOCUMENT_COUNT);
        scheduler.runFor(Duration.ofSeconds(30));

        assertThat(countLeaderships(fullNode)).isZero();
        assertThat(scheduler.getCoverage()).doesNotContainKey("disk.exhausted");
        deleteDocuments(DOCUMENT_COUNT);
        scenario.waitUntilQuiescent();
        scenario.waitUntil(() -> countLeaderships(fullNode) > 0);
    }

    @Test
    void admitsEmptyReplicaWhileOneNodeIsFull() {
        SimulatedNode emptyNode = eastNodes.get(1);
        IntStream.range(0, 20).forEach(index -> scenario.putDocument(EAST, index));
        eastNodes.getFirst().getVolume().limitFreeSpace(SimulatedVolume.RESERVE.reserveBytes() / 5);
        scheduler.runFor(Duration.ofSeconds(15));
        emptyNode.replaceDisks(NodeDisks.createEmpty(cluster.getSettings()));
        scheduler.runFor(Duration.ofSeconds(15));

        emptyNode.startProcess();
        for (int index = 0; index < 100; index++) {
            var put = scenario.createPut(index);
            var group = cluster.getGroup(EAST, put.key());
            cluster.findLeader(group)
                    .ifPresent(leader -> leader.process()
                            .deliverInput(group.partition(), shard -> shard.submitRequest(put, _ -> {})));
            scheduler.runFor(Duration.ofMillis(20));
        }
        scheduler.runFor(Duration.ofSeconds(60));

        assertThat(cluster.getGroups().stream()
                        .flatMap(group -> cluster.listReplicas(group).stream())
                        .filter(replica -> replica.node() == emptyNode
                                && replica.getRaftStatus().isRecovering())
                        .map(replica -> replica.group().partition()))
                .as("partitions whose empty replica is not admitted")
                .isEmpty();
        IntStream.range(0, 20)
                .forEach(index -> assertThat(scenario.putDocument(EAST, index)).isInstanceOf(Response.Written.class));
    }

    @Test
    void refusesPutsAndCommitsDeletesWhileEmptyReplicaIsRebuiltBesideFullNode() {
        SimulatedNode emptyNode = eastNodes.get(1);
        IntStream.range(0, DOCUMENT_COUNT).forEach(index -> scenario.putDocument(EAST, index));
        eastNodes.getFirst().getVolume().limitFreeSpace(SimulatedVolume.RESERVE.reserveBytes() * 2 / 5);
        scheduler.runFor(Duration.ofSeconds(5));
        emptyNode.replaceDisks(NodeDisks.createEmpty(cluster.getSettings()));
        emptyNode.startProcess();
        // A snapshot ends only once it is flushed.
        emptyNode.getProcess().getEngineEnvironment().setFlushStalled(true);
        scheduler.runFor(Duration.ofSeconds(5));

        verifyOnlyPutsAreRefused();

        emptyNode.getProcess().getEngineEnvironment().setFlushStalled(false);
        scenario.waitUntil(() -> scenario.putDocument(EAST, 0) instanceof Response.Written);
    }

    // Every third document is less garbage than a node with room tolerates, and empties no segment.
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void resumesAfterDeletesFreeSpace(boolean areDeletesSparse) {
        // The deleted documents must exceed the 64 KiB by which the free space has to pass the reserve.
        int roomBytes = areDeletesSparse ? 2 * ROOM_BYTES : ROOM_BYTES;
        eastNodes.forEach(node -> node.getVolume().limitCapacity(SimulatedVolume.RESERVE.reserveBytes() + roomBytes));
        int storedCount = putUntilRefused(EAST);
        assertThat(storedCount).isBetween(1, DOCUMENT_COUNT - 1);
        scenario.waitUntilQuiescent();
        // Sorting a segment also drops its garbage, and has ended after 30 s.
        scheduler.runFor(Duration.ofSeconds(areDeletesSparse ? 30 : 5));
        eastNodes.forEach(node -> node.getVolume().limitCapacity(SimulatedVolume.RESERVE.reserveBytes() - 1));
        scheduler.runFor(Duration.ofSeconds(5));
        verifyOnlyPutsAreRefused();
        scenario.waitUntilQuiescent();

        IntStream.range(0, storedCount)
                .filter(index -> areDeletesSparse ? index % 3 == 0 : index < storedCount * 2 / 3)
                .forEach(this::deleteDocument);

        scenario.waitUntil(() -> !(scenario.putDocument(EAST, 0) instanceof Response.Failure));
    }

    @Test
    void restartsAfterAnotherProgramTakesLastByte() {
        assertThat(scenario.putDocument(EAST, 0)).isNotInstanceOf(Response.Failure.class);
        eastNodes.forEach(node -> node.getVolume().limitCapacity(0));

        for (int restartCount = 0; restartCount < 5; restartCount++) {
            restartEast();
        }

        assertThat(scenario.getDocument(EAST, 0)).isInstanceOf(Response.Found.class);
        eastNodes.forEach(node -> node.getVolume().removeLimit());
        scenario.waitUntil(() -> !(scenario.putDocument(EAST, 0) instanceof Response.Failure));
    }

    @Test
    void admitsAsManyWritesPerFlushWhileOtherSiteIsFull() {
        int expectedCount = putUntilWestIsOverloaded();
        eastNodes.forEach(node -> node.getVolume().limitCapacity(SimulatedVolume.RESERVE.reserveBytes() - 1));
        scheduler.runFor(Duration.ofSeconds(5));

        assertThat(putUntilWestIsOverloaded()).isGreaterThanOrEqualTo(expectedCount);
    }

    /** Returns the number of new documents that west admits while none of its flushes completes. */
    private int putUntilWestIsOverloaded() {
        var environments = cluster.getNodes(WEST).stream()
                .map(node -> node.getProcess().getEngineEnvironment())
                .toList();
        environments.forEach(environment -> environment.setFlushStalled(true));
        scenario.putDocument(WEST, nextKeyIndex++);
        scheduler.runFor(Duration.ofSeconds(2));
        int admittedCount = 0;
        while (scenario.sendRequest(WEST, scenario.createPut(nextKeyIndex++)) instanceof Response.Written) {
            admittedCount++;
            scheduler.runFor(Duration.ofMillis(500));
        }
        environments.forEach(environment -> environment.setFlushStalled(false));
        scheduler.runFor(Duration.ofSeconds(5));
        return admittedCount;
    }

    private void verifyOnlyPutsAreRefused() {
        assertThat(hasError(scenario.putDocument(EAST, 0), ErrorCode.DISK_FULL)).isTrue();
        assertThat(scenario.getDocument(EAST, 0)).isInstanceOf(Response.Found.class);
        deleteDocuments(1);
    }

    private static void limitRoom(List<SimulatedNode> nodes) {
        nodes.forEach(node -> node.getVolume().limitCapacity(SimulatedVolume.RESERVE.reserveBytes() + ROOM_BYTES));
    }

    private void restartEast() {
        eastNodes.forEach(SimulatedNode::cutPower);
        eastNodes.forEach(SimulatedNode::startProcess);
        assertThat(eastNodes).allMatch(node -> node.getProcess() != null);
        scheduler.runFor(Duration.ofSeconds(8));
    }

    private long countLeaderships(SimulatedNode node) {
        return cluster.getGroups().stream()
                .flatMap(group -> cluster.findLeader(group).stream())
                .filter(leader -> leader.node() == node)
                .count();
    }

    private int putUntilRefused(Site site) {
        return (int) IntStream.range(0, DOCUMENT_COUNT)
                .takeWhile(index -> !(scenario.putDocument(site, index) instanceof Response.Failure))
                .count();
    }

    private void deleteDocuments(int documentCount) {
        IntStream.range(0, documentCount).forEach(this::deleteDocument);
    }

    private void deleteDocument(int index) {
        var delete = new Request.Write(ScenarioCluster.createKey(index), new Update.Delete(), Condition.NONE);
        assertThat(scenario.executeRequest(EAST, delete)).isNotInstanceOf(Response.Failure.class);
    }
}
