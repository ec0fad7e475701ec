package io.twinsite.server.peer;

import io.netty.handler.ssl.SslContext;
import io.twinsite.model.ClusterVersion;
import io.twinsite.model.ReplicaLayout;
import io.twinsite.protocol.config.Credentials;
import io.twinsite.protocol.config.NodeConfig;
import io.twinsite.protocol.config.TlsFiles;
import io.twinsite.protocol.tls.TlsContexts;
import io.twinsite.shard.peer.NodeId;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * What a node presents to its peers and requires of them.
 *
 * @param clusterSettings the settings that must be equal on all nodes, as text for error messages
 */
public record PeerIdentity(
        NodeId self,
        String clusterSettings,
        int shardCount,
        ClusterVersion clusterVersion,
        byte[] secret,
        @Nullable SslContext serverTls,
        @Nullable SslContext clientTls,
        PeerProcesses processes) {

    /** Creates the identity of a new process. */
    public PeerIdentity(
            NodeId self,
            String clusterSettings,
            int shardCount,
            ClusterVersion clusterVersion,
            byte[] secret,
            @Nullable SslContext serverTls,
            @Nullable SslContext clientTls) {
        this(self, clusterSettings, shardCount, clusterVersion, secret, serverTls, clientTls, new PeerProcesses());
    }

    public static PeerIdentity fromConfig(NodeConfig config, Credentials credentials, ClusterVersion clusterVersion) {
        TlsFiles tls = config.tls();
        // Release 0.3.0 requires the same text, which does not name the disjoint layout.
        String layout =
                config.getInitialReplicaLayout() == ReplicaLayout.DISJOINT ? "" : " initial_replica_layout=overlapping";
        return new PeerIdentity(
                ClusterMembers.toNodeId(config.name()),
                "cluster_id=%s partition_count=%d%s".formatted(config.clusterId(), config.partitionCount(), layout),
                config.shardCount(),
                clusterVersion,
                credentials.peerSecret().getBytes(StandardCharsets.UTF_8),
                tls == null
                        ? null
                        : TlsContexts.createPeerServerContext(tls.caFile(), tls.certificateFile(), tls.keyFile()),
                tls == null
                        ? null
                        : TlsContexts.createPeerClientContext(tls.caFile(), tls.certificateFile(), tls.keyFile()));
    }
}
