package io.twinsite.server.verify;

import io.twinsite.model.Key;
import io.twinsite.partition.api.LostRecord;
import io.twinsite.protocol.config.Durations;
import io.twinsite.protocol.http.ProblemCode;
import io.twinsite.server.gateway.Blocking;
import io.twinsite.server.gateway.Deadline;
import io.twinsite.server.http.ApiException;
import io.twinsite.server.verify.ReplicaAccess.KeyQuery;
import io.twinsite.server.verify.ReplicaAccess.KeySample;
import io.twinsite.server.verify.ReplicaAccess.KeySamples;
import io.twinsite.server.verify.ReplicaAccess.RangeDigest;
import io.twinsite.server.verify.ReplicaAccess.RangeQuery;
import io.twinsite.shard.peer.NodeId;
import io.twinsite.storage.ScanOrder;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Compares one partition's replicas at both sites, range by range. */
final class PartitionVerifier {
    private static final Duration RESAMPLE_INTERVAL = Duration.ofMillis(200);
    private static final int MAX_POSTPONED_SUSPECTS = 128;

    /** Covers the sites' clock skew and the duration of a call. */
    private static final Duration EXPIRY_MARGIN = Duration.ofSeconds(30);

    private final ReplicaAccess access;
    private final int partition;
    private final List<NodeId> nodes;
    private final VerifyOptions options;
    private final VerifyProgress progress;
    private final PartitionProgress partitionProgress;

    PartitionVerifier(
            ReplicaAccess access, int partition, List<NodeId> nodes, VerifyOptions options, VerifyProgress progress) {
        this.access = access;
        this.partition = partition;
        this.nodes = nodes;
        this.options = options;
        this.progress = progress;
        this.partitionProgress = new PartitionProgress(progress);
    }

    /** Returns the ranges that {@link #scanRanges} must compare. {@code keyCount} is an estimate. */
    List<PositionRange> compareSnapshots(SnapshotComparison comparison, long keyCount) {
        return comparison.findDifferingRanges(partition, nodes, keyCount, partitionProgress);
    }

    /** Compares {@code ranges} key by key, and returns the suspects that could not be decided yet, such as locked keys. */
    List<KeyObservation> scanRanges(List<PositionRange> ranges) {
        List<KeyObservation> suspects = List.of();
        for (PositionRange range : ranges) {
            suspects = scanRange(range, suspects);
        }
        return suspects;
    }

    private List<KeyObservation> scanRange(PositionRange wholeRange, List<KeyObservation> earlierSuspects) {
        List<KeyObservation> suspects = earlierSuspects;
        long keyCount = 0;
        for (long start = wholeRange.start(); start < wholeRange.end(); ) {
            List<RangeDigest> digests = digestCommonRange(start, wholeRange.end(), 0);
            long differingBuckets = findDifferingBuckets(digests);
            if (differingBuckets != 0) {
                digests = digestCommonRange(start, digests.getFirst().end(), differingBuckets);
                var observations = Stream.concat(suspects.stream(), observeKeys(findDifferingKeys(digests)).stream());
                suspects = decideSuspects(
                        observations
                                .filter(observation -> !observation.isUnanimous())
                                .toList(),
                        MAX_POSTPONED_SUSPECTS);
            }
            for (int index = 0; index < nodes.size(); index++) {
                for (LostRecord lost : digests.get(index).lostRecords()) {
                    progress.recordLoss(nodes.get(index).site(), partition, lost);
                }
            }
            RangeDigest range = digests.getFirst();
            keyCount += range.keyCount();
            partitionProgress.advanceTo(range.end(), keyCount);
            partitionProgress.waitForRateLimit(range.keyCount());
            start = range.end();
        }
        return suspects;
    }

    /** Decides the suspects that {@link #scanRanges} left, and counts the partition as verified. */
    void finishPartition(List<KeyObservation> suspects) {
        decideSuspects(suspects, 0);
        progress.recordPartition(nodes.size());
    }

