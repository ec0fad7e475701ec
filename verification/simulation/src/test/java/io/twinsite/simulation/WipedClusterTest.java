package io.twinsite.simulation;

import static io.twinsite.model.Site.EAST;
import static io.twinsite.model.Site.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.partition.api.ChangeCursor;
import io.twinsite.partition.api.ConflictFeedPage;
import io.twinsite.partition.api.PartitionQueries;
import io.twinsite.partition.shard.StoreSettings;
import io.twinsite.recovery.LeaderRecovery;
import io.twinsite.simulation.cluster.GroupId;
import io.twinsite.simulation.cluster.NodeDisks;
import io.twinsite.simulation.cluster.SimulatedCluster;
import io.twinsite.simulation.cluster.SimulatedNode;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** After both sites have lost their disks, stream IDs and sequences repeat. */
class WipedClusterTest {
    private static final int PAGE_LIMIT = 100;

    @RegisterExtension
    final ScenarioCluster scenario = new ScenarioCluster(StoreSettings.DEFAULTS);

    private final SimulatedCluster cluster = scenario.getCluster();
    private final GroupId group = cluster.getGroup(WEST, ScenarioCluster.createKey(0));

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesEarlierCursorsOfBothFeeds(boolean wasRebuilt) {
        if (wasRebuilt) {
            var leader = cluster.findLeader(group).orElseThrow();
            leader.process()
                    .deliverInput(
                            group.partition(),
                            _ -> assertThat(LeaderRecovery.of(leader.partition())
                                            .getOutboundHandshake()
                                            .startRebuild(() -> {}))
                                    .isTrue());
            scenario.putDocument(WEST, 0);
            scenario.waitUntilQuiescent();
        }
        createConflict();
        ChangeCursor changeCursor = getQueries().getEndCursor();
        ChangeCursor conflictCursor =
                getQueries().readConflictFeed(null, PAGE_LIMIT).nextCursor();
        assertThat(getQueries()
                        .readChanges(ChangeCursor.parse(changeCursor.toString()), PAGE_LIMIT)
                        .historyReplaced())
                .isFalse();

        cluster.getNodes().forEach(node -> node.replaceDisks(NodeDisks.createEmpty(cluster.getSettings())));
        cluster.getNodes().forEach(SimulatedNode::startProcess);
        scenario.putDocument(EAST, 0);
        scenario.putDocument(WEST, 0);
        createConflict();

        assertThat(getQueries().readChanges(changeCursor, PAGE_LIMIT).historyReplaced())
                .isTrue();
        assertThat(getQueries().readChanges(ChangeCursor.START, PAGE_LIMIT).historyReplaced())
                .isFalse();
        assertThat(getQueries().readConflictFeed(conflictCursor, PAGE_LIMIT).items())
                .extracting(ConflictFeedPage.Item::gap)
                .containsExactly(ConflictFeedPage.Gap.RECOVERY);
    }

    private void createConflict() {
        Runnable healLink = scenario.cutLink();
        scenario.putDocument(EAST, 0);
        scenario.putDocument(WEST, 0);
        healLink.run();
        scenario.waitUntilQuiescent();
    }

    private PartitionQueries getQueries() {
        return cluster.findLeader(group).orElseThrow().getQueries();
    }
}
