package io.twinsite.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.twinsite.protocol.config.ClusterFile;
import io.twinsite.protocol.http.ApiPaths;
import io.twinsite.tools.ToolException;
import io.twinsite.tools.api.ApiClient;
import io.twinsite.tools.api.ApiRequest;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Pattern;

/** The sums of all nodes' Prometheus counters at one moment. A node's counters restart with its process. */
public record ClusterCounters(Map<String, Long> values) {
    public static final String SENT_MUTATIONS = "twinsite_replication_sent_mutations_total";
    public static final String ELIDED_MUTATIONS = "twinsite_replication_elided_mutations_total";
    public static final String METADATA_READS = "twinsite_store_metadata_reads_total";
    public static final String DISCARDED_BODIES = "twinsite_store_bodies_discarded_total";
    public static final String LOST_LEADERS = "twinsite_lost_leaders_total";
    public static final String LOST_CONFLICTS = "twinsite_store_conflicts_lost_total";
    public static final String OVERLOAD_REFUSALS = "twinsite_store_overload_refusals_total";

    private static final String PURGED_TOMBSTONES = "twinsite_store_tombstones_purged_total";

    private static final Pattern SAMPLE = Pattern.compile("(?m)^(twinsite_\\w+_total)\\{.*} (\\S+)$");

    public static ClusterCounters fetchCounters(ClusterFile cluster) {
        var values = new HashMap<String, Long>();
        for (ClusterFile.NodeEntry node : cluster.getNodes()) {
            try (var client = ApiClient.forNode(cluster, node.name())) {
                var text = new String(client.fetchBytes(ApiRequest.get(ApiPaths.METRICS)), UTF_8);
                SAMPLE.matcher(text)
                        .results()
                        .forEach(sample ->
                                values.merge(sample.group(1), (long) Double.parseDouble(sample.group(2)), Long::sum));
            }
        }
        return new ClusterCounters(values);
    }

    /** Returns false if a node does not answer. */
    public static boolean hasPurgedTombstones(ClusterFile cluster) {
        try {
            return fetchCounters(cluster).getValue(PURGED_TOMBSTONES) > 0;
        } catch (ToolException _) {
            return false;
        }
    }

    public long getIncrease(String name, ClusterCounters earlier) {
        return getValue(name) - earlier.getValue(name);
    }

    private long getValue(String name) {
        Long value = values.get(name);
        if (value == null) {
            throw new ToolException("the nodes do not report a counter: name=" + name);
        }
        return value;
    }
}
