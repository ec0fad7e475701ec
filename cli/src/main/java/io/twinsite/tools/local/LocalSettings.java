package io.twinsite.tools.local;

import io.twinsite.protocol.config.Bandwidth;
import io.twinsite.protocol.config.ByteSize;
import io.twinsite.protocol.config.NodeConfig;
import io.twinsite.protocol.config.Sites;
import io.twinsite.protocol.config.Validation;
import io.twinsite.tools.deploy.Inventory;
import io.twinsite.tools.link.LinkConditions;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The stored values of {@link LocalClusterOptions}. {@link NodeSizing} derives a null shard count or heap. */
public record LocalSettings(
        @Nullable String bucket,
        int nodesPerSite,
        int partitions,
        int basePort,
        LinkConditions link,
        boolean tls,
        @Nullable Integer shards,
        @Nullable ByteSize heap,
        Map<String, String> tuning,
        List<String> jvmOptions,
        @Nullable CpuList nodeCpus,
        @Nullable CpuList linkCpus) {

    /** Node N listens on 127.0.0.N. */
    private static final int MAX_NODES_PER_SITE = 254;

    private static final ByteSize MIN_HEAP = ByteSize.ofMebibytes(64);

    static final LocalSettings DEFAULTS = new LocalSettings(
            /* bucket= */ null,
            Inventory.REPLICA_COUNT,
            NodeConfig.DEFAULT_PARTITION_COUNT,
            Inventory.Node.DEFAULT_KV_PORT,
            new LinkConditions(Duration.ofMillis(40).toNanos(), Bandwidth.parse("10Gbit"), List.of()),
            /* tls= */ false,
            /* shards= */ null,
            /* heap= */ null,
            /* tuning= */ Map.of(),
            /* jvmOptions= */ List.of(),
            /* nodeCpus= */ null,
            /* linkCpus= */ null);

    public LocalSettings {
        Validation.requireInRange("--nodes-per-site", nodesPerSite, Inventory.REPLICA_COUNT, MAX_NODES_PER_SITE);
        Validation.requireInRange(
                "--base-port", basePort, 1, Validation.MAX_PORT - LocalTopology.countPorts(nodesPerSite));
        if (heap != null) {
            Validation.requireAtLeast("--heap", heap, MIN_HEAP);
        }
    }

    LocalSettings withNodesPerSite(int newNodesPerSite) {
        return new LocalSettings(
                bucket,
                newNodesPerSite,
                partitions,
                basePort,
                link,
                tls,
                shards,
                heap,
                tuning,
                jvmOptions,
                nodeCpus,
                linkCpus);
    }

    public int getNodeCount() {
        return nodesPerSite * Sites.NAMES.size();
    }
}
