package io.twinsite.server.verify;

import io.twinsite.model.Key;
import io.twinsite.partition.api.LostRecord;
import io.twinsite.shard.peer.NodeId;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The reads that verification makes at any replica. Each may throw {@link io.twinsite.server.peer.RpcException}. */
interface ReplicaAccess {
    /** A range's keys are hashed into this many buckets, so a set of buckets is a {@code long}. */
    int BUCKET_COUNT = Long.SIZE;

    /**
     * Selects the keys whose scan positions are in {@code [start, end)}.
     *
     * @param listedBuckets the buckets whose keys are returned individually
     * @param priorKeyCount with {@code priorByteCount}, what the suspended calls for this range have digested
     * @param cutoffMillis see {@link KeyDigest#fromDocument}
     */
    record RangeQuery(
            int partition,
            long start,
            long end,
            long listedBuckets,
            long cutoffMillis,
            int priorKeyCount,
            long priorByteCount) {
        RangeQuery(int partition, long start, long end, long listedBuckets, long cutoffMillis) {
            this(partition, start, end, listedBuckets, cutoffMillis, 0, 0);
        }

        RangeQuery resumeAfter(RangeDigest digest) {
            return new RangeQuery(
                    partition, digest.end(), end, listedBuckets, cutoffMillis, digest.keyCount(), digest.byteCount());
        }
    }

    /**
     * The digests of a range.
     *
     * @param end the query's end, or less if the range held too much for one call
     * @param bucketDigests the sum of the key digests in each bucket
     * @param suspended whether the call's time ended before the range did
     * @param lostRecords the documents that the digests omit
     */
    record RangeDigest(
            long end,
            int keyCount,
            long[] bucketDigests,
            List<KeyDigest> listedKeys,
            long byteCount,
            boolean suspended,
            List<LostRecord> lostRecords) {

        RangeDigest(long end, int keyCount, long[] bucketDigests, List<KeyDigest> listedKeys) {
            this(end, keyCount, bucketDigests, listedKeys, 0, false, List.of());
        }

        RangeDigest appendDigest(RangeDigest next) {
            long[] sums = new long[BUCKET_COUNT];
            Arrays.setAll(sums, bucket -> bucketDigests[bucket] + next.bucketDigests[bucket]);
            List<KeyDigest> keys =
                    Stream.concat(listedKeys.stream(), next.listedKeys.stream()).toList();
            return new RangeDigest(
                    next.end,
                    keyCount + next.keyCount,
                    sums,
                    keys,
                    byteCount + next.byteCount,
                    next.suspended,
                    Stream.concat(lostRecords.stream(), next.lostRecords.stream())
                            .toList());
        }
    }

    record KeyQuery(int partition, List<Key> keys, long cutoffMillis) {}

    /**
     * One key and its replica's stream positions, read atomically.
     *
     * @param state null if the key is absent
     * @param hasQueuedWrites whether replicated writes to the key wait behind a lock
     */
    record KeySample(@Nullable KeyDigest state, boolean hasQueuedWrites, long lastSequence, long checkpoint) {}

    /** One sample for each key of the query, in order. */
    record KeySamples(List<KeySample> samples) {}

    RangeDigest digestRange(NodeId node, RangeQuery query);

    KeySamples sampleKeys(NodeId node, KeyQuery query);
}
