package io.twinsite.server.verify;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Attributes;
import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.Content;
import io.twinsite.model.ContentView;
import io.twinsite.model.Document;
import io.twinsite.model.DocumentMetadata;
import io.twinsite.model.Key;
import io.twinsite.model.RecordView;
import io.twinsite.model.RecordWriter;
import io.twinsite.model.Site;
import io.twinsite.model.Version;
import io.twinsite.model.VersionVector;
import io.twinsite.partition.compression.BodyCompressor;
import io.twinsite.partition.compression.BodyDictionary;
import io.twinsite.partition.compression.CompressionSettings;
import io.twinsite.partition.compression.DictionaryRegistry;
import io.twinsite.server.peer.RpcException;
import io.twinsite.server.verify.SnapshotAccess.SnapshotDigest;
import io.twinsite.server.verify.SnapshotAccess.SnapshotQuery;
import io.twinsite.shard.peer.NodeId;
import io.twinsite.storage.ScanOrder;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Digests six replicas' documents with the real digester. */
class SnapshotComparisonTest {
    private static final int KEY_COUNT = 20_000;
    private static final Key KEY = Key.of("pallet-7");
    private static final long EXPIRED_MILLIS = 1000;
    private static final List<NodeId> NODES = Stream.of(Site.values())
            .flatMap(site -> IntStream.rangeClosed(1, 3).mapToObj(number -> new NodeId(site, number)))
            .toList();

    private final DictionaryRegistry registry = new DictionaryRegistry(CompressionSettings.DEFAULTS, _ -> {});
    private final BodyDictionary dictionary =
            registry.registerDictionary("dock ".repeat(100).getBytes(UTF_8));
    private final VerifyProgress progress = new VerifyProgress(1, Integer.MAX_VALUE);
    private final Queue<NodeId> decodingNodes = new ConcurrentLinkedQueue<>();

    @AfterEach
    void closeRegistry() {
        registry.close();
    }

    static Stream<Named<UnaryOperator<Document>>> listChanges() {
        Attributes attributes = Attributes.fromMap(new TreeMap<>(Map.of("route", "1")));
        return Stream.of(
                Named.of("body", changeContent(content -> content.withBody(new byte[content.body().length]))),
                Named.of("flags", changeContent(content -> Content.ofRaw(1, content.body()))),
                Named.of("expiry", changeContent(content -> content.withExpiry(4_000_000_000_000L))),
                Named.of(
                        "attributes",
                        changeContent(content -> new Content(0, Content.RAW, content.body(), attributes))),
                Named.of("timestamp", changeMetadata(new Version(6, Site.EAST), new VersionVector(5, 0), false)),
                Named.of("site", changeMetadata(new Version(5, Site.WEST), new VersionVector(5, 0), false)),
                Named.of("vector", changeMetadata(new Version(5, Site.EAST), new VersionVector(5, 1), false)),
                Named.of("tombstone", changeMetadata(new Version(5, Site.EAST), new VersionVector(5, 0), true)),
                Named.of("absence", _ -> null));
    }

    @ParameterizedTest
    @MethodSource("listChanges")
    void findsSmallRangeWithKeyThatDiffersAtOneFollower(UnaryOperator<Document> change) {
        List<PositionRange> ranges = compareReplicas((node, document) ->
                node.equals(NODES.getLast()) && document.key().equals(KEY) ? change.apply(document) : document);

        assertOnlyRangeOfKey(ranges);
        assertThat(decodingNodes).isEmpty();
    }

    @Test
    void ignoresLocalStateAndTreatsExpiredDocumentAsItsTombstone() {
        List<PositionRange> ranges = compareReplicas((node, document) -> {
            boolean isSwept = node.site() == Site.WEST;
            var local = Attributes.fromMap(new TreeMap<>(Map.of("_import", Integer.toString(node.number()))));
            var metadata = new DocumentMetadata(
                    document.metadata().version(),
                    document.metadata().vector(),
                    isSwept,
                    9 + node.number(),
                    node.number(),
                    local);
            return new Document(
                    document.key(),
                    metadata,
                    (isSwept ? Content.EMPTY : document.content()).withExpiry(EXPIRED_MILLIS));
        });

        assertThat(ranges).isEmpty();
        assertThat(progress.createFinalReport().documentCount()).isEqualTo(KEY_COUNT);
    }

