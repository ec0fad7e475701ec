package io.twinsite.protocol.config;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.twinsite.model.ReplicaLayout;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The configuration file of one node. Relative paths in the file are resolved against its directory.
 *
 * @param clusterId identifies the pair of sites; nodes refuse peers and data directories of another cluster
 * @param bucket the name under which the SDKs open the documents, or null for the default
 * @param listenHost local address that all three ports bind to
 * @param shardCount this node's event loops, or {@link #AUTOMATIC_SHARD_COUNT}
 * @param initialReplicaLayout the layout of the first placement; null for a cluster that release 0.1.x created
 * @param replicaLayout the layout that moves of replicas maintain, or null for the initial one
 * @param members the nodes of both sites, this one included
 * @param tls certificates for all three ports, or null for plain TCP
 * @param faultInjection whether the node accepts fault commands such as clock steps
 */
public record NodeConfig(
        NodeName name,
        String clusterId,
        @Nullable String bucket,
        Path dataDirectory,
        String listenHost,
        int partitionCount,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) int shardCount,
        @Nullable ReplicaLayout initialReplicaLayout,
        @Nullable ReplicaLayout replicaLayout,
        List<Member> members,
        Path credentialsFile,
        @Nullable TlsFiles tls,
        boolean faultInjection,
        Tuning tuning) {

    public static final int DEFAULT_PARTITION_COUNT = 1024;
    public static final int AUTOMATIC_SHARD_COUNT = 0;
    public static final int MAX_PARTITION_COUNT = 1024;
    public static final int MAX_SHARD_COUNT = 16;

    private static final Map<String, Object> DEFAULTS = Map.of(
            "listen_host",
            Address.LOOPBACK_HOST,
            "partition_count",
            DEFAULT_PARTITION_COUNT,
            "shard_count",
            AUTOMATIC_SHARD_COUNT,
            "fault_injection",
            false,
            "tuning",
            Tuning.DEFAULTS);

    public NodeConfig {
        if (bucket != null && !bucket.matches("[\\w%-][\\w.%-]{0,99}")) {
            throw new IllegalArgumentException(
                    "bucket must be 1 to 100 letters, digits, '_', '-', '%' or, after the first, '.': bucket="
                            + bucket);
        }
        Validation.requireInRange("partition_count", partitionCount, 1, MAX_PARTITION_COUNT);
        // The Couchbase Java SDK maps a key to its partition with a bit mask.
        if (Integer.bitCount(partitionCount) != 1) {
            throw new IllegalArgumentException(
                    "partition_count must be a power of two: partition_count=" + partitionCount);
        }
        Validation.requireInRange("shard_count", shardCount, AUTOMATIC_SHARD_COUNT, MAX_SHARD_COUNT);
        members = List.copyOf(members);
        validateMembers(name, members);
    }

    /** Reads and validates {@code file}, or throws {@link ConfigException}. */
    public static NodeConfig read(Path file) {
        return ConfigFiles.read(file, NodeConfig.class, DEFAULTS);
    }

    public NodeConfig withShardCount(int newShardCount) {
        return new NodeConfig(
                name,
                clusterId,
                bucket,
                dataDirectory,
                listenHost,
                partitionCount,
                newShardCount,
                initialReplicaLayout,
                replicaLayout,
                members,
                credentialsFile,
                tls,
                faultInjection,
                tuning);
    }

    public String getBucket() {
        return requireNonNullElse(bucket, ClusterFile.DEFAULT_BUCKET);
    }

    public ReplicaLayout getInitialReplicaLayout() {
        return requireNonNullElse(initialReplicaLayout, ReplicaLayout.DISJOINT);
    }

    public ReplicaLayout getReplicaLayout() {
        return requireNonNullElse(replicaLayout, getInitialReplicaLayout());
    }

    public Member getSelf() {
        return members.stream()
                .filter(member -> member.name().equals(name))
                .findFirst()
                .orElseThrow();
    }

    public List<Member> getMembers(String site) {
        return members.stream()
                .filter(member -> member.name().site().equals(site))
                .toList();
    }

    private static void validateMembers(NodeName name, List<Member> members) {
        var names = new HashSet<NodeName>();
        var addresses = new HashSet<Address>();
        for (Member member : members) {
            if (!names.add(member.name())) {
                throw new IllegalArgumentException("members must have distinct names: name=" + member.name());
            }
            for (Address address : List.of(member.getKvAddress(), member.getHttpAddress(), member.getPeerAddress())) {
                if (!addresses.add(address)) {
                    throw new IllegalArgumentException("members must have distinct addresses: name=%s, address=%s"
                            .formatted(member.name(), address));
                }
            }
        }
        if (!names.contains(name)) {
            throw new IllegalArgumentException("members must include this node: name=" + name);
        }
    }
}
