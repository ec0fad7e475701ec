package io.twinsite.distribution.http;

import static io.twinsite.distribution.http.ApiAssertions.assertProblem;
import static io.twinsite.distribution.http.ApiAssertions.fetchLines;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.distribution.fixture.Conditions;
import io.twinsite.distribution.fixture.TestCluster;
import io.twinsite.protocol.config.NodeName;
import io.twinsite.protocol.http.ApiPaths;
import io.twinsite.protocol.http.ChangeJson;
import io.twinsite.protocol.http.ChangeJson.Kind;
import io.twinsite.protocol.http.NodeFaults;
import io.twinsite.protocol.http.ProblemCode;
import io.twinsite.tools.api.ApiClient;
import io.twinsite.tools.api.ApiRequest;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ChangeFeedIT {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster();

    private final ApiClient client = ApiClient.forNode(CLUSTER.getClusterFile(), NodeName.parse("east-1"));
    private final Map<Integer, String> cursors = new TreeMap<>();

    @BeforeEach
    void skipEarlierChanges() {
        CLUSTER.putDocument("east", "earlier", "{}");
        readChanges("put,delete,import");
    }

    @AfterEach
    void closeClient() {
        client.close();
    }

    @Test
    void clientLeavesNodeThatIsCutOff() {
        var request =
                ApiRequest.get(ApiPaths.CHANGES).setParameter("follow", true).setParameter("heartbeat", "1s");
        var firstLine = new CompletableFuture<String>();
        var following = CompletableFuture.supplyAsync(
                () -> client.streamLines(request, firstLine::complete), Thread::startVirtualThread);
        assertThat(firstLine).succeedsWithin(Conditions.TIMEOUT);
        var firstPutsLine = new CompletableFuture<String>();
        var putsRequest = createRequest("put").setParameter("follow", true).setParameter("cursor", "now");
        var followingFromNow = CompletableFuture.supplyAsync(
                () -> client.streamLines(putsRequest, firstPutsLine::complete), Thread::startVirtualThread);
        assertThat(firstPutsLine).succeedsWithin(Conditions.TIMEOUT);

        var startLine = new CompletableFuture<String>();
        var defaultRequest =
                ApiRequest.get(ApiPaths.CHANGES).setParameter("follow", true).setParameter("cursor", "now");
        var followingWithStartLines = CompletableFuture.supplyAsync(
                () -> client.streamLines(defaultRequest, startLine::complete), Thread::startVirtualThread);
        assertThat(startLine).succeedsWithin(Conditions.TIMEOUT);

        client.fetchBytes(ApiRequest.put(ApiPaths.NODE_FAULTS)
                .setJsonBody(new NodeFaults(0, 0, List.of("east-2", "east-3"), false)));
        try (var siteClient = ApiClient.forSite(CLUSTER.getClusterFile(), "east")) {
            for (var response : List.of(following, followingFromNow, followingWithStartLines)) {
                assertThat(response)
                        .failsWithin(Conditions.TIMEOUT)
                        .withThrowableOfType(ExecutionException.class)
                        .withMessageContaining("truncated");
            }
            assertThat(fetchLines(siteClient, ApiRequest.get(ApiPaths.CHANGES), ChangeJson.class))
                    .isNotEmpty();
        } finally {
            client.fetchBytes(ApiRequest.put(ApiPaths.NODE_FAULTS).setJsonBody(NodeFaults.NONE));
            CLUSTER.waitUntilHealthy();
        }
    }

    @Test
    void givesClientFromNowItsCursorsByDefault() {
        var request = ApiRequest.get(ApiPaths.CHANGES).setParameter("cursor", "now");

        assertThat(fetchLines(client, request, ChangeJson.class))
                .as("cursors to resume from")
                .hasSizeGreaterThanOrEqualTo(16);
    }

    @Test
    void deliversWriteBetweenTwoRequestsFromNow() {
        assertThat(readWriteBetweenRequests(ApiRequest.get(ApiPaths.CHANGES))).containsExactly("between");
    }

    @Test
    void deliversWriteBetweenTwoRequestsFromNowIfKindsOmitsStart() {
        assertThat(readWriteBetweenRequests(ApiRequest.get(ApiPaths.CHANGES).setParameter("kinds", "put")))
                .as("keys without start lines")
                .containsExactly("between");
    }

    @Test
    void resumesAllPartitionsFromCursorsThatEarlierReleaseEmbeddedInOne() {
        List<ChangeJson> startLines =
                fetchLines(client, createRequest("put").setParameter("cursor", "now"), ChangeJson.class);
        cursors.clear();
        cursors.put(
                startLines.getFirst().partition(),
                startLines.stream().map(ChangeJson::cursor).collect(Collectors.joining("~")));

        CLUSTER.putDocument("east", "earlier", "{}");
        assertThat(resumePutsFromNow()).containsOnly("earlier");
        for (int index = 0; index < 20; index++) {
            CLUSTER.putDocument("east", "missed-" + index, "{}");
            assertThat(resumePutsFromNow()).containsExactly("missed-" + index);
        }
    }

    @Test
    void reportsReplicatedWriteImportAndDeleteInOrder() {
        CLUSTER.putDocument("west", "ordered", "{}");
        CLUSTER.waitForDocument("east", "ordered", "{}");
        client.fetchBytes(
                ApiRequest.put(ApiPaths.ATTRIBUTE, "ordered", "_import").setBody("1"));
        client.fetchBytes(ApiRequest.delete(ApiPaths.DOCUMENT, "ordered"));

        assertThat(fetchLines(client, createRequest("import"), ChangeJson.class))
                .extracting(ChangeJson::kind)
                .containsExactly(Kind.IMPORT);
        assertThat(readChanges("put,delete,import"))
                .extracting(ChangeJson::kind)
                .containsExactly(Kind.PUT, Kind.IMPORT, Kind.DELETE);
        assertThat(readChanges("put,delete,import")).isEmpty();
    }

    @Test
    void followerGetsSameLinesAsLaterReader() {
        var followedLines = new ConcurrentLinkedQueue<ChangeJson>();
        var request = createRequest("put,delete").setParameter("follow", true);
        var _ = CompletableFuture.supplyAsync(
                () -> client.streamJsonLines(request, ChangeJson.class, followedLines::add),
                Thread::startVirtualThread);

        IntStream.range(0, 300).forEach(index -> CLUSTER.putDocument("east", "pushed-" + index % 40, "{}"));

        var expectedLines = readChanges("put,delete").stream().collect(Collectors.groupingBy(ChangeJson::partition));
        Conditions.waitUntilAsserted(
                () -> assertThat(followedLines.stream().collect(Collectors.groupingBy(ChangeJson::partition)))
                        .isEqualTo(expectedLines));
        assertThat(followedLines).hasSize(300);
    }

    @Test
    void followerMissesNoChangeWhenLeaderDies() {
        var followedKeys = ConcurrentHashMap.<String>newKeySet();
        var following = CompletableFuture.supplyAsync(
                () -> client.streamJsonLines(
                        createRequest("put").setParameter("follow", true),
                        ChangeJson.class,
                        change -> followedKeys.add(change.key())),
                Thread::startVirtualThread);
        List<String> keys =
                IntStream.range(0, 60).mapToObj(index -> "followed-" + index).toList();

        keys.subList(0, 30).forEach(key -> CLUSTER.putDocument("east", key, "{}"));
        CLUSTER.getNode("east-2").kill();
        keys.subList(30, 60).forEach(key -> Conditions.waitUntilAsserted(() -> CLUSTER.putDocument("east", key, "{}")));

        Conditions.waitUntilAsserted(() -> assertThat(followedKeys).hasSameElementsAs(keys));
        assertThat(readChanges("put")).extracting(ChangeJson::key).hasSameElementsAs(keys);
        CLUSTER.getNode("east-1").kill();
        assertThat(following).as("a truncated response is an error").failsWithin(Conditions.TIMEOUT);
    }

    @ParameterizedTest
    @CsvSource({
        "partitions,16",
        "partitions,3-1",
        "kinds,update",
        "cursor,latest",
        "cursor,1.x",
        "cursor,'now,1.0~x'",
        "follow,maybe"
    })
    void refusesInvalidParameter(String name, String value) {
        assertProblem(client, ApiRequest.get(ApiPaths.CHANGES).setParameter(name, value), ProblemCode.INVALID_REQUEST);
    }

    /** Returns the keys that a client gets if it resumes with each partition's last cursor and {@code now}. */
    private List<String> readWriteBetweenRequests(ApiRequest request) {
        var cursorList = new StringJoiner(",").add("now");
        fetchLines(client, request.setParameter("cursor", "now"), ChangeJson.class)
                .forEach(line -> cursorList.add(line.cursor()));
        CLUSTER.putDocument("east", "between", "{}");
        return fetchLines(client, request.setParameter("cursor", cursorList.toString()), ChangeJson.class).stream()
                .map(ChangeJson::key)
                .toList();
    }

    private List<String> resumePutsFromNow() {
        var request = ApiRequest.get(ApiPaths.CHANGES)
                .setParameter("kinds", "put")
                .setParameter("cursor", "now," + String.join(",", cursors.values()));
        return readChanges(request).stream()
                .filter(line -> line.kind() != Kind.START)
                .map(ChangeJson::key)
                .toList();
    }

    private List<ChangeJson> readChanges(String kinds) {
        return readChanges(createRequest(kinds));
    }

    private List<ChangeJson> readChanges(ApiRequest request) {
        List<ChangeJson> changes = fetchLines(client, request, ChangeJson.class);
        changes.forEach(change -> cursors.put(change.partition(), change.cursor()));
        return changes;
    }

    private ApiRequest createRequest(String kinds) {
        ApiRequest request = ApiRequest.get(ApiPaths.CHANGES).setParameter("kinds", kinds);
        return cursors.isEmpty() ? request : request.setParameter("cursor", String.join(",", cursors.values()));
    }
}
