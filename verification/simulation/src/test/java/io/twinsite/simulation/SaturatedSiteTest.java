package io.twinsite.simulation;

import static io.twinsite.simulation.ScenarioCluster.createKey;
import static io.twinsite.simulation.ScenarioCluster.hasError;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Key;
import io.twinsite.model.Site;
import io.twinsite.partition.api.Condition;
import io.twinsite.partition.api.ErrorCode;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.api.Update;
import io.twinsite.partition.compression.CompressionSettings;
import io.twinsite.partition.shard.StoreSettings;
import io.twinsite.raft.RaftSettings;
import io.twinsite.replicator.api.ReplicatorSettings;
import io.twinsite.shard.admission.FairShare;
import io.twinsite.simulation.cluster.ClusterSettings;
import io.twinsite.simulation.cluster.PlacementSettings;
import io.twinsite.simulation.cluster.Replica;
import io.twinsite.simulation.cluster.Scheduler;
import io.twinsite.simulation.cluster.SimulatedCluster;
import io.twinsite.simulation.cluster.SimulatedNode;
import io.twinsite.simulation.workload.Operation;
import io.twinsite.storage.EngineOptions;
import io.twinsite.storage.wal.WalOptions;
import io.twinsite.testing.ExpectedFailure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Loads a site whose shards are 50 times slower than a server's. All durations are simulated. */
class SaturatedSiteTest {
    private static final int PARTITION_COUNT = 12;
    private static final int SATURATION_RATE = 2_200;
    private static final int TWO_SITE_SATURATION_RATE = 1_250;
    private static final int KEY_COUNT = 5_000;

    /** As many per write and second as the customer's 50,000. */
    private static final int HOT_KEY_COUNT = 360;

    private static final Duration LOCK_DURATION = Duration.ofSeconds(30);
    private static final long LOCK_RETRY_NANOS = Duration.ofMillis(200).toNanos();
    private static final Duration CLIENT_TIMEOUT = Duration.ofMillis(2_500);

    private final Scheduler scheduler = new Scheduler(1);
    private final SimulatedCluster cluster = new SimulatedCluster(
            scheduler,
            new ClusterSettings(
                    3,
                    PARTITION_COUNT,
                    List.of(1),
                    Duration.ofNanos(1),
                    new WalOptions(1, 1 << 20, 64),
                    EngineOptions.createDefault(PARTITION_COUNT, 1),
                    1 << 20,
                    RaftSettings.createDefault(PARTITION_COUNT),
                    StoreSettings.DEFAULTS,
                    ReplicatorSettings.DEFAULTS,
                    CompressionSettings.DEFAULTS,
                    PlacementSettings.DEFAULTS));

    /** The writes that found their partition in a handover. */
    private int unsentWriteCount;

    @BeforeEach
    void startCluster() {
        cluster.setCpuSlowdownFactor(50);
        cluster.getNodes().forEach(SimulatedNode::startProcess);
        scheduler.runFor(Duration.ofSeconds(8));
    }

    @AfterEach
    void stopCluster() {
        cluster.getNodes().forEach(SimulatedNode::killProcess);
    }

    @Test
    void answersOrRefusesEveryWriteInTimeAtTwiceTheSaturationRate() {
        List<Operation> saturated = runLoad(SATURATION_RATE, 5);
        List<Operation> overloaded = runLoad(2 * SATURATION_RATE, 10);
        runLoad(SATURATION_RATE / 2, 2);
        List<Operation> recovered = runLoad(SATURATION_RATE / 2, 1);

        assertThat(overloaded).hasSize(2 * SATURATION_RATE * 10);
        assertThat(overloaded).anyMatch(operation -> hasError(operation.response(), ErrorCode.OVERLOADED));
        assertThat(overloaded)
                .allMatch(operation -> isWritten(operation) || hasError(operation.response(), ErrorCode.OVERLOADED));
        assertThat(getMaxLatency(overloaded)).isLessThan(CLIENT_TIMEOUT);
        assertThat(countWritten(overloaded) / 10.0).isGreaterThan(0.9 * countWritten(saturated) / 5);
        assertThat(recovered).allMatch(SaturatedSiteTest::isWritten);
        assertThat(getMaxLatency(recovered)).isLessThan(Duration.ofMillis(100));
    }