    // Replicas with different keys may stop at different positions; all then repeat the scan up to the lowest.
    private List<RangeDigest> digestCommonRange(long start, long end, long listedBuckets) {
        var query = new RangeQuery(partition, start, end, listedBuckets, getCutoffMillis());
        List<RangeDigest> digests = Blocking.mapConcurrently(nodes, node -> access.digestRange(node, query));
        var ends = digests.stream().mapToLong(RangeDigest::end).summaryStatistics();
        return ends.getMin() == ends.getMax() ? digests : digestCommonRange(start, ends.getMin(), listedBuckets);
    }

    static long getCutoffMillis() {
        return Instant.now().plus(EXPIRY_MARGIN).toEpochMilli();
    }

    private static long findDifferingBuckets(List<RangeDigest> digests) {
        long buckets = 0;
        for (RangeDigest digest : digests) {
            for (int bucket = 0; bucket < ReplicaAccess.BUCKET_COUNT; bucket++) {
                if (digest.bucketDigests()[bucket] != digests.getFirst().bucketDigests()[bucket]) {
                    buckets |= 1L << bucket;
                }
            }
        }
        return buckets;
    }

    private static List<Key> findDifferingKeys(List<RangeDigest> digests) {
        Map<KeyDigest, Long> replicaCounts = digests.stream()
                .flatMap(digest -> digest.listedKeys().stream())
                .collect(Collectors.groupingBy(Function.identity(), Collectors.counting()));
        Set<Long> lostPositions = digests.stream()
                .flatMap(digest -> digest.lostRecords().stream())
                .map(LostRecord::position)
                .collect(Collectors.toSet());
        return replicaCounts.entrySet().stream()
                .filter(entry -> entry.getValue() < digests.size())
                .map(entry -> entry.getKey().key())
                .filter(key -> !lostPositions.contains(ScanOrder.getPosition(key)))
                .distinct()
                .sorted()
                .toList();
    }

    /** Samples the suspects until at most {@code maxUndecidedCount} are undecided, and returns those. */
    private List<KeyObservation> decideSuspects(List<KeyObservation> suspects, int maxUndecidedCount) {
        var deadline = Deadline.fromNow(options.timeout());
        List<KeyObservation> undecided = suspects;
        while (undecided.size() > maxUndecidedCount) {
            Blocking.sleepFor(RESAMPLE_INTERVAL);
            undecided = resampleSuspects(undecided);
            if (undecided.size() > maxUndecidedCount && deadline.hasExpired()) {
                throw new ApiException(
                        ProblemCode.UNAVAILABLE,
                        "keys still have writes in flight: partition=%d, key_count=%d, first_key=%s, timeout=%s"
                                .formatted(
                                        partition,
                                        undecided.size(),
                                        undecided.getFirst().key(),
                                        Durations.format(options.timeout())));
            }
        }
        return undecided;
    }

    private List<KeyObservation> resampleSuspects(List<KeyObservation> suspects) {
        var undecided = new ArrayList<KeyObservation>();
        Iterator<KeyObservation> observations =
                observeKeys(suspects.stream().map(KeyObservation::key).toList()).iterator();
        for (KeyObservation earlier : suspects) {
            KeyObservation current = observations.next();
            // A hot key that is locked again at once never has an empty queue, so this test comes first.
            if (current.isUnanimous() || (options.live() && current.differsOnlyByWritesSince(earlier))) {
                continue;
            }
            if (!current.hasCaughtUpWith(earlier)) {
                undecided.add(earlier);
            } else if (current.hasSameStates(earlier)) {
                progress.recordDifference(current.toDifference(partition));
            } else {
                undecided.add(current);
            }
        }
        return undecided;
    }

    private List<KeyObservation> observeKeys(List<Key> keys) {
        var query = new KeyQuery(partition, keys, getCutoffMillis());
        List<KeySamples> samples = Blocking.mapConcurrently(nodes, node -> access.sampleKeys(node, query));
        var observations = new ArrayList<KeyObservation>();
        for (int keyIndex = 0; keyIndex < keys.size(); keyIndex++) {
            var samplesByNode = new TreeMap<NodeId, KeySample>();
            for (int nodeIndex = 0; nodeIndex < nodes.size(); nodeIndex++) {
                samplesByNode.put(
                        nodes.get(nodeIndex), samples.get(nodeIndex).samples().get(keyIndex));
            }
            observations.add(new KeyObservation(keys.get(keyIndex), samplesByNode));
        }
        return observations;
    }
}
