package io.twinsite.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinsite.model.ByteWriter;
import io.twinsite.model.Key;
import io.twinsite.model.Site;
import io.twinsite.partition.api.ErrorCode;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.shard.StoreSettings;
import io.twinsite.partition.state.Table;
import io.twinsite.simulation.check.Invariants;
import io.twinsite.simulation.cluster.GroupId;
import io.twinsite.simulation.cluster.Replica;
import io.twinsite.simulation.cluster.SimulatedCluster;
import io.twinsite.simulation.workload.Operation;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Tests the checker itself: its time advances while the cluster's does not, so no lock expires and no queue drains. */
class LockDeadlineTest {
    private static final Key KEY = ScenarioCluster.createKey(0);
    private static final long LOCK_MILLIS = 20_000;
    private static final String LATE_WRITE_MESSAGE = "a queued write outlasted its deadline";

    @RegisterExtension
    final ScenarioCluster scenario = new ScenarioCluster(StoreSettings.DEFAULTS);

    private final SimulatedCluster cluster = scenario.getCluster();
    private final GroupId group = cluster.getGroup(Site.EAST, KEY);
    private final Invariants invariants = new Invariants(cluster);
    private final Request lock = new Request.Lock(KEY, LOCK_MILLIS);

    /** The checker reads no queue of a partition whose deferred count is 0. */
    @BeforeEach
    void queueWriteOfAnotherKey() {
        int index = IntStream.range(1, 100)
                .filter(candidate -> cluster.getGroup(Site.EAST, ScenarioCluster.createKey(candidate))
                        .equals(group))
                .findFirst()
                .orElseThrow();
        cluster.setApplyListener(invariants::onEntriesApplied);
        scenario.putDocument(Site.EAST, 0);
        scenario.putDocument(Site.EAST, index);
        scenario.executeRequest(Site.EAST, new Request.Lock(ScenarioCluster.createKey(index), 30_000));
        scenario.putDocument(Site.WEST, index);
        scenario.waitUntil(() -> getLeader().getQueries().getStatus().deferredCount() > 0);
    }

    @Test
    void reportsLockThatOvertakesQueuedWrite() {
        insertQueueEntry();
        invariants.onRequestSent(Site.EAST, lock);
        advanceCheckerTime(0);
        acquireLock();

        assertViolationAfter(10, LATE_WRITE_MESSAGE);
    }

    @Test
    void reportsLockThatOvertakesQueuedWriteBetweenPolls() {
        insertQueueEntry();
        invariants.onRequestSent(Site.EAST, lock);
        acquireLock();

        assertViolationAfter(10, LATE_WRITE_MESSAGE);
    }

    @Test
    void ignoresPrecedingLockRequestThatWasRefused() {
        invariants.onRequestSent(Site.EAST, lock);
        insertQueueEntry();
        advanceCheckerTime(0);
        failLockRequest(ErrorCode.OVERLOADED);
        acquireLock();

        assertViolationAfter(10, LATE_WRITE_MESSAGE);
    }

    @Test
    void countsFromEndOfLockThatWasRequestedBeforeWrite() {
        invariants.onRequestSent(Site.EAST, lock);
        insertQueueEntry();
        advanceCheckerTime(0);
        acquireLock();

        assertViolationAfter(30, LATE_WRITE_MESSAGE);
    }

    @Test
    void reportsLateWriteInDamagedStore() {
        damageStore();
        insertQueueEntry();

        assertViolationAfter(10, LATE_WRITE_MESSAGE);
    }

    @Test
    void reportsLateExpiryInDamagedStore() {
        invariants.onRequestSent(Site.EAST, lock);
        acquireLock();
        failLockRequest(ErrorCode.AMBIGUOUS);
        damageStore();

        assertViolationAfter(30, "a lock outlasted the deadline");
    }

    private void assertViolationAfter(long seconds, String expectedMessage) {
        advanceCheckerTime(0);
        advanceCheckerTime(seconds - 1);
        assertThatThrownBy(() -> advanceCheckerTime(2)).hasMessageContainingAll(expectedMessage, KEY.toString());
    }

    private void advanceCheckerTime(long seconds) {
        invariants.onTimeElapsed(Duration.ofSeconds(seconds).toNanos());
    }

    private void acquireLock() {
        assertThat(scenario.executeRequest(Site.EAST, lock)).isInstanceOf(Response.LockGranted.class);
    }

    private void failLockRequest(ErrorCode code) {
        long nowNanos = cluster.getScheduler().getNowNanos();
        invariants.onOperationCompleted(
                new Operation(Site.EAST, lock, nowNanos, nowNanos, new Response.Failure(code, "injected")));
    }

    private void insertQueueEntry() {
        var rowKey = new ByteWriter();
        KEY.writeTo(rowKey);
        rowKey.writeLong(0);
        for (Replica replica : cluster.listReplicas(group)) {
            var storage = replica.getShard().getStoreContext().getStorage().getPartition(group.partition());
            storage.getTable(Table.QUEUES.getId()).putRecord(rowKey.toByteArray(), new byte[] {1});
        }
    }

    private void damageStore() {
        var store = getLeader().node().getDisks().engine().store();
        int otherPartition = (group.partition() + 1) % ScenarioCluster.PARTITION_COUNT;
        store.damageRandomValue(otherPartition, cluster.getScheduler().getRandom());
        assertThat(store.hasDamagedValue()).isTrue();
    }

    private Replica getLeader() {
        return cluster.findLeader(group).orElseThrow();
    }
}