    @Test
    void appliesDeferredWritesWithinDeadlineAtTwiceTheSaturationRate() {
        Key key = createKey(KEY_COUNT);
        var lockOperations = new ArrayList<Operation>();
        runLoad(1, 1, () -> KEY_COUNT);
        sendRequest(new Request.Lock(key, 30_000), lockOperations::add);
        List<Operation> deferred = runLoad(400, 5, () -> KEY_COUNT);
        runLoad(2 * SATURATION_RATE, 2);
        assertThat(deferred).isEmpty();

        var grant = (Response.LockGranted) lockOperations.getFirst().response();
        sendRequest(new Request.Unlock(key, grant.token()), lockOperations::add);
        runLoad(2 * SATURATION_RATE, 10);

        assertThat(countWritten(deferred)).isEqualTo(2_000);
    }

    @Test
    void returnsLeadershipsToRestartedNodeWhileTheOthersAreSaturated() {
        SimulatedNode node = cluster.getNodes(Site.EAST).getFirst();
        int rate = SATURATION_RATE * 9 / 10;
        node.killProcess();
        runLoad(rate, 30);

        node.startProcess();
        for (int second = 0; second < 30 && countLeaderships(node) < PARTITION_COUNT / 3; second++) {
            runLoad(rate, 1);
        }

        assertThat(countLeaderships(node)).isEqualTo(PARTITION_COUNT / 3);
    }

    @Test
    void movesLoadFromSlowNodeUntilItServesTheRest() {
        SimulatedNode node = cluster.getNodes(Site.EAST).getFirst();
        runLoad(SATURATION_RATE / 2, 2);

        node.getProcess().setCpuSlowdownFactor(3);
        runLoad(SATURATION_RATE / 2, 5);
        List<Operation> settled = runLoad(SATURATION_RATE / 2, 40);

        assertThat(settled).noneMatch(operation -> hasError(operation.response(), ErrorCode.OVERLOADED));
        assertThat(getMaxLatency(settled)).isLessThan(Duration.ofMillis(500));
        assertThat(countLeaderships(node)).isLessThan(PARTITION_COUNT / 3);

        node.getProcess().setCpuSlowdownFactor(1);
        runLoad(SATURATION_RATE / 2, 20);

        assertThat(countLeaderships(node)).isEqualTo(PARTITION_COUNT / 3);
    }

    @Test
    void returnsToSlowNodeOnlyWhatItCanKeep() {
        SimulatedNode node = cluster.getNodes(Site.EAST).getFirst();
        node.getProcess().setCpuSlowdownFactor(2);
        runLoad(SATURATION_RATE * 6 / 10, 20);

        var leadershipCounts = new ArrayList<Long>();
        for (int second = 0; second < 45; second++) {
            runLoad(SATURATION_RATE * 6 / 10, 1);
            leadershipCounts.add(countLeaderships(node));
        }

        assertThat(leadershipCounts).isSorted();
        assertThat(leadershipCounts.getLast()).isBetween(1L, PARTITION_COUNT / 3 - 1L);
    }

    @Test
    void refusesNothingWhileRestartedNodeWarmsUp() {
        SimulatedNode node = cluster.getNodes(Site.EAST).getFirst();
        int rate = SATURATION_RATE * 6 / 10;
        node.killProcess();
        runLoad(rate, 3);

        node.startProcess();
        var periods = new ArrayList<List<Operation>>();
        for (int factor = 3; factor > 0; factor--) {
            node.getProcess().setCpuSlowdownFactor(factor);
            periods.add(runLoad(rate, 15));
        }

        assertThat(periods.stream().flatMap(List::stream))
                .noneMatch(operation -> hasError(operation.response(), ErrorCode.OVERLOADED));
        assertThat(countLeaderships(node)).isEqualTo(PARTITION_COUNT / 3);
    }

    @Test
    void movesNoLeadershipWhileAllNodesAreOverloaded() {
        List<Long> terms = listTerms();

        runLoad(2 * SATURATION_RATE, 10);
        runLoad(SATURATION_RATE / 2, 3);

        assertThat(listTerms()).isEqualTo(terms);
    }

