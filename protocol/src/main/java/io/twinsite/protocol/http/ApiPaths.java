package io.twinsite.protocol.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.twinsite.model.KeyPrefix;
import java.net.URLEncoder;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.regex.Pattern;

/** The path templates of the HTTP API. Those with a key take {@code ?collection=}. Every error response is a {@link Problem}. */
public final class ApiPaths {
    /** GET returns the raw body; PUT and DELETE return a {@link WriteResult}. */
    public static final String DOCUMENT = "/v1/documents/{key}";

    /** GET returns a {@link MetadataJson}, for a tombstone too. */
    public static final String METADATA = DOCUMENT + "/metadata";

    /** POST {@code ?expiry=} changes only the expiry time. */
    public static final String TOUCH = DOCUMENT + "/touch";

    /** GET {@code ?timestamp=&wait=} returns a {@link VerdictResult}. */
    public static final String VERDICT = DOCUMENT + "/verdict";

    /** POST {@code ?ttl=} returns a {@link LockResult}; DELETE releases the lock. */
    public static final String LOCK = DOCUMENT + "/lock";

    /** PUT sets and DELETE removes an attribute; both return a {@link WriteResult}. */
    public static final String ATTRIBUTE = DOCUMENT + "/attributes/{name}";

    /** PUT replaces the body, the flags and the user attributes in one write; returns a {@link WriteResult}. */
    public static final String CONTENT = DOCUMENT + "/content";

    /** GET returns a {@link CollectionList}; POST takes one, creates what is missing, and returns the whole list. */
    public static final String COLLECTIONS = "/v1/collections";

    /** GET {@code ?cursor=&collection=&key_prefix=&limit=} returns a {@link io.twinsite.protocol.scan.PartitionPage}. */
    public static final String PARTITION_SCAN = "/v1/partitions/{partition}/scan";

    /**
     * POST a {@link io.twinsite.protocol.scan.RecordQuery} with {@code ?cursor=&collection=&key_prefix=} returns a {@link
     * io.twinsite.protocol.scan.RecordPage}.
     */
    public static final String PARTITION_RECORDS = "/v1/partitions/{partition}/records";

    /** GET returns an {@link Explanation}. */
    public static final String EXPLAIN = DOCUMENT + "/explain";

    /** POST deletes a document that has no intact copy, at both sites; returns a {@link WriteResult}. */
    public static final String ACCEPT_LOSS = DOCUMENT + "/accept-loss";

    /** GET with a {@link ConflictFilter} and {@code limit=&cursor=} returns a {@link ConflictPage}. */
    public static final String CONFLICTS = "/v1/conflicts";

    /** GET returns a {@link ConflictJson} from either site's log. */
    public static final String CONFLICT = CONFLICTS + "/{id}";

    /** GET with a {@link ConflictFilter} returns JSON Lines of {@link ConflictExportLine}. */
    public static final String CONFLICT_EXPORT = CONFLICTS + "/export";

    /** GET with {@code partitions=&cursor=&follow=&heartbeat=} returns JSON Lines of {@link ConflictFeedLine}. */
    public static final String CONFLICT_FEED = CONFLICTS + "/feed";

    /** POST {@code ?until=&scope=} removes records detected before {@code until}; returns a {@link PurgeResult}. */
    public static final String CONFLICT_PURGE = CONFLICTS + "/purge";

    /** POST with a backup's encoded records adds those that their sites' logs lack. */
    public static final String CONFLICT_REINSERT = CONFLICTS + "/reinsert";

    /** POST with {@code dry_run=} and an optional {@code If-Match} returns a {@link ConflictRestoreResult}. */
    public static final String CONFLICT_RESTORE = CONFLICTS + "/{id}/restore";

    /**
     * GET {@code ?partitions=&kinds=&cursor=&follow=&heartbeat=} returns JSON Lines of {@link ChangeJson}.
     *
     * <p>{@code partitions} is a list such as {@code 0-15,20}, or {@code led}: the partitions that this node leads,
     * in which case the response ends when that set changes. {@code cursor} is a comma-separated list of the last
     * cursor of each partition; other partitions start at the beginning, or at the end if the list contains
     * {@code now}. With {@code heartbeat}, an idle response carries an empty line at that interval.
     */
    public static final String CHANGES = "/v1/changes";

    /** GET {@code ?scope=all|site} returns a {@link ClusterStatus}. */
    public static final String STATUS = "/v1/status";

    /** GET {@code ?scope=all|site} returns a {@link PartitionList}. */
    public static final String PARTITIONS = STATUS + "/partitions";

