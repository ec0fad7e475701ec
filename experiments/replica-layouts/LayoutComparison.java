import io.twinsite.model.Key;
import io.twinsite.model.ReplicaLayout;
import io.twinsite.model.Site;
import io.twinsite.partition.api.Condition;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Update;
import io.twinsite.partition.compression.CompressionSettings;
import io.twinsite.partition.shard.StoreSettings;
import io.twinsite.raft.RaftSettings;
import io.twinsite.replicator.api.ReplicatorSettings;
import io.twinsite.simulation.cluster.ClusterSettings;
import io.twinsite.simulation.cluster.PlacementSettings;
import io.twinsite.simulation.cluster.Replica;
import io.twinsite.simulation.cluster.Scheduler;
import io.twinsite.simulation.cluster.SimulatedCluster;
import io.twinsite.simulation.cluster.SimulatedNode;
import io.twinsite.storage.EngineOptions;
import io.twinsite.storage.wal.WalOptions;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Prints the simulated figures of journal/replica-layout.md. After {@code bin/simulate} has built the simulator:
 *
 * <pre>
 * java -Xmx8g -cp 'verification/simulation/target/classes:verification/simulation/target/lib/*' \
 *     experiments/replica-layouts/LayoutComparison.java 12 256 6250
 * </pre>
 */
final class LayoutComparison {
    private static final Duration LOAD_DURATION = Duration.ofMillis(500);

    private final Scheduler scheduler = new Scheduler(1);
    private final SimulatedCluster cluster;
    private final int nodeCount;
    private long localFrameCount;

    private LayoutComparison(int nodeCount, int partitionCount, ReplicaLayout layout) {
        this.nodeCount = nodeCount;
        cluster = new SimulatedCluster(
                scheduler,
                new ClusterSettings(
                        nodeCount,
                        partitionCount,
                        List.of(2),
                        Duration.ofNanos(1),
                        new WalOptions(2, 1 << 20, 8),
                        EngineOptions.createDefault(partitionCount, 2),
                        1 << 20,
                        RaftSettings.createDefault(partitionCount),
                        StoreSettings.DEFAULTS.withMemoryBudgets(64 << 20, 64 << 10),
                        ReplicatorSettings.DEFAULTS,
                        CompressionSettings.DEFAULTS,
                        new PlacementSettings(layout, layout, Duration.ofMinutes(10))));
        cluster.getNetwork().addRule((sender, receiver, _) -> {
            localFrameCount += sender.site() == receiver.site() ? 1 : 0;
            return false;
        });
    }

    /** Takes the nodes per site, the partition count, and one or more rates in writes per second and node. */
    public static void main(String[] arguments) {
        int[] values = Arrays.stream(arguments).mapToInt(Integer::parseInt).toArray();
        for (ReplicaLayout layout : ReplicaLayout.values()) {
            System.out.println(layout);
            var comparison = new LayoutComparison(values[0], values[1], layout);
            comparison.cluster.getNodes().forEach(SimulatedNode::startProcess);
            comparison.scheduler.runFor(Duration.ofSeconds(10));
            comparison.printSharingPairs();
            Arrays.stream(values).skip(2).forEach(comparison::printFramesPerWrite);
            comparison.printLeadershipShift();
            comparison.cluster.getNodes().forEach(SimulatedNode::killProcess);
        }
    }

    private void printSharingPairs() {
        long pairCount = streamLeaders()
                .map(leader -> leader.getRaftStatus().membership().voters())
                .flatMap(voters -> Stream.of(
                        voters.subList(0, 2), voters.subList(1, 3), List.of(voters.getFirst(), voters.getLast())))
                .distinct()
                .count();
        System.out.printf("  sharing_pairs=%d of %d%n", pairCount, nodeCount * (nodeCount - 1) / 2);
    }

    private void printFramesPerWrite(int writesPerSecond) {
        long writeCount = 2L * nodeCount * writesPerSecond * LOAD_DURATION.toMillis() / 1000;
        for (int index = 0; index < writeCount; index++) {
            var request = new Request.Write(Key.of("key-" + index), new Update.Put(0, new byte[100]), Condition.NONE);
            var group = cluster.getGroup(index % 2 == 0 ? Site.EAST : Site.WEST, request.key());
            var process = cluster.findLeader(group).orElseThrow().process();
            scheduler.scheduleWithin(
                    LOAD_DURATION,
                    () -> process.deliverInput(group.partition(), shard -> shard.submitRequest(request, _ -> {})));
        }
        localFrameCount = 0;
        scheduler.runFor(LOAD_DURATION);
        System.out.printf("  rate=%d, frames_per_write=%.2f%n", writesPerSecond, (double) localFrameCount / writeCount);
    }

    private void printLeadershipShift() {
        int[] before = countLeaderships();
        cluster.getNodes(Site.EAST).getFirst().killProcess();
        scheduler.runFor(Duration.ofSeconds(3));
        int[] after = countLeaderships();
        IntStream.range(0, nodeCount)
                .filter(index -> before[index] != after[index])
                .forEach(index ->
                        System.out.printf("  node=%d, leaderships=%d to %d%n", index + 1, before[index], after[index]));
    }

    private int[] countLeaderships() {
        int[] counts = new int[nodeCount];
        streamLeaders().forEach(leader -> counts[leader.node().getId().number() - 1]++);
        return counts;
    }

    private Stream<Replica> streamLeaders() {
        return cluster.getGroups().stream()
                .filter(group -> group.site() == Site.EAST)
                .map(group -> cluster.findLeader(group).orElseThrow());
    }
}
