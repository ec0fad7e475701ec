package io.twinsite.simulation;

import static io.twinsite.model.Site.EAST;
import static io.twinsite.model.Site.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Key;
import io.twinsite.model.Site;
import io.twinsite.raft.RaftSettings;
import io.twinsite.replicator.api.ReplicatorSettings;
import io.twinsite.simulation.check.Quiescence;
import io.twinsite.simulation.cluster.ClusterSettings;
import io.twinsite.simulation.cluster.Scheduler;
import io.twinsite.simulation.cluster.SimulatedCluster;
import io.twinsite.simulation.cluster.SimulatedNode;
import io.twinsite.simulation.cluster.SimulatedVolume;
import io.twinsite.storage.EngineOptions;
import io.twinsite.storage.wal.WalOptions;
import io.twinsite.store.api.Condition;
import io.twinsite.store.api.ErrorCode;
import io.twinsite.store.api.Request;
import io.twinsite.store.api.Response;
import io.twinsite.store.api.Update;
import io.twinsite.store.compression.CompressionSettings;
import io.twinsite.store.shard.StoreSettings;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A process that stops for lack of space ends these tests with its exception. */
class FullDiskTest {
    private static final int BODY_BYTES = 2 << 10;
    private static final int ROOM_BYTES = 512 << 10;

    /** These documents exceed the room and the reserve together. */
    private static final int DOCUMENT_COUNT = 1000;

    private static final Duration STEP = Duration.ofMillis(10);
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    private final Scheduler scheduler = new Scheduler(1);
    private final SimulatedCluster cluster = new SimulatedCluster(
            scheduler,
            new ClusterSettings(
                    3,
                    4,
                    1,
                    Duration.ofNanos(1),
                    new WalOptions(1, 64 << 10, 4),
                    EngineOptions.createDefault(4, 1).withFlushPolicy(32 << 10, Duration.ofMillis(300)),
                    32 << 10,
                    RaftSettings.createDefault(4),
                    StoreSettings.DEFAULTS,
                    ReplicatorSettings.DEFAULTS,
                    CompressionSettings.DEFAULTS));
    private final List<SimulatedNode> eastNodes = cluster.getNodes(EAST);

    @BeforeEach
    void startCluster() {
        cluster.getNodes().forEach(SimulatedNode::startProcess);
        scheduler.runFor(Duration.ofSeconds(8));
    }

    @AfterEach
    void stopCluster() {
        cluster.getNodes().forEach(SimulatedNode::killProcess);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void stopsInboundStreamWhileQuorumIsFull(int fullNodeCount) {
        limitRoom(eastNodes.subList(0, fullNodeCount));

        assertThat(putUntilRefused(WEST)).isEqualTo(DOCUMENT_COUNT);
        restartEast();

        verifyOnlyPutsAreRefused();
        eastNodes.forEach(node -> node.getVolume().removeLimit());
        waitUntilQuiescent();
        assertThat(getDocument(DOCUMENT_COUNT - 1)).isInstanceOf(Response.Found.class);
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
        waitUntilQuiescent();
        waitUntil(() -> countLeaderships(fullNode) > 0);
    }

    // Every third document is less garbage than a node with room tolerates, and empties no segment.
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void resumesAfterDeletesFreeSpace(boolean areDeletesSparse) {
        limitRoom(eastNodes);
        int storedCount = putUntilRefused(EAST);
        assertThat(storedCount).isBetween(1, DOCUMENT_COUNT - 1);
        // Sorting a segment also drops its garbage, and has ended after 30 s.
        scheduler.runFor(Duration.ofSeconds(areDeletesSparse ? 30 : 5));
        eastNodes.forEach(node -> node.getVolume().limitCapacity(SimulatedVolume.RESERVE.reserveBytes() - 1));
        scheduler.runFor(Duration.ofSeconds(5));
        verifyOnlyPutsAreRefused();

        IntStream.range(0, storedCount)
                .filter(index -> areDeletesSparse ? index % 3 == 0 : index < storedCount * 2 / 3)
                .forEach(this::deleteDocument);

        waitUntil(() -> !(putDocument(EAST, 0) instanceof Response.Failure));
    }

    @Test
    void restartsAfterAnotherProgramTakesLastByte() {
        assertThat(putDocument(EAST, 0)).isNotInstanceOf(Response.Failure.class);
        eastNodes.forEach(node -> node.getVolume().limitCapacity(0));

        for (int restartCount = 0; restartCount < 5; restartCount++) {
            restartEast();
        }

        assertThat(getDocument(0)).isInstanceOf(Response.Found.class);
        eastNodes.forEach(node -> node.getVolume().removeLimit());
        waitUntil(() -> !(putDocument(EAST, 0) instanceof Response.Failure));
    }

    private void verifyOnlyPutsAreRefused() {
        assertThat(hasError(putDocument(EAST, 0), ErrorCode.DISK_FULL)).isTrue();
        assertThat(getDocument(0)).isInstanceOf(Response.Found.class);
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
                .takeWhile(index -> !(putDocument(site, index) instanceof Response.Failure))
                .count();
    }

    private void deleteDocuments(int documentCount) {
        IntStream.range(0, documentCount).forEach(this::deleteDocument);
    }

    private void deleteDocument(int index) {
        assertThat(executeRequest(EAST, new Request.Write(createKey(index), new Update.Delete(), Condition.NONE)))
                .isNotInstanceOf(Response.Failure.class);
    }

    private Response putDocument(Site site, int index) {
        byte[] body = new byte[BODY_BYTES];
        scheduler.getRandom().nextBytes(body);
        return executeRequest(site, new Request.Write(createKey(index), new Update.Put(0, body), Condition.NONE));
    }

    private Response getDocument(int index) {
        return executeRequest(EAST, new Request.Get(createKey(index), true));
    }

    private Response executeRequest(Site site, Request request) {
        var group = cluster.getGroup(site, request.key());
        var response = new AtomicReference<Response>();
        waitUntil(() -> {
            response.set(null);
            waitUntil(() -> cluster.findLeader(group).isPresent());
            cluster.findLeader(group)
                    .orElseThrow()
                    .process()
                    .deliverInput(group.partition(), shard -> shard.submitRequest(request, response::set));
            waitUntil(() -> response.get() != null);
            return !hasError(response.get(), ErrorCode.NOT_LEADER) && !hasError(response.get(), ErrorCode.OVERLOADED);
        });
        return response.get();
    }

    private void waitUntilQuiescent() {
        waitUntil(() -> Quiescence.findBusyGroup(cluster).isEmpty());
    }

    private void waitUntil(BooleanSupplier condition) {
        long deadlineNanos = scheduler.getNowNanos() + TIMEOUT.toNanos();
        while (!condition.getAsBoolean()) {
            assertThat(scheduler.getNowNanos())
                    .as("time of waiting for the condition")
                    .isLessThan(deadlineNanos);
            scheduler.runFor(STEP);
        }
    }

    private static boolean hasError(Response response, ErrorCode code) {
        return response instanceof Response.Failure failure && failure.code() == code;
    }

    private static Key createKey(int index) {
        return Key.of("pallet-" + index);
    }
}
