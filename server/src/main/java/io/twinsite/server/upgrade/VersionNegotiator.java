package io.twinsite.server.upgrade;

import io.twinsite.model.ClusterVersion;
import io.twinsite.server.gateway.Blocking;
import io.twinsite.server.gateway.Procedure;
import io.twinsite.server.node.NodeServices;
import io.twinsite.server.peer.RpcException;
import io.twinsite.server.task.PeriodicTask;
import io.twinsite.shard.peer.NodeId;
import io.twinsite.storage.StorageException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Polls the nodes of both sites until this build's latest cluster version is active. */
public final class VersionNegotiator {
    private static final Logger LOG = LoggerFactory.getLogger(VersionNegotiator.class);
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(1);
    /** Makes a node's call rate independent of the cluster's size. */
    private static final Duration POLL_INTERVAL_PER_NODE = Duration.ofMillis(20);

    private final NodeServices services;
    private final Procedure<Boolean, VersionOffer> readOffer;

    public VersionNegotiator(NodeServices services) {
        this.services = services;
        readOffer = new Procedure<>(services, "version.read", Boolean.class, VersionOffer.class, _ -> createOffer());
    }

    public void startNegotiation() {
        Thread.startVirtualThread(() -> {
            ClusterVersion clusterVersion = services.storage().getClusterVersion();
            var task = new PeriodicTask(() -> activateAgreedVersion(clusterVersion));
            while (!clusterVersion.isActive(ClusterVersion.LATEST)) {
                task.run();
                Blocking.sleepFor(POLL_INTERVAL_PER_NODE.multipliedBy(
                        services.members().getNodeIds().size()));
            }
        });
    }

    private void activateAgreedVersion(ClusterVersion clusterVersion) {
        List<NodeId> nodes = services.members().getNodeIds();
        int version = VersionOffer.selectVersion(Blocking.mapConcurrently(nodes, this::fetchOffer).stream()
                .flatMap(Optional::stream)
                .toList());
        if (!clusterVersion.isActive(version)) {
            activateVersion(version);
        }
    }

    private VersionOffer createOffer() {
        return new VersionOffer(
                services.self(),
                services.storage().getClusterVersion().getActiveVersion(),
                ClusterVersion.LATEST,
                services.members().getNodeIds());
    }

    private Optional<VersionOffer> fetchOffer(NodeId node) {
        try {
            return Optional.of(readOffer.callNode(node, true, CALL_TIMEOUT));
        } catch (RpcException _) {
            return Optional.empty();
        }
    }

    private void activateVersion(int version) {
        try {
            services.storage().activateClusterVersion(version);
            LOG.info("activated cluster_version={}", version);
        } catch (StorageException exception) {
            LOG.warn("will retry: {}", exception.getMessage());
        }
    }
}
