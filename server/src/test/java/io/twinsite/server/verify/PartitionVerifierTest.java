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
import io.twinsite.protocol.http.VerifyReport;
import io.twinsite.protocol.http.VersionJson;
import io.twinsite.server.verify.ReplicaAccess.KeySample;
import io.twinsite.shard.peer.NodeId;
import io.twinsite.storage.ScanOrder;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Scripts what two replicas hold for one key at each successive sample. */
class PartitionVerifierTest {
    private static final Key KEY = Key.of("pallet-7");
    private static final NodeId EAST = new NodeId(Site.EAST, 1);
    private static final NodeId WEST = new NodeId(Site.WEST, 1);

    /** The last sample of a script repeats. */
    private record ScriptedReplicas(Map<NodeId, Deque<KeySample>> scripts) implements ReplicaAccess {
        @Override
        public RangeDigest digestRange(NodeId node, RangeQuery query) {
            List<KeyDigest> states =
                    Stream.ofNullable(scripts.get(node).getFirst().state()).toList();
            long[] bucketDigests = new long[BUCKET_COUNT];
            states.forEach(state -> bucketDigests[ReplicaScanner.getBucket(KEY)] += state.digest());
            return new RangeDigest(query.end(), states.size(), bucketDigests, states);
        }

        @Override
        public KeySamples sampleKeys(NodeId node, KeyQuery query) {
            Deque<KeySample> script = scripts.get(node);
            return new KeySamples(List.of(script.size() > 1 ? script.removeFirst() : script.getFirst()));
        }
    }

    @Test
    void namesKeyWhoseBodyDiffersUnderEqualVersions() {
        VerifyReport report =
                verifyReplicas(List.of(sampleEast(1)), List.of(new KeySample(createState(1, "corrupt"), false, 0, 1)));

        assertThat(report.state()).isEqualTo(VerifyReport.State.DIFFERENT);
        assertThat(report.differences())
                .extracting(VerifyReport.Difference::key)
                .containsExactly("pallet-7");
    }

    @Test
    void namesKeyThatIsMissingBelowCheckpoint() {
        VerifyReport report = verifyReplicas(List.of(sampleEast(1)), List.of(new KeySample(null, false, 0, 1)));

        assertThat(report.differences().getFirst().replicas())
                .extracting(VerifyReport.ReplicaView::version)
                .containsExactly(new VersionJson(1, "east"), null);
    }

    @Test
    void waitsForWriteThatIsInFlightAndThenQueued() {
        var queued = new KeySample(createState(1, "body"), true, 0, 2);

        VerifyReport report =
                verifyReplicas(List.of(sampleEast(2)), List.of(sampleWest(1), sampleWest(1), queued, sampleWest(2)));

        assertThat(report.state()).isEqualTo(VerifyReport.State.IDENTICAL);
    }

    @Test
    void acceptsHotKeyThatIsAlwaysOneWriteBehind() {
        VerifyReport report =
                verifyReplicas(List.of(sampleEast(2), sampleEast(3)), List.of(sampleWest(1), sampleWest(2)));

        assertThat(report.state()).isEqualTo(VerifyReport.State.IDENTICAL);
    }

    @Test
    void acceptsRelockedKeyWhoseQueueIsNeverEmpty() {
        List<KeySample> westSamples = List.of(
                new KeySample(createState(1, "body"), true, 0, 2), new KeySample(createState(2, "body"), true, 0, 3));

        VerifyReport report = verifyReplicas(List.of(sampleEast(2), sampleEast(3)), westSamples, Duration.ZERO);

        assertThat(report.state()).isEqualTo(VerifyReport.State.IDENTICAL);
    }

    @Test
    void failsWithoutVerdictWhenReplicationIsStalled() {
        assertThatThrownBy(() -> verifyReplicas(List.of(sampleEast(2)), List.of(sampleWest(1)), Duration.ZERO))
                .hasMessageContaining("first_key=pallet-7");
    }

    @Test
    void advancesScannedFractionWithEachRangeOfUnfinishedPartition() {
        var progress = new VerifyProgress(2, Integer.MAX_VALUE);
        var reports = new ArrayList<VerifyReport>();
        var replica = new ReplicaAccess() {
            @Override
            public RangeDigest digestRange(NodeId node, RangeQuery query) {
                reports.add(progress.createReport(VerifyReport.State.COMPARING, 0L));
                return new RangeDigest(query.start() + ScanOrder.END / 4, 10, new long[BUCKET_COUNT], List.of());
            }

            @Override
            public KeySamples sampleKeys(NodeId node, KeyQuery query) {
                throw new AssertionError("no key differs");
            }
        };
        var options = new VerifyOptions(Duration.ZERO, false, Integer.MAX_VALUE);

        new PartitionVerifier(replica, 0, List.of(EAST), options, progress).scanRanges(List.of(PositionRange.ALL));

        assertThat(reports).extracting(VerifyReport::scannedFraction).containsExactly(0.0, 0.125, 0.25, 0.375);
        assertThat(reports).extracting(VerifyReport::verifiedPartitionCount).containsOnly(0);
        assertThat(progress.createFinalReport().scannedFraction()).isEqualTo(0.5);
    }

    private static VerifyReport verifyReplicas(List<KeySample> eastSamples, List<KeySample> westSamples) {
        return verifyReplicas(eastSamples, westSamples, Duration.ofMinutes(1));
    }

    private static VerifyReport verifyReplicas(
            List<KeySample> eastSamples, List<KeySample> westSamples, Duration timeout) {
        var replicas =
                new ScriptedReplicas(Map.of(EAST, new ArrayDeque<>(eastSamples), WEST, new ArrayDeque<>(westSamples)));
        var progress = new VerifyProgress(1, Integer.MAX_VALUE);
        var verifier = new PartitionVerifier(
                replicas, 0, List.of(EAST, WEST), new VerifyOptions(timeout, true, Integer.MAX_VALUE), progress);
        verifier.finishPartition(verifier.scanRanges(List.of(PositionRange.ALL)));
        return progress.createFinalReport();
    }

    private static KeySample sampleEast(long writeCount) {
        return new KeySample(createState(writeCount, "body"), false, writeCount, 0);
    }

    private static KeySample sampleWest(long writeCount) {
        return new KeySample(createState(writeCount, "body"), false, 0, writeCount);
    }

    private static KeyDigest createState(long timestamp, String body) {
        var metadata = new DocumentMetadata(
                new Version(timestamp, Site.EAST),
                new VersionVector(timestamp, 0),
                false,
                timestamp,
                1,
                Attributes.EMPTY);
        return KeyDigest.fromDocument(new Document(KEY, metadata, Content.ofRaw(0, body.getBytes(UTF_8))), 0);
    }
}
