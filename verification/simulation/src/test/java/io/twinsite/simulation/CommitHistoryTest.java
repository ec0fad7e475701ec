package io.twinsite.simulation;

import static io.twinsite.model.Site.EAST;

import io.twinsite.partition.api.Condition;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Update;
import io.twinsite.partition.shard.StoreSettings;
import io.twinsite.raft.RaftSettings;
import io.twinsite.simulation.check.Invariants;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Tests the checker, which throws if it misses a change. */
class CommitHistoryTest {
    private static final int CHANGE_FEED_BYTES = 2 << 10;

    @RegisterExtension
    final ScenarioCluster scenario = new ScenarioCluster(
            StoreSettings.DEFAULTS.withMemoryBudgets(StoreSettings.DEFAULTS.maxPendingBytes(), CHANGE_FEED_BYTES),
            RaftSettings.createDefault(1));

    @Test
    void recordsEveryChangeOfStepThatExceedsRetainedChanges() {
        var invariants = new Invariants(scenario.getCluster());
        scenario.getCluster().setApplyListener(invariants::onEntriesApplied);
        scenario.putDocument(EAST, 0);
        scenario.waitUntilQuiescent();

        Runnable healLink = scenario.cutLink();
        IntStream.range(0, CHANGE_FEED_BYTES / 4)
                .forEach(index -> scenario.executeRequest(
                        EAST,
                        new Request.Write(
                                ScenarioCluster.createKey(index), new Update.Put(0, new byte[1]), Condition.NONE)));
        healLink.run();

        scenario.waitUntilQuiescent();
    }
}
