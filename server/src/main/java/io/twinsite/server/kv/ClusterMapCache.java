package io.twinsite.server.kv;

import io.twinsite.model.MapRevision;
import io.twinsite.protocol.kv.ClusterMap;
import org.jspecify.annotations.Nullable;

/** Encodes the cluster map on demand, once per revision for all connections. Thread-safe. */
final class ClusterMapCache {
    /** One revision's JSON for connections without and with a selected bucket. */
    record EncodedMap(MapRevision revision, byte[] globalConfig, byte[] bucketConfig) {}

    private final KvBackend backend;
    private volatile @Nullable EncodedMap cachedMap;

    ClusterMapCache(KvBackend backend) {
        this.backend = backend;
    }

    MapRevision getRevision() {
        return backend.getMapRevision();
    }

    // Racing threads may each encode a revision, which is cheaper than making an event loop wait.
    EncodedMap getMap() {
        EncodedMap encoded = cachedMap;
        if (encoded == null || getRevision().isNewerThan(encoded.revision())) {
            ClusterMap map = backend.createClusterMap();
            encoded = new EncodedMap(map.revision(), map.encodeGlobalConfig(), map.encodeBucketConfig());
            cachedMap = encoded;
        }
        return encoded;
    }
}
