package io.twinsite.simulation;

import static io.twinsite.model.Site.EAST;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.partition.api.Response;
import io.twinsite.partition.shard.StoreSettings;
import io.twinsite.raft.GroupStatus.BlockedCause;
import io.twinsite.simulation.cluster.GroupId;
import io.twinsite.simulation.cluster.Replica;
import io.twinsite.simulation.cluster.SimulatedCluster;
import io.twinsite.simulation.cluster.SimulatedNode;
import io.twinsite.storage.disk.Disk;
import io.twinsite.storage.memory.MemoryDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Restarts a site whose longest log has lost the WAL commits with which its last term began. */
class DamagedLogTest {
    private static final int WRITE_COUNT = 12;

    @RegisterExtension
    final ScenarioCluster scenario = new ScenarioCluster(StoreSettings.DEFAULTS);

    private final SimulatedCluster cluster = scenario.getCluster();
    private final GroupId group = cluster.getGroup(EAST, ScenarioCluster.createKey(0));

    private record BlockLocation(String fileName, long position) {}

    @Test
    void electsLeaderIfEngineHasAppliedLostEntries() throws IOException {
        Response.Written lastWrite = restartWithLostTermStart(/* isFlushStalled= */ false, WRITE_COUNT);

        var found = (Response.Found) scenario.getDocument(EAST, 0);

        assertThat(found.document().metadata().cas()).isGreaterThanOrEqualTo(lastWrite.cas());
        scenario.waitUntilQuiescent();
    }

    @Test
    void blocksIfNothingProvesLostEntriesCommitted() throws IOException {
        restartWithLostTermStart(/* isFlushStalled= */ true, /* committedWriteCount= */ 0);

        cluster.getScheduler().runFor(Duration.ofSeconds(20));

        assertThat(cluster.findLeader(group)).isEmpty();
        assertThat(cluster.listReplicas(group))
                .extracting(replica -> replica.getRaftStatus().blockedCause())
                .contains(BlockedCause.DATA_DAMAGED);
    }

    /** The two intact replicas have applied the lost entries, and hold every acknowledged write. */
    @Test
    void electsLeaderIfOtherReplicasHaveAppliedLostEntries() throws IOException {
        Response.Written lastWrite = restartWithLostTermStart(/* isFlushStalled= */ true, WRITE_COUNT);

        cluster.getScheduler().runFor(Duration.ofSeconds(60));

        var blockedCauses = cluster.listReplicas(group).stream()
                .map(replica -> replica.getRaftStatus().blockedCause())
                .toList();
        assertThat(cluster.findLeader(group))
                .as("leader beside blocked causes %s", blockedCauses)
                .isPresent();
        assertThat(((Response.Found) scenario.getDocument(EAST, 0))
                        .document()
                        .metadata()
                        .cas())
                .isGreaterThanOrEqualTo(lastWrite.cas());
        scenario.waitUntilQuiescent();
    }

    /** Returns the last acknowledged write, if any. At least one more write is only in the damaged log. */
    private Response.Written restartWithLostTermStart(boolean isFlushStalled, int committedWriteCount)
            throws IOException {
        Runnable healLink = scenario.cutLink();
        Replica formerLeader = cluster.findLeader(group).orElseThrow();
        Replica leader = cluster.listReplicas(group).stream()
                .filter(replica -> !replica.equals(formerLeader))
                .findFirst()
                .orElseThrow();
        leader.process().getEngineEnvironment().setFlushStalled(isFlushStalled);
        MemoryDisk walDisk = leader.node().getDisks().walDisk();
        var earlierBlocks = readBlocks(walDisk);
        List<SimulatedNode> otherNodes = cluster.getNodes(EAST).stream()
                .filter(node -> node != leader.node())
                .toList();
        otherNodes.forEach(node -> node.getProcess().deliverToAllShards(shard -> shard.setDrained(true)));
        scenario.waitUntil(() -> leader.partition().isLeader());
        if (committedWriteCount == 0) {
            otherNodes.forEach(SimulatedNode::killProcess);
            cluster.getScheduler().runFor(Duration.ofMillis(20));
        }
        var termStartBlocks = readBlocks(walDisk);
        termStartBlocks.keySet().removeAll(earlierBlocks.keySet());

        Response lastWrite = null;
        for (int count = 0; count < committedWriteCount; count++) {
            lastWrite = scenario.putDocument(EAST, 0);
        }
        if (committedWriteCount > 0) {
            cluster.getScheduler().runFor(Duration.ofSeconds(1));
            otherNodes.forEach(SimulatedNode::killProcess);
        }
        for (int count = committedWriteCount; count <= WRITE_COUNT; count++) {
            leader.process()
                    .deliverInput(group.partition(), shard -> shard.submitRequest(scenario.createPut(0), _ -> {}));
            cluster.getScheduler().runFor(Duration.ofMillis(5));
        }
        cluster.getScheduler().runFor(Duration.ofMillis(50));
        leader.node().killProcess();
        for (BlockLocation block : termStartBlocks.values()) {
            walDisk.failSector(block.fileName(), block.position());
        }
        healLink.run();
        cluster.getNodes(EAST).forEach(SimulatedNode::startProcess);
        return (Response.Written) lastWrite;
    }

    /** Returns the blocks after the segments' headers, by their content. */
    private static Map<ByteBuffer, BlockLocation> readBlocks(MemoryDisk walDisk) throws IOException {
        var blocks = new LinkedHashMap<ByteBuffer, BlockLocation>();
        for (String fileName : walDisk.listFiles()) {
            var file = walDisk.openFile(fileName);
            for (long position = Disk.BLOCK_BYTES; position < file.getSizeBytes(); position += Disk.BLOCK_BYTES) {
                var content = ByteBuffer.wrap(file.readBytes(position, Disk.BLOCK_BYTES));
                blocks.put(content, new BlockLocation(fileName, position));
            }
        }
        return blocks;
    }
}