    @Test
    void decodesAtOneReplicaPerSiteIfSitesCompressDifferently() {
        BodyCompressor compressor = registry.createCompressor();
        List<PositionRange> ranges = compareReplicas((node, document) -> {
            if (node.site() == Site.EAST) {
                return document;
            }
            byte[] body = document.key().equals(KEY)
                    ? new byte[100]
                    : document.content().body();
            synchronized (compressor) {
                int length = compressor.compressBody(body, 0, body.length, dictionary);
                byte[] compressed = Arrays.copyOf(compressor.getOutputBuffer(), length);
                return new Document(
                        document.key(),
                        document.metadata(),
                        new Content(0, BodyCompressor.ENCODING, compressed, Attributes.EMPTY));
            }
        });

        assertOnlyRangeOfKey(ranges);
        assertThat(decodingNodes).extracting(NodeId::site).containsExactlyInAnyOrder(Site.EAST, Site.WEST);
        assertThat(progress.createFinalReport().documentCount()).isEqualTo(KEY_COUNT);
    }

    @Test
    void leavesAllPositionsToRangesIfScanFails() {
        List<PositionRange> ranges = compareReplicas((node, document) -> {
            if (node.equals(NODES.getLast())) {
                throw new RpcException("damaged record", true);
            }
            return document;
        });

        assertThat(ranges).containsExactly(PositionRange.ALL);
    }

    private static void assertOnlyRangeOfKey(List<PositionRange> ranges) {
        assertThat(ranges).singleElement().satisfies(range -> {
            assertThat(ScanOrder.getPosition(KEY)).isBetween(range.start(), range.end() - 1);
            assertThat(range.end() - range.start()).isLessThan(ScanOrder.END / 1000);
        });
    }

    /** {@code editor} returns what a node holds in place of a document, or null for nothing. */
    private List<PositionRange> compareReplicas(BiFunction<NodeId, Document, Document> editor) {
        SnapshotAccess access = (node, query) -> query.isFirstCall()
                ? new SnapshotDigest(KEY_COUNT / 2, KEY_COUNT, null, null)
                : digestReplica(node, query, editor);
        return new SnapshotComparison(access, Integer.MAX_VALUE)
                .findDifferingRanges(0, NODES, KEY_COUNT, new PartitionProgress(progress));
    }

    private SnapshotDigest digestReplica(
            NodeId node, SnapshotQuery query, BiFunction<NodeId, Document, Document> editor) {
        if (query.decodesBodies()) {
            decodingNodes.add(node);
        }
        var metadata =
                new DocumentMetadata(new Version(5, Site.EAST), new VersionVector(5, 0), false, 9, 1, Attributes.EMPTY);
        try (var digester = new RecordDigester(
                query.bucketBits(), query.cutoffMillis(), query.decodesBodies() ? List.of(dictionary) : null)) {
            for (int index = 0; index < KEY_COUNT; index++) {
                // Each replica's files have another order.
                Key key = Key.of("pallet-" + (index + 1000 * node.number()) % KEY_COUNT);
                byte[] body = ("dock ".repeat(20) + key).getBytes(UTF_8);
                Document document = editor.apply(node, new Document(key, metadata, Content.ofRaw(0, body)));
                if (document != null) {
                    var writer = new ByteWriter();
                    RecordWriter.writeRecord(
                            writer, 0, key, document.metadata(), new ContentView().wrap(document.content()));
                    digester.addRecord(new RecordView().wrap(new ByteReader(writer.toByteArray())));
                }
            }
            return new SnapshotDigest(
                    digester.getKeyCount(), KEY_COUNT, digester.getStoredDigests(), digester.getDecodedDigests());
        }
    }

    private static UnaryOperator<Document> changeContent(UnaryOperator<Content> change) {
        return document -> new Document(document.key(), document.metadata(), change.apply(document.content()));
    }

    private static UnaryOperator<Document> changeMetadata(Version version, VersionVector vector, boolean isDeleted) {
        return document -> new Document(
                document.key(),
                new DocumentMetadata(version, vector, isDeleted, 9, 1, Attributes.EMPTY),
                document.content());
    }
}