    @Test
    void keepsPartitionThatWouldOverloadAnyNode() {
        var group = cluster.getGroup(Site.EAST, createKey(0));
        int[] keyIndexes = IntStream.range(0, KEY_COUNT)
                .filter(index -> cluster.getGroup(Site.EAST, createKey(index)).equals(group))
                .toArray();
        List<Long> terms = listTerms();

        List<Operation> operations = runLoad(
                SATURATION_RATE, 10, () -> keyIndexes[scheduler.getRandom().nextInt(keyIndexes.length)]);

        assertThat(operations).anyMatch(operation -> hasError(operation.response(), ErrorCode.OVERLOADED));
        assertThat(listTerms()).isEqualTo(terms);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 5})
    void keepsThroughputAndLeadersWhileBothSitesAreOverloaded(int overloadFactor) {
        List<Long> terms = listTerms();
        var ports = new Ports();

        int writtenCount = 0;
        for (int second = 0; second < 10; second++) {
            writtenCount += ports.runLoadForOneSecond(overloadFactor * TWO_SITE_SATURATION_RATE);
        }

        assertThat(writtenCount / 10.0 / Site.values().length).isGreaterThan(0.9 * TWO_SITE_SATURATION_RATE);
        assertThat(listTerms()).isEqualTo(terms);
    }

    /** A write takes about seven turns to be acknowledged, and the clients' least slice makes a slow shard's turns long. */
    @Test
    @ExpectedFailure(messagePattern = "(?s).*lag in milliseconds.*")
    void keepsLagWhileSlowSitesAreOverloaded() {
        cluster.getNodes().forEach(node -> node.getProcess().setCpuSlowdownFactor(2));
        var ports = new Ports();

        for (int second = 0; second < 10; second++) {
            var _ = ports.runLoadForOneSecond(TWO_SITE_SATURATION_RATE);
            assertThat(getLagMillis()).as("lag in milliseconds").isLessThan(2_000);
        }
    }

    @Test
    void keepsLatencyOfOtherKeysWhileLockedDocumentsGetTenthOfWrites() {
        assertThat(computeP99RatioWithLocks(10)).isLessThan(1.5);
    }

    /** A deferred write costs over twice as much as another, so the locks raise the utilization to about 90%. */
    @Test
    @ExpectedFailure(messagePattern = "(?s).*p99 ratio.*")
    void keepsLatencyOfOtherKeysWhileLockedDocumentsGetFifthOfWrites() {
        assertThat(computeP99RatioWithLocks(5)).as("p99 ratio").isLessThan(1.5);
    }

    @Test
    void answersWritesToLockedDocumentsInTimeAtSaturation() {
        createHotDocuments();
        startLocking();

        List<Operation> operations = runLoad(SATURATION_RATE, 35, createHotKeyIndexes(5));
        scheduler.runFor(LOCK_DURATION.plusSeconds(10));

        assertThat(operations.size() + unsentWriteCount).isEqualTo(35 * SATURATION_RATE);
        assertThat(getMaxLatency(operations)).isBetween(LOCK_DURATION.minusSeconds(1), LOCK_DURATION.plusSeconds(2));
    }

    /** Returns the other keys' p99 at 70% of the saturation rate, relative to the same load without locks. */
    private double computeP99RatioWithLocks(int writesPerHotWrite) {
        int rate = SATURATION_RATE * 7 / 10;
        IntSupplier keyIndexes = createHotKeyIndexes(writesPerHotWrite);
        createHotDocuments();
        long controlNanos = getOtherKeysP99Nanos(runLoad(rate, 10, keyIndexes));
        startLocking();
        runLoad(rate, (int) LOCK_DURATION.toSeconds(), keyIndexes);
        List<Operation> operations = runLoad(rate, 10, keyIndexes);
        assertThat(getMaxLatency(operations)).isGreaterThan(Duration.ofSeconds(5));
        return (double) getOtherKeysP99Nanos(operations) / (double) controlNanos;
    }

    private IntSupplier createHotKeyIndexes(int writesPerHotWrite) {
        var random = scheduler.getRandom();
        return () -> random.nextInt(writesPerHotWrite) == 0
                ? KEY_COUNT + random.nextInt(HOT_KEY_COUNT)
                : random.nextInt(KEY_COUNT);
    }

    private void createHotDocuments() {
        runLoad(
                HOT_KEY_COUNT,
                1,
                IntStream.range(KEY_COUNT, KEY_COUNT + HOT_KEY_COUNT).iterator()::nextInt);
    }

    private void startLocking() {
        for (int index = 0; index < HOT_KEY_COUNT; index++) {
            Key key = createKey(KEY_COUNT + index);
            scheduler.scheduleWithin(LOCK_DURATION, () -> keepLocked(key));
        }
    }

    /** One connection to each node, whose requests beyond the fair share never reach the shard. */
    private final class Ports {
        private final Map<SimulatedNode, Long> dueNanosByNode = new HashMap<>();
        private int writtenCount;

        /** Returns the writes that both sites have acknowledged meanwhile. */
        int runLoadForOneSecond(int writesPerSite) {
            writtenCount = 0;
            for (int count = 0; count < writesPerSite; count++) {
                for (Site site : Site.values()) {
                    sendWrite(site, createKey(scheduler.getRandom().nextInt(KEY_COUNT)));
                }
                scheduler.runFor(Duration.ofSeconds(1).dividedBy(writesPerSite));
            }
            return writtenCount;
        }

        private void sendWrite(Site site, Key key) {
            Replica leader = cluster.findLeader(cluster.getGroup(site, key)).orElse(null);
            if (leader == null) {
                return;
            }
            long intervalNanos = leader.getShard().getAdmission().getFairShare().getIntervalNanos();
            long nowNanos = scheduler.getNowNanos();
            long dueNanos = dueNanosByNode.getOrDefault(leader.node(), 0L);
            if (intervalNanos == FairShare.UNLIMITED || dueNanos <= nowNanos) {
                dueNanosByNode.put(leader.node(), FairShare.computeNextDueNanos(dueNanos, nowNanos, intervalNanos));
                var write = new Request.Write(key, new Update.Put(0, new byte[100]), Condition.NONE);
                sendRequest(site, write, operation -> writtenCount += isWritten(operation) ? 1 : 0);
            }
        }
    }

    private void keepLocked(Key key) {
        sendRequest(
                new Request.Lock(key, (int) LOCK_DURATION.toMillis()),
                operation -> scheduler.scheduleAfter(
                        operation.response() instanceof Response.LockGranted
                                ? LOCK_DURATION.toNanos()
                                : LOCK_RETRY_NANOS,
                        () -> keepLocked(key)));
    }

    private static long getOtherKeysP99Nanos(List<Operation> operations) {
        Set<Key> hotKeys = IntStream.range(KEY_COUNT, KEY_COUNT + HOT_KEY_COUNT)
                .mapToObj(ScenarioCluster::createKey)
                .collect(Collectors.toSet());
        long[] latencies = operations.stream()
                .filter(operation -> !hotKeys.contains(operation.request().key()))
                .mapToLong(operation ->
                        isWritten(operation) ? operation.endNanos() - operation.startNanos() : Long.MAX_VALUE)
                .sorted()
                .toArray();
        return latencies[latencies.length * 99 / 100];
    }

    private long getLagMillis() {
        return cluster.getGroups().stream()
                .flatMap(group -> cluster.findLeader(group).stream())
                .mapToLong(leader ->
                        leader.getShard().getReplicator().getStatus().outbound().getLagMillis())
                .max()
                .orElseThrow();
    }

    private List<Long> listTerms() {
        return cluster.getGroups().stream()
                .map(group ->
                        cluster.findLeader(group).orElseThrow().getRaftStatus().term())
                .toList();
    }

    private long countLeaderships(SimulatedNode node) {
        return cluster.getGroups().stream()
                .flatMap(group -> cluster.findLeader(group).stream())
                .filter(leader -> leader.node() == node)
                .count();
    }

    private List<Operation> runLoad(int writesPerSecond, int durationSeconds) {
        return runLoad(
                writesPerSecond, durationSeconds, () -> scheduler.getRandom().nextInt(KEY_COUNT));
    }

    /** Returns a list that receives each operation when it completes, which may be after this call. */
    private List<Operation> runLoad(int writesPerSecond, int durationSeconds, IntSupplier keyIndexes) {
        var operations = new ArrayList<Operation>();
        var update = new Update.Put(0, new byte[100]);
        for (int count = 0; count < writesPerSecond * durationSeconds; count++) {
            sendRequest(new Request.Write(createKey(keyIndexes.getAsInt()), update, Condition.NONE), operations::add);
            scheduler.runFor(Duration.ofSeconds(1).dividedBy(writesPerSecond));
        }
        return operations;
    }

    private void sendRequest(Request request, Consumer<Operation> listener) {
        sendRequest(Site.EAST, request, listener);
    }

    private void sendRequest(Site site, Request request, Consumer<Operation> listener) {
        long startNanos = scheduler.getNowNanos();
        Consumer<Response> callback = response ->
                listener.accept(new Operation(site, request, startNanos, scheduler.getNowNanos(), response));
        var group = cluster.getGroup(site, request.key());
        unsentWriteCount +=
                request instanceof Request.Write && cluster.findLeader(group).isEmpty() ? 1 : 0;
        cluster.findLeader(group)
                .ifPresent(leader -> leader.process()
                        .queueRequest(group.partition(), shard -> shard.submitRequest(request, callback)));
    }

    private static boolean isWritten(Operation operation) {
        return operation.response() instanceof Response.Written;
    }

    private static int countWritten(List<Operation> operations) {
        return (int) operations.stream().filter(SaturatedSiteTest::isWritten).count();
    }

    private static Duration getMaxLatency(List<Operation> operations) {
        return Duration.ofNanos(operations.stream()
                .mapToLong(operation -> operation.endNanos() - operation.startNanos())
                .max()
                .orElseThrow());
    }
}
