package io.twinsite.distribution.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.distribution.fixture.TestCluster;
import io.twinsite.protocol.config.ClusterFile;
import io.twinsite.protocol.config.NodeName;
import io.twinsite.protocol.http.ApiHeaders;
import io.twinsite.protocol.http.ApiJson;
import io.twinsite.protocol.http.Problem;
import io.twinsite.protocol.http.ProblemCode;
import io.twinsite.tools.api.ApiClient;
import io.twinsite.tools.api.ApiRequest;
import java.net.URI;
import java.net.http.HttpRequest;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;

/** Requests and assertions that the HTTP tests share. */
final class ApiAssertions {
    private ApiAssertions() {}

    /** Asserts that {@code request} fails with {@code expectedCode}, and returns the problem's detail. */
    static String assertProblem(ApiClient client, ApiRequest request, ProblemCode expectedCode) {
        var response = client.sendRequest(request);
        assertThat(response.statusCode())
                .as("%s: %s", request, new String(response.body(), UTF_8))
                .isEqualTo(expectedCode.getHttpStatus());
        assertThat(response.headers().firstValue("Content-Type")).contains(ApiHeaders.PROBLEM_TYPE);
        Problem problem = ApiJson.fromBytes(response.body(), Problem.class);
        assertThat(problem.code()).isEqualTo(expectedCode);
        return problem.detail();
    }

    static <T> List<T> fetchLines(ApiClient client, ApiRequest request, Class<T> type) {
        var lines = new ArrayList<T>();
        var _ = client.streamJsonLines(request, type, lines::add);
        return lines;
    }

    /** Makes west's write to each key beat a concurrent write at east, and waits until west has recorded the losers. */
    static void createConflicts(TestCluster cluster, List<String> keys, String loserBody, String winnerBody) {
        cluster.getLink().cutLink();
        keys.forEach(key -> cluster.putDocument("east", key, loserBody));
        keys.forEach(key -> cluster.putDocument("west", key, winnerBody));
        cluster.getLink().healLink();
        cluster.assertSitesIdentical();
    }

    static HttpRequest createRawRequest(ClusterFile cluster, String nodeName, String path) {
        URI node = cluster.getNode(NodeName.parse(nodeName)).httpUrl();
        String credentials =
                Base64.getEncoder().encodeToString((cluster.username() + ":" + cluster.password()).getBytes(UTF_8));
        return HttpRequest.newBuilder(node.resolve(path))
                .header("Authorization", "Basic " + credentials)
                .build();
    }
}
