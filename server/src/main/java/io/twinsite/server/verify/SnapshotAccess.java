package io.twinsite.server.verify;

import io.twinsite.server.peer.RpcException;
import io.twinsite.shard.peer.NodeId;
import org.jspecify.annotations.Nullable;

/** Digests a point-in-time view of a whole replica, which its node reads in the order of its files. */
@FunctionalInterface
interface SnapshotAccess {
    /** The cluster version from which every node has the call, whose digests are part of the link's format. */
    int CLUSTER_VERSION = 4;

    int MAX_BUCKET_BITS = 12;

    /**
     * Starts or continues a scan.
     *
     * @param scanId a random value that all calls of one scan share
     * @param bucketBits the number of a scan position's high bits that select its bucket
     * @param cutoffMillis see {@link KeyDigest#fromDocument}
     * @param decodesBodies whether the result also has {@link SnapshotDigest#decodedDigests}
     * @param maxKeyCount about how many keys the call may read
     */
    record SnapshotQuery(
            long scanId,
            boolean isFirstCall,
            int partition,
            int bucketBits,
            long cutoffMillis,
            boolean decodesBodies,
            int maxKeyCount) {

        SnapshotQuery continueScan() {
            return new SnapshotQuery(
                    scanId, /* isFirstCall= */ false, partition, bucketBits, cutoffMillis, decodesBodies, maxKeyCount);
        }
    }

    /**
     * The progress of a scan, and its sums by bucket once it has ended.
     *
     * @param keyCount the keys that all calls have read
     * @param storedDigests cover the bodies as they are stored, which the sites may have compressed differently
     * @param decodedDigests cover the bodies as clients read them
     */
    record SnapshotDigest(
            long keyCount, long totalKeyCount, long @Nullable [] storedDigests, long @Nullable [] decodedDigests) {}

    /** Throws {@link RpcException} if the scan has failed, as it does at a damaged record. */
    SnapshotDigest digestSnapshot(NodeId node, SnapshotQuery query);
}