    /** GET returns a {@link SiteList}. */
    public static final String SITES = "/v1/sites";

    /** POST {@code ?timeout=&live=&rate=} returns JSON Lines of {@link VerifyReport}; the last one is final. */
    public static final String VERIFY = "/v1/verify";

    /** POST stops the streams that leave this site. This and the next four return a {@link ReplicationControlResult}. */
    public static final String REPLICATION_PAUSE = "/v1/replication/pause";

    /** POST ends a pause. */
    public static final String REPLICATION_RESUME = "/v1/replication/resume";

    /** POST {@code ?bandwidth=} sets or removes this site's outbound limit. */
    public static final String REPLICATION_LIMIT = "/v1/replication/limit";

    /** POST sends again everything that this site's mutation logs hold. */
    public static final String REPLICATION_REWIND = "/v1/replication/rewind";

    /** POST {@code ?site=} starts making this site, which {@code site} must name, a copy of the other. */
    public static final String SITE_REBUILD = "/v1/site/rebuild";

    /** POST {@code ?site=} makes this site's empty partitions serve; returns a {@link ReplicationControlResult}. */
    public static final String SITE_SERVE_EMPTY = "/v1/site/serve-empty";

    /** POST {@code ?site=} makes this site follow a large step of its clocks; returns a {@link ClockAcceptance}. */
    public static final String SITE_ACCEPT_TIME = "/v1/site/accept-time";

    /** GET returns this site's {@link RecoveryProgress}. */
    public static final String SITE_RECOVERY = "/v1/site/recovery";

    /** GET returns this site's {@link SitePlacement}, as do the next three. */
    public static final String CLUSTER_NODES = "/v1/cluster/nodes";

    /** POST ends a drain or a removal, or admits a removed node again. */
    public static final String NODE_ACTIVATE = CLUSTER_NODES + "/{name}/activate";

    /** POST starts moving the node's leaderships away. */
    public static final String NODE_DRAIN = CLUSTER_NODES + "/{name}/drain";

    /** POST starts moving the node's replicas away, after which it is removed. */
    public static final String NODE_REMOVE = CLUSTER_NODES + "/{name}/remove";

    /** GET {@code ?nodes=} returns a {@link StopCheck}. */
    public static final String CLUSTER_STOP_CHECK = "/v1/cluster/ok-to-stop";

    /** GET returns this site's {@link RecoveryPlan}; POST {@code ?lost_nodes=} executes and returns it. */
    public static final String CLUSTER_RECOVERY = "/v1/cluster/recovery";

    /** PUT takes a {@link ClockOffset}. Refused unless the node is configured with {@code fault_injection}. */
    public static final String CLOCK_FAULT = "/v1/faults/clock";

    /** {@code PUT} takes and returns {@link NodeFaults}. */
    public static final String NODE_FAULTS = "/v1/faults/node";

    public static final String OPENAPI = "/openapi.json";
    public static final String METRICS = "/metrics";

    /** GET returns 200 while the process runs. Needs no credentials. */
    public static final String HEALTH = "/health";

    /** GET returns 200 once this node's replicas serve and it knows every leader; otherwise 503. Needs no credentials. */
    public static final String READY = "/ready";

    private static final Pattern PLACEHOLDER = Pattern.compile("\\{\\w+}");

    private ApiPaths() {}

    /** Replaces the placeholders of {@code template}, in order, with the percent-encoded {@code values}. */
    public static String formatPath(String template, String... values) {
        Iterator<String> remainingValues = List.of(values).iterator();
        return PLACEHOLDER.matcher(template).replaceAll(_ -> encodeComponent(remainingValues.next()));
    }

    /** Returns the parameters {@code collection} and {@code key_prefix}, without one that the other implies. */
    public static Map<String, String> toParameters(KeyPrefix prefix) {
        var parameters = new TreeMap<String, String>();
        if (prefix.bytes().length > 0) {
            parameters.put("key_prefix", prefix.decodeText());
        }
        if (parameters.isEmpty() || !prefix.collection().isDefault()) {
            parameters.put("collection", prefix.collection().toString());
        }
        return parameters;
    }

    /** Returns {@code path} followed by the query string of {@code parameters}. */
    public static String appendQuery(String path, Map<String, String> parameters) {
        var query = new StringJoiner("&", "?", "").setEmptyValue("");
        parameters.forEach((name, value) -> query.add(name + "=" + encodeComponent(value)));
        return path + query;
    }

    private static String encodeComponent(String value) {
        return URLEncoder.encode(value, UTF_8).replace("+", "%20");
    }
}
