package io.twinsite.simulation;

import io.twinsite.model.Site;
import io.twinsite.partition.api.Condition;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Update;
import io.twinsite.partition.shard.StoreSettings;
import io.twinsite.shard.health.HealthReason;
import io.twinsite.simulation.fault.Degradation;
import io.twinsite.simulation.fault.DegradationFaults;
import java.time.Duration;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Until the transfer starts, a large entry commits one fragment per round trip. */
class SlowNetworkHandoverTest {
    private static final int FRAGMENT_BYTES = 1 << 10;

    @RegisterExtension
    final ScenarioCluster scenario = new ScenarioCluster(StoreSettings.DEFAULTS.withEntryFragmentBytes(FRAGMENT_BYTES));

    @Test
    void handsOverAlthoughLargeEntryOutlastsTransferTimeout() {
        checkHandover(52, Runnable::run);
    }

    /** The transfer starts about 1.4 s after the fault. */
    @ParameterizedTest
    @ValueSource(ints = {1_000, 1_200, 1_300, 1_400, 1_700})
    void handsOverInTimeIfLargeEntryStartsJustBeforeTransfer(int delayMillis) {
        long delayNanos = Duration.ofMillis(delayMillis).toNanos();

        checkHandover(40, write -> scenario.getCluster().getScheduler().scheduleAfter(delayNanos, write));
    }

    /** {@code writeExecutor} gets the write when the fault starts. */
    private void checkHandover(int fragmentCount, Executor writeExecutor) {
        var cluster = scenario.getCluster();
        cluster.getScheduler().runFor(DegradationTrial.PREPARATION_TIME);
        byte[] body = new byte[fragmentCount * FRAGMENT_BYTES];
        cluster.getScheduler().getRandom().nextBytes(body);
        var request = new Request.Write(ScenarioCluster.createKey(0), new Update.Put(0, body), Condition.NONE);
        var leader =
                cluster.findLeader(cluster.getGroup(Site.EAST, request.key())).orElseThrow();
        writeExecutor.execute(() -> leader.process()
                .deliverInput(leader.group().partition(), shard -> shard.submitRequest(request, _ -> {})));

        var trial =
                new DegradationTrial(cluster, cluster.getScheduler()::runFor, leader.node(), HealthReason.SLOW_NETWORK);

        trial.checkReaction(new DegradationFaults(cluster).injectFault(Degradation.NETWORK_DELAY, leader.node()));
    }
}
