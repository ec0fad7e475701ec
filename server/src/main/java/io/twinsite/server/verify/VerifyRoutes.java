package io.twinsite.server.verify;

import io.netty.handler.codec.http.HttpMethod;
import io.twinsite.protocol.http.ApiPaths;
import io.twinsite.server.gateway.LocalReplicas;
import io.twinsite.server.http.ApiRequest;
import io.twinsite.server.http.ApiResponse;
import io.twinsite.server.http.Parameters;
import io.twinsite.server.http.Route;
import io.twinsite.server.node.NodeServices;
import io.twinsite.server.security.Permission;
import io.twinsite.server.status.StatusCollector;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Semaphore;

/** The verification endpoint. */
public final class VerifyRoutes {
    private static final Duration DEFAULT_TIMEOUT = Duration.ofMinutes(1);
    private static final Duration MAX_TIMEOUT = Duration.ofDays(1);
    private static final int LIVE_KEYS_PER_SECOND_PER_NODE = 10_000;
    private static final int MIN_SCAN_THREAD_COUNT = 2;
    private static final int MAX_CONCURRENT_VERIFICATIONS = 2;

    private final NodeServices services;
    private final StatusCollector statusCollector;
    private final RemoteReplicas access;
    private final Semaphore permits = new Semaphore(MAX_CONCURRENT_VERIFICATIONS, true);

    public VerifyRoutes(NodeServices services, LocalReplicas replicas, StatusCollector statusCollector) {
        this.services = services;
        this.statusCollector = statusCollector;
        this.access = new RemoteReplicas(
                services,
                new ReplicaScanner(replicas),
                new SnapshotScanner(
                        replicas,
                        Math.max(MIN_SCAN_THREAD_COUNT, services.config().shardCount())));
    }

    public List<Route> getRoutes() {
        return List.of(new Route(
                HttpMethod.POST, ApiPaths.VERIFY, Permission.READ, this::verifyCluster, "timeout", "live", "rate"));
    }

    private ApiResponse verifyCluster(ApiRequest request) {
        VerifyOptions options = parseOptions(request.parameters());
        return ApiResponse.ofJsonLines(stream -> {
            permits.acquireUninterruptibly();
            try {
                boolean hasSnapshots = services.storage().getClusterVersion().isActive(SnapshotAccess.CLUSTER_VERSION);
                new Verification(
                                statusCollector,
                                access,
                                hasSnapshots ? access : null,
                                services.config().partitionCount(),
                                options,
                                report -> {
                                    stream.writeLine(report);
                                    stream.flush();
                                })
                        .verifyCluster();
            } finally {
                permits.release();
            }
        });
    }

    private VerifyOptions parseOptions(Parameters parameters) {
        boolean live = parameters.getFlag("live");
        int nodeCount = services.members().getNodeIds(services.self().site()).size();
        int defaultRate = live ? LIVE_KEYS_PER_SECOND_PER_NODE * nodeCount : Integer.MAX_VALUE;
        return new VerifyOptions(
                parameters.getDuration("timeout", DEFAULT_TIMEOUT, MAX_TIMEOUT),
                live,
                parameters.getPositiveInt("rate", defaultRate, Integer.MAX_VALUE));
    }
}
