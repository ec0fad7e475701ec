package io.twinsite.distribution.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.distribution.fixture.TestCluster;
import io.twinsite.protocol.config.NodeName;
import io.twinsite.protocol.http.ApiPaths;
import io.twinsite.tools.api.ApiClient;
import io.twinsite.tools.api.ApiRequest;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.assertj.core.data.Offset;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class LatencyMetricsIT {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster();

    private static final Pattern SUM_PATTERN = Pattern.compile("twinsite_(\\w+)_seconds_sum\\{.*} (\\S+)");

    @Test
    void timesEveryStageAndAttributesWholeWriteToItsParts() {
        var bench = CLUSTER.runTwinsite(
                "bench",
                "--rate=200",
                "--keys=500",
                "--warmup=0s",
                "--duration=3s",
                "--lock-duration=1s",
                "--ignore-service-level",
                "--skip-verify");
        assertThat(bench.stdout()).contains("Promises: no violation.");

        Map<String, Double> seconds = fetchSiteSums();

        // No request needs to wait at this rate.
        assertThat(seconds.remove("admission_queue")).isNotNegative();
        assertThat(seconds.remove("lock_drain")).isNotNegative();
        assertThat(seconds)
                .containsKeys(
                        "read_request",
                        "edit_request",
                        "write_request",
                        "shard_turn",
                        "shard_wake_up",
                        "wal_sync",
                        "stream")
                .allSatisfy((name, sum) -> assertThat(sum).as(name).isPositive());
        assertThat(seconds.get("write_queue") + seconds.get("write_load") + seconds.get("write_commit"))
                .isCloseTo(seconds.get("write_request"), Offset.offset(1e-6));
    }

    private static Map<String, Double> fetchSiteSums() {
        return List.of("east-1", "east-2", "east-3").stream()
                .flatMap(node -> SUM_PATTERN.matcher(fetchMetrics(node)).results())
                .collect(Collectors.toMap(
                        match -> match.group(1), match -> Double.valueOf(match.group(2)), Double::sum));
    }

    private static String fetchMetrics(String node) {
        try (var client = ApiClient.forNode(CLUSTER.getClusterFile(), NodeName.parse(node))) {
            return new String(client.fetchBytes(ApiRequest.get(ApiPaths.METRICS)), UTF_8);
        }
    }
}
