package io.twinsite.server.verify;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinsite.model.Attributes;
import io.twinsite.model.Content;
import io.twinsite.model.Document;
import io.twinsite.model.DocumentMetadata;
import io.twinsite.model.Key;
import io.twinsite.model.Site;
import io.twinsite.model.Version;
import io.twinsite.model.VersionVector;
import io.twinsite.partition.api.ScanPage;
import io.twinsite.protocol.http.VerifyReport;
import io.twinsite.server.gateway.Deadline;
import io.twinsite.server.peer.RpcException;
import io.twinsite.server.verify.ReplicaAccess.KeyQuery;
import io.twinsite.server.verify.ReplicaAccess.KeySample;
import io.twinsite.server.verify.ReplicaAccess.RangeQuery;
import io.twinsite.shard.peer.NodeId;
import io.twinsite.storage.ScanOrder;
import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Scans two identical replicas. The cold one returns short pages, and each page exceeds a call's scan time. */
class ResumingReplicasTest {
    private static final NodeId CACHED_NODE = new NodeId(Site.EAST, 1);
    private static final NodeId COLD_NODE = new NodeId(Site.WEST, 1);
    private static final int CACHED_PAGE_SIZE = 128;
    private static final int COLD_PAGE_SIZE = 5;
    private static final Duration TIMEOUT = Duration.ofMinutes(1);
    private static final RangeQuery FIRST_RANGE = new RangeQuery(0, ScanOrder.START, ScanOrder.END, -1L, 0);

    private final NavigableMap<Long, Document> documents = createDocuments(2 * RangeDigester.MAX_RANGE_KEY_COUNT + 99);
    private final AtomicInteger coldReadCount = new AtomicInteger();
    private final AtomicInteger remainingFailureCount = new AtomicInteger();

    private final ReplicaAccess replicas = new ReplicaAccess() {
        @Override
        public RangeDigest digestRange(NodeId node, RangeQuery query) {
            if (remainingFailureCount.getAndDecrement() > 0) {
                throw new RpcException("west-1 is not connected", false);
            }
            var pageCount = new AtomicInteger();
            boolean isCold = node.equals(COLD_NODE);
            return new RangeDigester(query)
                    .digestPages(
                            position -> {
                                if (isCold && pageCount.incrementAndGet() > 1) {
                                    throw new AssertionError("the call has timed out");
                                }
                                ScanPage page = readPage(position, isCold ? COLD_PAGE_SIZE : CACHED_PAGE_SIZE);
                                coldReadCount.addAndGet(
                                        isCold ? page.documents().size() : 0);
                                return page;
                            },
                            Deadline.fromNow(isCold ? Duration.ZERO : TIMEOUT));
        }

        @Override
        public KeySamples sampleKeys(NodeId node, KeyQuery query) {
            assertThat(query.keys()).hasSizeLessThanOrEqualTo(ResumingReplicas.MAX_SAMPLES_PER_CALL);
            return new KeySamples(query.keys().stream()
                    .map(key -> new KeySample(null, false, ScanOrder.getPosition(key), 0))
                    .toList());
        }
    };

    @Test
    void verifiesColdReplicaInShortCallsWithoutRepeatingRanges() {
        var progress = new VerifyProgress(1, Integer.MAX_VALUE);
        var verifier = new PartitionVerifier(
                new ResumingReplicas(replicas, TIMEOUT),
                0,
                List.of(CACHED_NODE, COLD_NODE),
                new VerifyOptions(TIMEOUT, false, Integer.MAX_VALUE),
                progress);

        verifier.finishPartition(verifier.scanRanges(List.of(PositionRange.ALL)));

        VerifyReport report = progress.createFinalReport();
        assertThat(report.state()).isEqualTo(VerifyReport.State.IDENTICAL);
        assertThat(report.documentCount()).isEqualTo(documents.size());
        assertThat(coldReadCount).hasValueLessThanOrEqualTo(documents.size() + 2 * COLD_PAGE_SIZE);
    }

    @Test
    void resumedDigestEqualsUninterruptedDigest() {
        assertThat(new ResumingReplicas(replicas, TIMEOUT).digestRange(COLD_NODE, FIRST_RANGE))
                .usingRecursiveComparison()
                .withEqualsForType(KeyDigest::equals, KeyDigest.class)
                .isEqualTo(replicas.digestRange(CACHED_NODE, FIRST_RANGE));
    }

    @Test
    void repeatsFailedCallUntilTimeout() {
        remainingFailureCount.set(3);

        assertThatThrownBy(() -> new ResumingReplicas(replicas, Duration.ZERO).digestRange(COLD_NODE, FIRST_RANGE))
                .hasMessage("west-1 is not connected");
        assertThat(new ResumingReplicas(replicas, TIMEOUT)
                        .digestRange(COLD_NODE, FIRST_RANGE)
                        .keyCount())
                .isEqualTo(RangeDigester.MAX_RANGE_KEY_COUNT);
    }

    @Test
    void samplesManyKeysInOrder() {
        var query =
                new KeyQuery(0, documents.values().stream().map(Document::key).toList(), 0);

        assertThat(new ResumingReplicas(replicas, TIMEOUT)
                        .sampleKeys(COLD_NODE, query).samples().stream()
                                .map(KeySample::lastSequence)
                                .toList())
                .isEqualTo(List.copyOf(documents.keySet()));
    }

    private ScanPage readPage(long position, int size) {
        List<Document> page =
                documents.tailMap(position).values().stream().limit(size).toList();
        Long nextPosition = page.isEmpty()
                ? null
                : documents.higherKey(ScanOrder.getPosition(page.getLast().key()));
        return new ScanPage(page, nextPosition == null ? ScanOrder.END : nextPosition);
    }

    private static NavigableMap<Long, Document> createDocuments(int count) {
        var metadata =
                new DocumentMetadata(new Version(1, Site.EAST), new VersionVector(1, 0), false, 1, 1, Attributes.EMPTY);
        var documents = new TreeMap<Long, Document>();
        IntStream.range(0, count)
                .mapToObj(index ->
                        new Document(Key.of("pallet-" + index), metadata, Content.ofRaw(0, "{}".getBytes(UTF_8))))
                .forEach(document -> documents.put(ScanOrder.getPosition(document.key()), document));
        return documents;
    }
}
