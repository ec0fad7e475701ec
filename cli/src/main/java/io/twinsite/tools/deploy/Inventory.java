package io.twinsite.tools.deploy;

import static java.util.Objects.requireNonNullElse;

import io.netty.util.NetUtil;
import io.twinsite.model.ReplicaLayout;
import io.twinsite.protocol.config.Address;
import io.twinsite.protocol.config.ConfigFiles;
import io.twinsite.protocol.config.Member;
import io.twinsite.protocol.config.NodeConfig;
import io.twinsite.protocol.config.NodeName;
import io.twinsite.protocol.config.Sites;
import io.twinsite.protocol.config.Tuning;
import java.net.InetAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The operator's description of both sites.
 *
 * @param bucket null for the default name
 * @param replicaLayout null keeps the initial layout of an existing cluster, and makes a new one overlapping
 * @param dataDirectory path on each host; a relative path is resolved against the node's configuration directory
 * @param tls null enables TLS unless every node listens on loopback
 */
public record Inventory(
        @Nullable String bucket,
        int partitionCount,
        int shardCount,
        @Nullable ReplicaLayout replicaLayout,
        String dataDirectory,
        @Nullable Boolean tls,
        Tuning tuning,
        List<Node> nodes) {

    public static final int REPLICA_COUNT = 3;

    private static final Map<String, Object> DEFAULTS = Map.of(
            "partition_count", NodeConfig.DEFAULT_PARTITION_COUNT,
            "shard_count", NodeConfig.AUTOMATIC_SHARD_COUNT,
            "data_directory", "/var/lib/twinsite",
            "tuning", Tuning.DEFAULTS);

    /** One node. By default each host is its own rack. */
    public record Node(
            NodeName name,
            String host,
            @Nullable String rack,
            @Nullable String listenHost,
            @Nullable Integer kvPort,
            @Nullable Integer httpPort,
            @Nullable Integer peerPort,
            @Nullable Address linkAddress,
            @Nullable String dataDirectory,
            @Nullable Integer shardCount) {

        public static final int DEFAULT_KV_PORT = 12_000;

        public Node {
            if (!host.matches("[A-Za-z0-9][A-Za-z0-9.-]*") && !NetUtil.isValidIpV6Address(host)) {
                throw new IllegalArgumentException("host must be a DNS name or an IP address: host=" + host);
            }
        }

        /** The HTTP and peer ports follow the KV port by default. */
        public Member toMember(boolean initial) {
            int firstPort = requireNonNullElse(kvPort, DEFAULT_KV_PORT);
            return new Member(
                    name,
                    host,
                    firstPort,
                    requireNonNullElse(httpPort, firstPort + 1),
                    requireNonNullElse(peerPort, firstPort + 2),
                    getRack(),
                    linkAddress,
                    initial);
        }

        String getRack() {
            return requireNonNullElse(rack, host);
        }

        /** A host's own DNS name often resolves to loopback there, so a named host listens on all interfaces. */
        String getListenHost() {
            boolean isAddress = NetUtil.createInetAddressFromIpAddressString(host) != null;
            return requireNonNullElse(listenHost, isAddress || isLoopback(host) ? host : "0.0.0.0");
        }
    }

    public Inventory {
        for (String site : Sites.NAMES) {
            List<String> racks = nodes.stream()
                    .filter(node -> node.name().site().equals(site))
                    .map(Node::getRack)
                    .distinct()
                    .toList();
            if (racks.size() < REPLICA_COUNT) {
                throw new IllegalArgumentException("each site needs nodes in at least %d racks: site=%s, racks=%s"
                        .formatted(REPLICA_COUNT, site, racks));
            }
        }
    }

    public static Inventory read(Path file) {
        return ConfigFiles.read(file, Inventory.class, DEFAULTS);
    }

    public boolean usesTls() {
        return tls == null ? !isLoopbackOnly() : tls;
    }

    public boolean isLoopbackOnly() {
        return nodes.stream().allMatch(node -> isLoopback(node.getListenHost()));
    }

    int getShardCount(Node node) {
        return requireNonNullElse(node.shardCount(), shardCount);
    }

    Path getDataDirectory(Node node) {
        return Path.of(requireNonNullElse(node.dataDirectory(), dataDirectory));
    }

    private static boolean isLoopback(String host) {
        InetAddress address = NetUtil.createInetAddressFromIpAddressString(host);
        return address == null ? host.equals("localhost") : address.isLoopbackAddress();
    }
}
