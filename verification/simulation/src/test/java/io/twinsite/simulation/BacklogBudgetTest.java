package io.twinsite.simulation;

import static io.twinsite.model.Site.EAST;
import static io.twinsite.model.Site.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.ConflictRecord;
import io.twinsite.model.ConflictRecord.BodyState;
import io.twinsite.partition.shard.StoreSettings;
import io.twinsite.raft.RaftSettings;
import io.twinsite.storage.wal.WalOptions;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The disk budget applies to the sum of a node's shards. It holds about 100 of the scenario's writes. */
class BacklogBudgetTest {
    private static final int SHARD_COUNT = 4;

    @RegisterExtension
    final ScenarioCluster scenario = new ScenarioCluster(
            StoreSettings.DEFAULTS.withBacklogBudget(200 << 10),
            RaftSettings.createDefault(SHARD_COUNT),
            new WalOptions(SHARD_COUNT, 64 << 10, 4));

    @Test
    void keepsBodiesOfOneHotShardBelowBudgetOfNode() {
        assertThat(writeLosers(80, 1)).hasSize(80).containsOnly(BodyState.PRESENT);
    }

    @Test
    void discardsBodiesWhenOnlySumOfShardsExceedsBudget() {
        assertThat(writeLosers(128, 16)).hasSize(128).contains(BodyState.DISCARDED);
    }

    private List<BodyState> writeLosers(int writeCount, int keyCount) {
        var cluster = scenario.getCluster();
        var healLink = scenario.cutLink();
        for (int index = 0; index < writeCount + keyCount; index++) {
            scenario.putDocument(index < writeCount ? EAST : WEST, index % keyCount);
        }
        cluster.getScheduler().runFor(Duration.ofSeconds(3));
        healLink.run();
        scenario.waitUntilQuiescent();
        return cluster.getGroups().stream()
                .filter(group -> group.site() == WEST)
                .flatMap(group -> cluster.findLeader(group).orElseThrow().listConflicts().stream())
                .map(ConflictRecord::bodyState)
                .toList();
    }
}
