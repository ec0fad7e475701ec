package io.twinsite.simulation;

import io.twinsite.model.Key;
import io.twinsite.partition.api.Condition;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Update;
import io.twinsite.simulation.cluster.GroupId;
import io.twinsite.simulation.cluster.SimulatedNode;
import java.util.function.Predicate;
import java.util.stream.IntStream;

final class LogCompaction {
    private LogCompaction() {}

    /** Fills the WAL from another partition, so that no replica of {@code group} can get its present state from the log. */
    static void compactLog(ScenarioCluster scenario, GroupId group) {
        compactLog(scenario, group, _ -> true);
    }

    /** Waits only for the replicas on the nodes that pass {@code nodeFilter}. */
    static void compactLog(ScenarioCluster scenario, GroupId group, Predicate<SimulatedNode> nodeFilter) {
        var cluster = scenario.getCluster();
        var filler = IntStream.range(0, 100)
                .mapToObj(index -> Key.of("filler-" + index))
                .filter(key -> !cluster.getGroup(group.site(), key).equals(group))
                .findFirst()
                .orElseThrow();
        long lastIndex = cluster.findLeader(group).orElseThrow().getRaftStatus().lastIndex();
        scenario.waitUntil(() -> {
            byte[] body = new byte[16 << 10];
            cluster.getScheduler().getRandom().nextBytes(body);
            scenario.executeRequest(group.site(), new Request.Write(filler, new Update.Put(0, body), Condition.NONE));
            return cluster.listReplicas(group).stream()
                    .filter(replica -> nodeFilter.test(replica.node()))
                    .allMatch(replica -> replica.getRaftStatus().firstIndex() > lastIndex);
        });
    }
}
