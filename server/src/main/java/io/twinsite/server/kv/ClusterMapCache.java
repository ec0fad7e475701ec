package io.twinsite.server.kv;

import io.twinsite.model.MapRevision;
import io.twinsite.protocol.kv.ClusterMap;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Encodes the cluster map on demand, once per change for all connections. Thread-safe. */
final class ClusterMapCache {
    /** One revision's JSON for connections without and with a selected bucket. */
    record EncodedMap(
            long changeCount,
            long failoverCount,
            MapRevision revision,
            byte[] globalConfig,
            byte[] bucketConfig,
            byte[] dcpConfig) {}

    private final KvBackend backend;

    /** A silent node can leave this node's map after the revision that publishes that. */
    private final AtomicLong changeCount = new AtomicLong();

    private volatile @Nullable EncodedMap cachedMap;

    ClusterMapCache(KvBackend backend) {
        this.backend = backend;
        backend.addMapListener(changeCount::incrementAndGet);
    }

    MapRevision getRevision() {
        return backend.getMapRevision();
    }

    /** See {@link KvBackend#getFailoverCount}. */
    long getFailoverCount() {
        return backend.getFailoverCount();
    }

    // Racing threads may each encode a revision, which is cheaper than making an event loop wait.
    EncodedMap getMap() {
        EncodedMap encoded = cachedMap;
        long currentChangeCount = changeCount.get();
        long failoverCount = getFailoverCount();
        if (encoded == null
                || encoded.failoverCount() != failoverCount
                || encoded.changeCount() != currentChangeCount
                || getRevision().isNewerThan(encoded.revision())) {
            ClusterMap map = backend.createClusterMap();
            byte[] bucketConfig = map.encodeBucketConfig(backend.getBucket());
            boolean isComplete = Arrays.stream(map.leaderIndexes()).noneMatch(index -> index == ClusterMap.NO_LEADER);
            encoded = new EncodedMap(
                    currentChangeCount,
                    failoverCount,
                    map.revision(),
                    map.encodeGlobalConfig(),
                    bucketConfig,
                    isComplete
                            ? bucketConfig
                            : map.withoutUnassignedPartitions().encodeBucketConfig(backend.getBucket()));
            cachedMap = encoded;
        }
        return encoded;
    }
}
