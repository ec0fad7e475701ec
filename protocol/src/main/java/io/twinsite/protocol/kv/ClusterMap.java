package io.twinsite.protocol.kv;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.twinsite.model.MalformedDataException;
import io.twinsite.model.MapRevision;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;

/**
 * The routing table of one site, which the Couchbase SDKs call the cluster config.
 *
 * @param revision a client replaces its map only with one of a higher revision
 * @param tls whether the ports speak TLS
 * @param nodes the nodes that lead a partition, accept clients, or still answer requests after a handover
 * @param passiveNodes the site's other nodes, running or not, to which a client sends nothing
 * @param leaderIndexes for each partition, the index of its leader in {@code nodes}, or {@link #NO_LEADER}
 */
public record ClusterMap(
        MapRevision revision, boolean tls, List<Node> nodes, List<Node> passiveNodes, int[] leaderIndexes) {
    public static final int NO_LEADER = -1;

    private static final ObjectMapper MAPPER = new ObjectMapper();

    /** The client ports of one node. */
    public record Node(String host, int kvPort, int httpPort) {}

    /** Parses the result of {@link #encodeBucketConfig}, and omits its passive nodes. */
    public static ClusterMap parseJson(byte[] json) {
        JsonNode root;
        try {
            root = MAPPER.readTree(json);
        } catch (IOException e) {
            throw new MalformedDataException("cluster config is not JSON: " + e.getMessage());
        }
        boolean tls = root.at("/nodesExt/0/services").has(getServiceName("kv", true));
        List<Node> nodes = root.path("nodesExt")
                .valueStream()
                .limit(root.path("nodes").size())
                .map(node -> new Node(
                        node.path("hostname").asText(),
                        node.path("services").path(getServiceName("kv", tls)).asInt(),
                        node.path("services").path(getServiceName("mgmt", tls)).asInt()))
                .toList();
        int[] leaderIndexes = root.at("/vBucketServerMap/vBucketMap")
                .valueStream()
                .mapToInt(row -> row.path(0).asInt(NO_LEADER))
                .toArray();
        var revision =
                new MapRevision(root.path("revEpoch").asLong(), root.path("rev").asLong());
        return new ClusterMap(revision, tls, nodes, List.of(), leaderIndexes);
    }

    /**
     * Assigns the partitions without a leader to the first node. The Java DCP client abandons a stream whose partition has
     * no node, but retries one that a node redirects.
     */
    public ClusterMap withoutUnassignedPartitions() {
        int[] indexes =
                Arrays.stream(leaderIndexes).map(index -> Math.max(index, 0)).toArray();
        return new ClusterMap(revision, tls, nodes, passiveNodes, indexes);
    }

    /** Returns the JSON for a connection that has selected no bucket. */
    public byte[] encodeGlobalConfig() {
        return createGlobalConfig().toString().getBytes(UTF_8);
    }

    /** Returns the JSON for a connection that has selected the bucket. It lists no followers, which serve no reads. */
    public byte[] encodeBucketConfig(String bucket) {
        ObjectNode root = createGlobalConfig().put("name", bucket).put("nodeLocator", "vbucket");
        var legacyNodes = root.putArray("nodes");
        nodes.forEach(_ -> legacyNodes.addObject());
        root.putArray("bucketCapabilities")
                .add("durableWrite")
                .add("xattr")
                .add("cccp")
                .add("collections")
                .add("dcp")
                .add("dcp.IgnorePurgedTombstones")
                .add("nodesExt");
        var rows = root.putObject("vBucketServerMap").put("numReplicas", 0).putArray("vBucketMap");
        for (int leaderIndex : leaderIndexes) {
            rows.addArray().add(leaderIndex);
        }
        return root.toString().getBytes(UTF_8);
    }

    private ObjectNode createGlobalConfig() {
        ObjectNode root =
                MAPPER.createObjectNode().put("rev", revision.counter()).put("revEpoch", revision.epoch());
        var nodeArray = root.putArray("nodesExt");
        for (Node node : nodes) {
            addNodeEntry(nodeArray, node)
                    .put(getServiceName("kv", tls), node.kvPort)
                    .put(getServiceName("mgmt", tls), node.httpPort);
        }
        // The Java SDK can fail a request for a node that the previous map did not list, so passive nodes stay listed.
        // It needs a management port to identify a node, and one service to keep it. It connects to neither a port of
        // the other TLS mode nor the view service ("capi") of a node without partitions (journal/client-protocol.md).
        for (Node node : passiveNodes) {
            addNodeEntry(nodeArray, node)
                    .put(getServiceName("mgmt", !tls), node.httpPort)
                    .put(getServiceName("capi", tls), node.httpPort);
        }
        return root;
    }

    /** Returns the new entry's empty table of service ports. */
    private static ObjectNode addNodeEntry(ArrayNode nodeArray, Node node) {
        return nodeArray.addObject().put("hostname", node.host).putObject("services");
    }

    private static String getServiceName(String service, boolean tls) {
        return tls ? service + "SSL" : service;
    }
}
