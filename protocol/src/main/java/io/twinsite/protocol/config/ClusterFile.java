package io.twinsite.protocol.config;

import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * {@code cluster.json}: what a client needs to reach both sites.
 *
 * @param caFile certificate authority to trust, or null if the cluster does not use TLS
 */
public record ClusterFile(
        String username,
        String password,
        String bucket,
        @Nullable Path caFile,
        List<SiteEntry> sites) {

    public static final String FILE_NAME = "cluster.json";
    public static final String DEFAULT_BUCKET = "shipments";

    public record SiteEntry(String name, int id, String connectionString, List<NodeEntry> nodes) {
        private static final int SEED_NODE_COUNT = 3;

        /** Describes a site whose connection string names its first nodes as the SDK's seeds. */
        public static SiteEntry of(String name, List<NodeEntry> nodes) {
            String connectionString = joinSeeds(
                    nodes, node -> node.kvAddress() + "=kv," + node.httpUrl().getAuthority() + "=manager");
            return new SiteEntry(name, Sites.getId(name), connectionString, nodes);
        }

        /** Returns a connection string for the Node.js SDK, which ignores everything after a port label. */
        public String formatUnlabeledConnectionString() {
            return joinSeeds(nodes, node -> node.kvAddress().toString());
        }

        private static String joinSeeds(List<NodeEntry> nodes, Function<NodeEntry, String> seedFormatter) {
            String scheme = nodes.stream().anyMatch(NodeEntry::usesTls) ? "couchbases://" : "couchbase://";
            return scheme
                    + nodes.stream().limit(SEED_NODE_COUNT).map(seedFormatter).collect(Collectors.joining(","));
        }
    }

    public record NodeEntry(
            NodeName name,
            Address kvAddress,
            URI httpUrl,
            @Nullable Path dataDirectory) {
        public static NodeEntry of(Member member, boolean usesTls, @Nullable Path dataDirectory) {
            URI httpUrl = URI.create((usesTls ? "https://" : "http://") + member.getHttpAddress());
            return new NodeEntry(member.name(), member.getKvAddress(), httpUrl, dataDirectory);
        }

        public boolean usesTls() {
            return "https".equals(httpUrl.getScheme());
        }
    }

    public static ClusterFile read(Path file) {
        return ConfigFiles.read(file, ClusterFile.class);
    }

    public SiteEntry getSite(String name) {
        return sites.stream()
                .filter(site -> site.name().equals(name))
                .findFirst()
                .orElseThrow(() -> new ConfigException("cluster has no such site: site=" + name));
    }

    public List<NodeEntry> getNodes() {
        return sites.stream().flatMap(site -> site.nodes().stream()).toList();
    }

    public ClusterFile retainNodes(Predicate<NodeName> isRetained) {
        List<SiteEntry> retainedSites = sites.stream()
                .map(site -> SiteEntry.of(
                        site.name(),
                        site.nodes().stream()
                                .filter(node -> isRetained.test(node.name()))
                                .toList()))
                .toList();
        return new ClusterFile(username, password, bucket, caFile, retainedSites);
    }

    /**
     * Returns this cluster with each site's nodes rotated by {@code index / count} of their number. A client sends its
     * HTTP requests to the first responsive node, so this spreads {@code count} clients evenly.
     */
    public ClusterFile rotateNodes(int index, int count) {
        List<SiteEntry> rotatedSites = sites.stream()
                .map(site -> {
                    var nodes = new ArrayList<>(site.nodes());
                    Collections.rotate(nodes, (int) ((long) -index * nodes.size() / count));
                    return SiteEntry.of(site.name(), List.copyOf(nodes));
                })
                .toList();
        return new ClusterFile(username, password, bucket, caFile, rotatedSites);
    }

    public NodeEntry getNode(NodeName name) {
        return getNodes().stream()
                .filter(node -> node.name().equals(name))
                .findFirst()
                .orElseThrow(() -> new ConfigException("cluster has no such node: name=%s, nodes=%s"
                        .formatted(
                                name, getNodes().stream().map(NodeEntry::name).toList())));
    }

    @Override
    public String toString() {
        return "ClusterFile[username=%s, sites=%s]".formatted(username, sites);
    }
}
