package io.twinsite.tools.kv;

import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslContext;
import io.twinsite.model.MapRevision;
import io.twinsite.protocol.config.Address;
import io.twinsite.protocol.config.ClusterFile;
import io.twinsite.protocol.kv.ClusterMap;
import io.twinsite.protocol.tls.TlsContexts;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Keeps a connection to each node of one site, and the newest cluster map. Confined to its event loop. */
final class KvRouter {
    /** Lets a healthy node answer its last requests after it has handed over its partitions. */
    private static final long DEPOSED_NODE_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private final EventLoop eventLoop;
    private final ClusterFile cluster;
    private final @Nullable SslContext tls;
    private final Map<Address, Node> nodes = new LinkedHashMap<>();
    private volatile ClusterMap clusterMap = new ClusterMap(MapRevision.NONE, false, List.of(), List.of(), new int[0]);
    private volatile long batchIntervalNanos;
    private List<Node> mappedNodes = List.of();
    private byte[] lastMapJson = {};

    KvRouter(EventLoop eventLoop, ClusterFile cluster, String site) {
        this.eventLoop = eventLoop;
        this.cluster = cluster;
        Path caFile = cluster.caFile();
        this.tls = caFile == null ? null : TlsContexts.createClientContext(caFile);
        cluster.getSite(site).nodes().forEach(entry -> nodes.put(entry.kvAddress(), new Node(entry.kvAddress())));
    }

    /** May be called from any thread. */
    ClusterMap getClusterMap() {
        return clusterMap;
    }

    /** Returns the authenticated connection to the leader of {@code partition}, or null if there is none. */
    @Nullable
    KvConnection findLeaderConnection(int partition) {
        int leaderIndex = clusterMap.leaderIndexes()[partition];
        return leaderIndex == ClusterMap.NO_LEADER
                ? null
                : mappedNodes.get(leaderIndex).findReadyConnection();
    }

    /** Connects to every node that has no connection, and returns the new handshakes. */
    List<CompletableFuture<Void>> connectNodes() {
        return List.copyOf(nodes.values()).stream()
                .filter(node -> node.connection == null || !node.connection.isOpen())
                .map(Node::connect)
                .toList();
    }

    /** Adopts the cluster map in {@code json}, unless it is empty or not newer than the current one. */
    void offerClusterMap(byte[] json) {
        if (json.length == 0 || Arrays.equals(json, lastMapJson)) {
            return;
        }
        lastMapJson = json;
        var offeredMap = ClusterMap.parseJson(json);
        if (offeredMap.revision().isNewerThan(clusterMap.revision()) && offeredMap.leaderIndexes().length > 0) {
            mappedNodes = offeredMap.nodes().stream()
                    .map(node -> nodes.computeIfAbsent(new Address(node.host(), node.kvPort()), Node::new))
                    .toList();
            clusterMap = offeredMap;
        }
    }

    /** Asks a random node for its cluster map. A failure is ignored, because the caller repeats the call. */
    void refreshClusterMap() {
        KvConnection connection = mappedNodes
                .get(ThreadLocalRandom.current().nextInt(mappedNodes.size()))
                .findReadyConnection();
        if (connection != null) {
            var _ = KvSession.fetchClusterMap(connection).thenAccept(this::offerClusterMap);
        }
    }

    /** Fails the requests in flight to silent nodes that lead no partition, so that they do not wait for their timeout. */
    void disconnectDeposedNodes(long nowNanos) {
        for (Node node : List.copyOf(nodes.values())) {
            KvConnection connection = node.findReadyConnection();
            if (connection != null && !mappedNodes.contains(node)) {
                connection.closeIfStalled(nowNanos, DEPOSED_NODE_TIMEOUT_NANOS);
            }
        }
    }

    int countConnectedNodes() {
        return (int) nodes.values().stream()
                .filter(node -> node.findReadyConnection() != null)
                .count();
    }

    int countKnownNodes() {
        return nodes.size();
    }

    List<KvConnection> getConnections() {
        return nodes.values().stream()
                .<KvConnection>mapMulti((node, sink) -> {
                    if (node.connection != null) {
                        sink.accept(node.connection);
                    }
                })
                .toList();
    }

    /** May be called from any thread. */
    void setBatchInterval(Duration interval) {
        batchIntervalNanos = interval.toNanos();
    }

    // Flushes are aligned to multiples of the interval, so that one wake-up serves all connections.
    private void scheduleFlush(Runnable flush) {
        long intervalNanos = batchIntervalNanos;
        if (intervalNanos == 0) {
            eventLoop.execute(flush);
        } else {
            long delayNanos = intervalNanos - Math.floorMod(System.nanoTime(), intervalNanos);
            var _ = eventLoop.schedule(flush, delayNanos, TimeUnit.NANOSECONDS);
        }
    }

    private final class Node {
        private final Address address;
        private @Nullable KvConnection connection;
        private boolean isAuthenticated;

        Node(Address address) {
            this.address = address;
        }

        @Nullable
        KvConnection findReadyConnection() {
            return isAuthenticated && connection != null && connection.isOpen() ? connection : null;
        }

        CompletableFuture<Void> connect() {
            var newConnection = new KvConnection(
                    eventLoop, address, tls, push -> offerClusterMap(push.value()), KvRouter.this::scheduleFlush);
            connection = newConnection;
            isAuthenticated = false;
            return KvSession.performHandshake(newConnection, cluster)
                    .thenAccept(mapJson -> {
                        offerClusterMap(mapJson);
                        isAuthenticated = true;
                    })
                    .whenComplete((_, failure) -> {
                        if (failure != null) {
                            newConnection.close("the handshake failed");
                        }
                    });
        }
    }
}
