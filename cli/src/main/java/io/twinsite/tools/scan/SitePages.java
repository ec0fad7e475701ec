package io.twinsite.tools.scan;

import static java.util.Objects.requireNonNullElse;

import io.twinsite.model.KeyPrefix;
import io.twinsite.protocol.config.ClusterFile;
import io.twinsite.protocol.http.ApiPaths;
import io.twinsite.protocol.http.CollectionList;
import io.twinsite.protocol.http.PartitionList;
import io.twinsite.protocol.http.ProblemCode;
import io.twinsite.protocol.scan.PartitionPage;
import io.twinsite.protocol.scan.RecordPage;
import io.twinsite.protocol.scan.RecordQuery;
import io.twinsite.tools.Polling;
import io.twinsite.tools.ToolException;
import io.twinsite.tools.api.ApiClient;
import io.twinsite.tools.api.ApiException;
import io.twinsite.tools.api.ApiRequest;
import io.twinsite.tools.api.CollectionClient;
import java.net.HttpURLConnection;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Fetches pages over HTTP, preferably from each partition's leader, and retries while a partition is unavailable. */
public final class SitePages implements PageSource, AutoCloseable {
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(250);

    /** Any node serves any page, but one that does not lead the partition forwards it. */
    private static final Duration LEADER_REFRESH_INTERVAL = Duration.ofSeconds(30);

    private final ClusterFile cluster;
    private final String site;
    private final Duration retryTimeout;
    private final Map<Integer, String> leadersByPartition = new ConcurrentHashMap<>();
    private final Duration refreshInterval;
    private final int partitionCount;
    private final AtomicLong refreshNanos = new AtomicLong(System.nanoTime());
    private final Map<String, ApiClient> clientsByLeader = new ConcurrentHashMap<>();

    /** Whether the site runs release 0.3.0. */
    private volatile boolean isReleasedSite;

    public SitePages(ClusterFile cluster, String site, Duration retryTimeout) {
        this(cluster, site, retryTimeout, LEADER_REFRESH_INTERVAL);
    }

    SitePages(ClusterFile cluster, String site, Duration retryTimeout, Duration refreshInterval) {
        this.refreshInterval = refreshInterval;
        this.cluster = cluster;
        this.site = site;
        this.retryTimeout = retryTimeout;
        try (var client = ApiClient.forSite(cluster, site)) {
            fetchLeaders(client);
        }
        this.partitionCount = leadersByPartition.size();
        // A scan of no partitions would pass for an empty site.
        if (leadersByPartition.isEmpty()) {
            throw new ToolException("the site did not report its partitions; run the command again: site=" + site);
        }
    }

    @Override
    public int getPartitionCount() {
        return partitionCount;
    }

    @Override
    public RecordPage fetchPage(
            int partition, @Nullable String cursor, @Nullable KeyPrefix keyPrefix, RecordQuery query) {
        if (!isReleasedSite) {
            try {
                ApiRequest request = createRequest("POST", ApiPaths.PARTITION_RECORDS, partition, cursor)
                        .setBody(query.toBytes());
                return RecordPage.fromBytes(fetchPageBytes(partition, request, keyPrefix));
            } catch (ToolException e) {
                if (!(e.getCause() instanceof ApiException problem && problem.getCode() == ProblemCode.NOT_FOUND)) {
                    throw e;
                }
                isReleasedSite = true;
            }
        }
        ApiRequest request = createRequest("GET", ApiPaths.PARTITION_SCAN, partition, cursor);
        return RecordPage.fromReleasedPage(
                PartitionPage.fromBytes(fetchPageBytes(partition, request, keyPrefix)), partition);
    }

    @Override
    public boolean isCursorValid(int partition, String cursor) {
        return fetchUnlessExpired(
                        partition,
                        createRequest("GET", ApiPaths.PARTITION_SCAN, partition, cursor)
                                .setParameter("limit", 1))
                .isPresent();
    }

    @Override
    public @Nullable CollectionList fetchCollections() {
        try (var client = ApiClient.forSite(cluster, site)) {
            return new CollectionClient(client).fetchCollections();
        } catch (ApiException e) {
            if (e.getCode() == ProblemCode.NOT_FOUND) {
                return null;
            }
            throw e;
        }
    }

    @Override
    public void close() {
        clientsByLeader.values().forEach(ApiClient::close);
    }

    private static ApiRequest createRequest(String method, String template, int partition, @Nullable String cursor) {
        var request =
                ApiRequest.of(method, template, Integer.toString(partition)).markReadOnly();
        return cursor == null ? request : request.setParameter("cursor", cursor);
    }

    private byte[] fetchPageBytes(int partition, ApiRequest request, @Nullable KeyPrefix keyPrefix) {
        if (keyPrefix != null) {
            request.setParameters(ApiPaths.toParameters(keyPrefix));
        }
        return fetchUnlessExpired(partition, request).orElseThrow(() -> new ExpiredCursorException(partition));
    }

    private Optional<byte[]> fetchUnlessExpired(int partition, ApiRequest request) {
        long startNanos = System.nanoTime();
        while (true) {
            try {
                return Optional.of(selectClient(partition).fetchBytes(request));
            } catch (ToolException e) {
                ProblemCode code = e instanceof ApiException problem ? problem.getCode() : ProblemCode.UNAVAILABLE;
                if (code == ProblemCode.CURSOR_EXPIRED) {
                    return Optional.empty();
                }
                if (code.getHttpStatus() < HttpURLConnection.HTTP_INTERNAL_ERROR
                        || System.nanoTime() - startNanos >= retryTimeout.toNanos()) {
                    throw new ToolException(
                            "cannot read partition %d at %s: %s".formatted(partition, site, e.getMessage()), e);
                }
                Polling.sleep(RETRY_INTERVAL);
            }
        }
    }

    private ApiClient selectClient(int partition) {
        long lastNanos = refreshNanos.get();
        if (System.nanoTime() - lastNanos >= refreshInterval.toNanos()
                && refreshNanos.compareAndSet(lastNanos, System.nanoTime())) {
            try {
                fetchLeaders(getLeaderClient(partition));
                // A client stays with the node to which it has failed over.
                clientsByLeader.values().forEach(ApiClient::preferFirstEndpoint);
            } catch (ToolException _) {
                // The known leaders still serve or forward.
            }
        }
        return getLeaderClient(partition);
    }

    private void fetchLeaders(ApiClient client) {
        client.fetchJson(ApiRequest.get(ApiPaths.PARTITIONS).setParameter("scope", "site"), PartitionList.class)
                .partitions()
                .forEach(summary ->
                        leadersByPartition.put(summary.partition(), requireNonNullElse(summary.leader(), "")));
    }

    private ApiClient getLeaderClient(int partition) {
        return clientsByLeader.computeIfAbsent(leadersByPartition.getOrDefault(partition, ""), this::createClient);
    }

    // The nodes after the leader follow it, so that failed nodes' partitions do not all move to the file's first.
    private ApiClient createClient(String leader) {
        var nodes = new ArrayList<>(cluster.getSite(site).nodes());
        int leaderIndex =
                nodes.stream().map(node -> node.name().toString()).toList().indexOf(leader);
        Collections.rotate(nodes, -Math.max(0, leaderIndex));
        List<URI> endpoints = nodes.stream().map(ClusterFile.NodeEntry::httpUrl).toList();
        return new ApiClient(endpoints, cluster.username(), cluster.password(), cluster.caFile());
    }
}
