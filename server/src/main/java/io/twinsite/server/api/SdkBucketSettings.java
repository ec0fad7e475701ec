package io.twinsite.server.api;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.twinsite.protocol.http.ApiJson;
import io.twinsite.server.node.NodeServices;

/**
 * Describes the bucket to the Couchbase SDKs' {@code getBucket} and {@code waitUntilReady}. The Node.js SDK aborts its
 * process if a member is missing.
 */
final class SdkBucketSettings {
    private static final int MAX_FOLLOWER_COUNT = 2;

    private SdkBucketSettings() {}

    static ObjectNode createJson(NodeServices services) {
        var config = services.config();
        int nodeCount = services.members().getMembers(services.self().site()).size();
        ObjectNode bucket = ApiJson.MAPPER
                .createObjectNode()
                .put("name", config.getBucket())
                .put("uuid", String.valueOf(config.clusterId()))
                .put("bucketType", "membase")
                .put("numVBuckets", config.partitionCount())
                .put("replicaNumber", Math.clamp(nodeCount - 1L, 0, MAX_FOLLOWER_COUNT))
                .put("replicaIndex", false)
                .put("maxTTL", 0)
                .put("compressionMode", "off")
                .put("evictionPolicy", "fullEviction")
                .put("durabilityMinLevel", "persistToMajority")
                .put("conflictResolutionType", "lww");
        bucket.putObject("quota").put("rawRAM", Runtime.getRuntime().maxMemory());
        bucket.putObject("controllers");
        // waitUntilReady waits for every listed node, and a site serves without all of them.
        ObjectNode node = bucket.putArray("nodes")
                .addObject()
                .put("status", "healthy")
                .put("hostname", services.self().toString())
                .put("version", "twinsite");
        node.putArray("services").add("kv");
        node.putObject("ports");
        return bucket;
    }
}
