package io.twinsite.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Node 1 leads the group, node 2 follows, and every running node tries to compact its whole log. */
class LogRetentionTest {
    private static final int GROUP = 0;
    private static final int COMPACTION_INTERVAL_MILLIS = 100;

    private final SimulatedCluster cluster = SimulatedCluster.startConverged(3, RaftSettings.createDefault(1));

    @BeforeEach
    void compactFirstEntries() {
        cluster.commitValues(GROUP, 100);
        compactFor(2_000, LogRetention.ALL_MEMBERS);
    }

    @Test
    void compactsEveryLogOnceAllMembersHaveItsEntries() {
        assertLogsAreEmpty();
    }

    @Test
    void extendsLogOfReturningNodeAndThenCompacts() {
        commitWithoutNode(3);

        cluster.getNode(3).startProcess();
        compactFor(5_000, LogRetention.ALL_MEMBERS);

        assertConvergedWithoutSnapshot();
        assertLogsAreEmpty();
    }

    @Test
    void extendsLogOfReturningNodeFromFormerFollower() {
        commitWithoutNode(3);

        cluster.getNode(1).raft.setLeadershipEligible(false);
        cluster.waitUntil(() -> cluster.findLeaderId(GROUP) == 2);
        compactFor(20_000, LogRetention.ALL_MEMBERS);
        cluster.getNode(3).startProcess();
        cluster.waitUntil(() -> cluster.getValues(3, GROUP).equals(cluster.getValues(2, GROUP)));
        cluster.getNode(1).raft.setLeadershipEligible(true);

        assertConvergedWithoutSnapshot();
    }

    @Test
    void extendsLogOfReturningLeader() {
        commitWithoutNode(1);

        cluster.getNode(1).startProcess();

        assertConvergedWithoutSnapshot();
    }

    @Test
    void extendsLogOfReturningNodeAfterOtherNodesRestart() {
        commitWithoutNode(3);

        for (SimulatedNode node : cluster.getRunningNodes()) {
            node.killProcess();
            node.startProcess();
        }
        compactFor(20_000, LogRetention.ALL_MEMBERS);
        cluster.getNode(3).startProcess();

        assertConvergedWithoutSnapshot();
    }

    @Test
    void keepsEntriesWhileRestartedNodeHasNotAnswered() {
        commitWithoutNode(3);
        cluster.network.dropFilter = message -> message instanceof Message.Append;

        cluster.getNode(3).startProcess();
        compactFor(20_000, LogRetention.ALL_MEMBERS);
        cluster.network.clearFaults();

        assertConvergedWithoutSnapshot();
    }

    @Test
    void keepsNothingForNodeThatAlreadyNeedsSnapshot() {
        commitWithoutNode(3);
        compactFor(COMPACTION_INTERVAL_MILLIS, LogRetention.PROGRESSING_MEMBERS);

        cluster.commitValues(GROUP, 100);
        compactFor(2_000, LogRetention.ALL_MEMBERS);

        assertLogsAreEmpty();
    }

    @Test
    void keepsNothingForRemovedNode() {
        commitWithoutNode(3);

        cluster.waitUntil(() -> cluster.advanceMembership(GROUP, Membership.ofVoters(List.of(1, 2), 1)));
        compactFor(2_000, LogRetention.ALL_MEMBERS);

        assertLogsAreEmpty();
    }

    @Test
    void sendsNoQueryWithoutEntriesToCompact() {
        var queries = new ArrayList<Message>();
        cluster.network.dropFilter = message -> message instanceof Message.RetentionQuery && queries.add(message);

        compactFor(5_000, LogRetention.ALL_MEMBERS);

        assertThat(queries).isEmpty();
    }

    private void commitWithoutNode(int nodeId) {
        cluster.getNode(nodeId).killProcess();
        cluster.loop.advanceTime(1_000);
        cluster.commitValues(GROUP, 100);
        compactFor(20_000, LogRetention.ALL_MEMBERS);
    }

    private void compactFor(long durationMillis, LogRetention retention) {
        for (long elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += COMPACTION_INTERVAL_MILLIS) {
            cluster.getRunningNodes().forEach(node -> node.scheduleTurn(0, () -> node.compactLogs(retention)));
            cluster.loop.advanceTime(COMPACTION_INTERVAL_MILLIS);
        }
    }

    private void assertConvergedWithoutSnapshot() {
        cluster.waitUntilConverged();
        assertThat(cluster.getEventCount("import started")).isZero();
    }

    private void assertLogsAreEmpty() {
        assertThat(cluster.getRunningNodes())
                .map(node -> cluster.getStatus(node.nodeId, GROUP))
                .allSatisfy(status -> assertThat(status.firstIndex()).isEqualTo(status.lastIndex() + 1));
    }
}
