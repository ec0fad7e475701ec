package io.twinsite.server.verify;

import static java.util.Objects.requireNonNull;

import io.twinsite.server.gateway.Blocking;
import io.twinsite.server.http.ApiException;
import io.twinsite.server.peer.RpcException;
import io.twinsite.server.verify.SnapshotAccess.SnapshotDigest;
import io.twinsite.server.verify.SnapshotAccess.SnapshotQuery;
import io.twinsite.shard.peer.NodeId;
import io.twinsite.storage.ScanOrder;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/**
 * Compares digests of whole replicas, and so finds the ranges that a {@link PartitionVerifier} must compare key by key: those
 * with a difference or a write in flight. One instance serves a verification. Thread-safe.
 */
final class SnapshotComparison {
    private static final int KEYS_PER_BUCKET = 16;

    /** Comparing this many more keys costs less than another round trip across the link. */
    private static final int MAX_GAP_KEY_COUNT = 512;

    /** If more of the buckets differ only between the sites, their bodies are probably compressed differently. */
    private static final double MAX_DIFFERING_SHARE = 0.1;

    private final SnapshotAccess access;
    private final int maxKeyCountPerCall;
    private volatile boolean decodesBodies;

    SnapshotComparison(SnapshotAccess access, int maxKeyCountPerCall) {
        this.access = access;
        this.maxKeyCountPerCall = maxKeyCountPerCall;
    }

    /** Returns the ranges in which {@code nodes} may differ, in ascending order; all positions if a scan fails. */
    List<PositionRange> findDifferingRanges(
            int partition, List<NodeId> nodes, long keyCount, PartitionProgress progress) {
        int bucketBits = Math.min(
                SnapshotAccess.MAX_BUCKET_BITS, Long.SIZE - Long.numberOfLeadingZeros(keyCount / KEYS_PER_BUCKET));
        boolean decodes = decodesBodies;
        while (true) {
            List<SnapshotDigest> digests;
            try {
                digests = digestReplicas(partition, nodes, bucketBits, decodes, progress);
            } catch (RpcException | ApiException _) {
                return List.of(PositionRange.ALL);
            }
            var buckets = new BitSet();
            var siteDigests = new ArrayList<long[]>();
            for (int index = 0; index < nodes.size(); index++) {
                SnapshotDigest first = digests.get(findFirstOfSite(nodes, index));
                addDifferences(
                        requireNonNull(first.storedDigests()),
                        requireNonNull(digests.get(index).storedDigests()),
                        buckets);
                siteDigests.add(requireNonNull(decodes ? first.decodedDigests() : first.storedDigests()));
            }
            int localCount = buckets.cardinality();
            siteDigests.forEach(other -> addDifferences(siteDigests.getFirst(), other, buckets));
            int crossSiteCount = buckets.cardinality() - localCount;
            if (decodes
                    || crossSiteCount <= MAX_DIFFERING_SHARE * (1 << bucketBits)
                    || (crossSiteCount * keyCount) >> bucketBits <= MAX_GAP_KEY_COUNT) {
                progress.finishScan(digests.getFirst().keyCount());
                return toRanges(buckets, bucketBits, keyCount);
            }
            decodes = true;
            decodesBodies = true;
        }
    }

    // A site's replicas store the same bytes, so one of them decodes for all.
    private List<SnapshotDigest> digestReplicas(
            int partition, List<NodeId> nodes, int bucketBits, boolean decodes, PartitionProgress progress) {
        long cutoffMillis = PartitionVerifier.getCutoffMillis();
        return Blocking.mapConcurrently(IntStream.range(0, nodes.size()).boxed().toList(), index -> {
            var query = new SnapshotQuery(
                    ThreadLocalRandom.current().nextLong(),
                    /* isFirstCall= */ true,
                    partition,
                    bucketBits,
                    cutoffMillis,
                    decodes && findFirstOfSite(nodes, index) == index,
                    maxKeyCountPerCall);
            for (long keyCount = 0; ; query = query.continueScan()) {
                SnapshotDigest digest = access.digestSnapshot(nodes.get(index), query);
                if (index == 0 && digest.storedDigests() == null) {
                    progress.advanceTo(
                            (long) ((double) digest.keyCount() / digest.totalKeyCount() * ScanOrder.END),
                            digest.keyCount());
                }
                progress.waitForRateLimit(Math.ceilDiv(digest.keyCount() - keyCount, nodes.size()));
                keyCount = digest.keyCount();
                if (digest.storedDigests() != null) {
                    return digest;
                }
            }
        });
    }

    private static int findFirstOfSite(List<NodeId> nodes, int index) {
        return nodes.stream()
                .map(NodeId::site)
                .toList()
                .indexOf(nodes.get(index).site());
    }

    private static void addDifferences(long[] first, long[] second, BitSet buckets) {
        for (int bucket = 0; bucket < first.length; bucket++) {
            if (first[bucket] != second[bucket]) {
                buckets.set(bucket);
            }
        }
    }

    private static List<PositionRange> toRanges(BitSet buckets, int bucketBits, long keyCount) {
        long bucketSize = ScanOrder.END >>> bucketBits;
        long maxGap = MAX_GAP_KEY_COUNT * ScanOrder.END / (keyCount + 1);
        var ranges = new ArrayList<PositionRange>();
        buckets.stream().forEach(bucket -> {
            long start = bucket * bucketSize;
            boolean extendsLast = !ranges.isEmpty() && start - ranges.getLast().end() <= maxGap;
            ranges.add(new PositionRange(extendsLast ? ranges.removeLast().start() : start, start + bucketSize));
        });
        return ranges;
    }
}
