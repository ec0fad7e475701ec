package io.twinsite.distribution.http;

import static io.twinsite.distribution.http.ApiAssertions.fetchLines;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.distribution.fixture.Conditions;
import io.twinsite.distribution.fixture.TestCluster;
import io.twinsite.model.Attributes;
import io.twinsite.model.Content;
import io.twinsite.model.Document;
import io.twinsite.model.DocumentMetadata;
import io.twinsite.model.Key;
import io.twinsite.model.Site;
import io.twinsite.model.Version;
import io.twinsite.model.VersionVector;
import io.twinsite.partition.state.EntryRecordParser;
import io.twinsite.protocol.config.NodeConfig;
import io.twinsite.protocol.config.NodeName;
import io.twinsite.protocol.http.ApiPaths;
import io.twinsite.protocol.http.VerifyReport;
import io.twinsite.protocol.http.VerifyReport.State;
import io.twinsite.storage.DocumentTable;
import io.twinsite.storage.EngineOptions;
import io.twinsite.storage.PartitionStorage;
import io.twinsite.storage.ShardStorage;
import io.twinsite.storage.disk.DataDirectory;
import io.twinsite.storage.logstructured.LogStructuredEngine;
import io.twinsite.storage.segment.SegmentDirectory;
import io.twinsite.storage.segment.SharedLog;
import io.twinsite.storage.wal.WalOptions;
import io.twinsite.storage.wal.WalService;
import io.twinsite.tools.api.ApiRequest;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class VerifyIT {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster();

    private static final String EDITED_NODE = "west-2";

    @Test
    void namesKeyThatWasPlantedInOneReplica() {
        Key key = Key.of("planted");
        var metadata =
                new DocumentMetadata(new Version(1, Site.WEST), new VersionVector(0, 1), false, 1, 0, Attributes.EMPTY);
        editReplicaOffline(
                key, documents -> documents.putDocument(new Document(key, metadata, Content.ofRaw(0, new byte[] {1}))));

        VerifyReport report =
                CLUSTER.runTwinsite("verify", "--json").assertExitCode(1).parseJson(VerifyReport.class);

        assertThat(report.differences())
                .extracting(VerifyReport.Difference::key)
                .containsExactly("planted");
        assertThat(report.differences().getFirst().replicas())
                .hasSize(6)
                .filteredOn(replica -> replica.version() != null)
                .extracting(VerifyReport.ReplicaView::node)
                .containsExactly(EDITED_NODE);
        editReplicaOffline(key, documents -> documents.removeDocument(key));
        CLUSTER.assertSitesIdentical();
    }

    @Test
    void liveVerificationIsThrottledAndIgnoresWritesInFlight() {
        int keyCount = 100;
        IntStream.range(0, keyCount).forEach(index -> CLUSTER.putDocument("east", "live-" + index, "{}"));
        var isWriting = new AtomicBoolean(true);
        List<CompletableFuture<Void>> writers = Stream.of("east", "west")
                .map(site -> CompletableFuture.runAsync(
                        () -> {
                            for (int index = 0; isWriting.get(); index++) {
                                CLUSTER.putDocument(site, "live-" + index % 5, site + index);
                            }
                        },
                        Thread::startVirtualThread))
                .toList();

        List<VerifyReport> reports = verifyCluster(Map.of("live", "true", "rate", "50"));
        isWriting.set(false);
        writers.forEach(CompletableFuture::join);

        assertThat(reports).extracting(VerifyReport::state).endsWith(State.COMPARING, State.IDENTICAL);
        assertThat(reports.getLast().documentCount()).isGreaterThanOrEqualTo(keyCount);
        assertThat(reports.getLast().elapsedMillis()).isGreaterThanOrEqualTo(2000);
    }

    @Test
    void isIncompleteWhileReplicaIsDown() {
        CLUSTER.getNode("west-3").kill();

        VerifyReport report = verifyCluster(Map.of("timeout", "3s")).getLast();

        assertThat(report.state()).isEqualTo(State.INCOMPLETE);
        assertThat(report.notes()).contains("west-3 holds replicas and is unreachable");
    }

    private static List<VerifyReport> verifyCluster(Map<String, String> parameters) {
        return fetchLines(
                CLUSTER.getClient("east"),
                ApiRequest.post(ApiPaths.VERIFY).setParameters(parameters),
                VerifyReport.class);
    }

    /** Stops a node, changes its engine's copy of the partition of {@code key} without Raft, and restarts it. */
    private static void editReplicaOffline(Key key, Consumer<DocumentTable> edit) {
        CLUSTER.getNode(EDITED_NODE).kill();
        var config = NodeConfig.read(CLUSTER.getLocalCluster().getNodeConfigFile(NodeName.parse(EDITED_NODE)));
        var identity = new DataDirectory.Identity(config.clusterId(), EDITED_NODE, config.partitionCount());
        try (var directory = DataDirectory.open(config.dataDirectory(), identity);
                var wal =
                        new WalService(directory.getWalDirectory(), WalOptions.createDefault(config.shardCount(), 0));
                var engine = new LogStructuredEngine(
                        directory.getEngineDirectory(),
                        EngineOptions.createDefault(config.partitionCount(), config.shardCount()),
                        new SharedLog(
                                wal.getLog(),
                                new SegmentDirectory(directory.getWalDirectory()),
                                new EntryRecordParser()))) {
            int partition = key.getPartition(config.partitionCount());
            ShardStorage shard = engine.getShard(partition % config.shardCount());
            PartitionStorage storage = shard.getPartition(partition);
            byte[] header = storage.getHeader();
            storage.setHeaderEncoder(() -> header);
            edit.accept(storage.getDocuments());
            storage.markApplied(Math.max(1, storage.getAppliedIndex()));
            var isDurable = new AtomicBoolean();
            storage.requestFlush(() -> isDurable.set(true));
            Conditions.waitUntil("the edit is flushed", () -> {
                shard.tick(System.nanoTime(), _ -> {});
                return isDurable.get();
            });
        }
        CLUSTER.startNodes(EDITED_NODE);
    }
}
