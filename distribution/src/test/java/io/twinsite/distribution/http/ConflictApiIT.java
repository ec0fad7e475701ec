package io.twinsite.distribution.http;

import static io.twinsite.distribution.http.ApiAssertions.assertProblem;
import static io.twinsite.distribution.http.ApiAssertions.createConflicts;
import static io.twinsite.distribution.http.ApiAssertions.fetchLines;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.distribution.fixture.TestCluster;
import io.twinsite.protocol.config.NodeName;
import io.twinsite.protocol.http.ApiHeaders;
import io.twinsite.protocol.http.ApiPaths;
import io.twinsite.protocol.http.ConflictExportLine;
import io.twinsite.protocol.http.ConflictFeedLine;
import io.twinsite.protocol.http.ConflictJson;
import io.twinsite.protocol.http.ConflictPage;
import io.twinsite.protocol.http.ConflictRestoreResult;
import io.twinsite.protocol.http.Explanation;
import io.twinsite.protocol.http.MetadataJson;
import io.twinsite.protocol.http.ProblemCode;
import io.twinsite.protocol.http.PurgeResult;
import io.twinsite.tools.api.ApiClient;
import io.twinsite.tools.api.ApiRequest;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class ConflictApiIT {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster();

    private final ApiClient east = CLUSTER.getClient("east");
    private final ApiClient west = CLUSTER.getClient("west");

    @Test
    void pagesAndFiltersSelectEachLoserOnce() {
        List<String> keys =
                IntStream.range(100, 400).mapToObj(index -> "paged-" + index).toList();
        String start = Instant.now().toString();
        createConflicts(CLUSTER, keys, "older", "newer");

        List<ConflictJson> conflicts = listConflicts(east, Map.of("scope", "all", "since", start));

        assertThat(conflicts)
                .isSortedAccordingTo(Comparator.comparing(conflict -> Instant.parse(conflict.detectedAt())))
                .extracting(ConflictJson::key)
                .containsExactlyInAnyOrderElementsOf(keys);
        assertThat(listConflicts(west, Map.of("key_prefix", "paged-12")))
                .extracting(ConflictJson::key)
                .isEqualTo(keys.subList(20, 30));
        assertThat(listConflicts(east, Map.of("key_prefix", "paged-"))).isEmpty();
        assertThat(exportConflicts(Map.of("since", start)))
                .filteredOn(line -> line.summary() == null)
                .map(ConflictExportLine::conflict)
                .containsExactlyInAnyOrderElementsOf(conflicts);
        assertThat(listConflicts(west, Map.of("key_prefix", "paged-", "origin", "west")))
                .isEmpty();
        assertThat(listConflicts(west, Map.of("key_prefix", "paged-", "until", start)))
                .isEmpty();
    }

    @Test
    void returnsRecordByIdAtEitherSite() {
        createConflicts(CLUSTER, List.of("by-id"), "older", "newer");
        ConflictJson expectedConflict =
                listConflicts(west, Map.of("key", "by-id")).getFirst();

        for (ApiClient client : List.of(east, west)) {
            assertThat(client.fetchJson(ApiRequest.get(ApiPaths.CONFLICT, expectedConflict.id()), ConflictJson.class))
                    .isEqualTo(expectedConflict);
            assertProblem(client, ApiRequest.get(ApiPaths.CONFLICT, "YQ.east.1"), ProblemCode.NOT_FOUND);
            assertProblem(client, ApiRequest.get(ApiPaths.CONFLICT, "malformed"), ProblemCode.INVALID_REQUEST);
            assertProblem(client, ApiRequest.get(ApiPaths.CONFLICT_PURGE), ProblemCode.METHOD_NOT_ALLOWED);
        }
    }

    @Test
    void restoreReplacesOnlyTheWinnerUnlessGivenCas() {
        String largeBody = "x".repeat(1 << 20);
        createConflicts(CLUSTER, List.of("restored"), largeBody, "newer");
        ConflictJson conflict =
                listConflicts(east, Map.of("scope", "all", "key", "restored")).getFirst();
        ApiRequest restore = ApiRequest.post(ApiPaths.CONFLICT_RESTORE, conflict.id());
        assertThat(Base64.getDecoder().decode(conflict.loser().bodyBase64()))
                .asString(UTF_8)
                .isEqualTo(largeBody);

        assertThat(east.fetchJson(restore, ConflictRestoreResult.class).replacedInLog())
                .isTrue();
        CLUSTER.waitForDocument("west", "restored", largeBody);
        long laterCas = CLUSTER.putDocument("east", "restored", "later").cas();

        assertProblem(east, restore, ProblemCode.PRECONDITION_FAILED);
        var result = east.fetchJson(restore.setHeader("If-Match", "\"" + laterCas + "\""), ConflictRestoreResult.class);
        assertThat(result.replacedInLog()).isFalse();
        assertThat(Base64.getDecoder().decode(result.replaced().bodyBase64()))
                .asString(UTF_8)
                .isEqualTo("later");
        assertThat(CLUSTER.getDocument("east", "restored")).isEqualTo(largeBody);
    }

    @Test
    void feedResumesFromItsCursorsWithTwoLargestBodies() {
        var request = ApiRequest.get(ApiPaths.CONFLICT_FEED).setParameter("cursor", "now");
        List<String> cursors = fetchLines(west, request, ConflictFeedLine.class).stream()
                .map(ConflictFeedLine::cursor)
                .toList();
        createConflicts(CLUSTER, List.of("largest"), "l".repeat(20 << 20), "w".repeat(20 << 20));
        CLUSTER.putDocument("west", "largest", "later");

        var lines = fetchLines(west, request.setParameter("cursor", String.join(",", cursors)), ConflictFeedLine.class);

        assertThat(lines.size()).isOne();
        ConflictJson conflict = lines.getFirst().conflict();
        assertThat(Base64.getDecoder().decode(conflict.loser().bodyBase64()))
                .hasSize(20 << 20)
                .startsWith('l');
        assertThat(Base64.getDecoder().decode(conflict.winner().bodyBase64()))
                .hasSize(20 << 20)
                .startsWith('w');
        assertThat(conflict.equals(
                        exportConflicts(Map.of("key", "largest")).getFirst().conflict()))
                .isTrue();
    }

    @Test
    void restoreRecreatesDeletedDocumentWithItsAttributes() {
        west.fetchBytes(
                ApiRequest.put(ApiPaths.DOCUMENT, "annotated").setBody("{}").setHeader(ApiHeaders.DOCUMENT_FLAGS, "7"));
        CLUSTER.waitForDocument("east", "annotated", "{}");
        CLUSTER.getLink().cutLink();
        east.fetchBytes(ApiRequest.put(ApiPaths.ATTRIBUTE, "annotated", "note").setBody("1"));
        west.fetchBytes(ApiRequest.delete(ApiPaths.DOCUMENT, "annotated"));
        CLUSTER.getLink().healLink();
        CLUSTER.assertSitesIdentical();

        west.fetchBytes(ApiRequest.post(
                ApiPaths.CONFLICT_RESTORE,
                listConflicts(west, Map.of("key", "annotated")).getFirst().id()));

        MetadataJson metadata = west.fetchJson(ApiRequest.get(ApiPaths.METADATA, "annotated"), MetadataJson.class);
        assertThat(metadata.deleted()).isFalse();
        assertThat(metadata.attributes()).containsOnlyKeys("note");
        assertThat(west.sendRequest(ApiRequest.get(ApiPaths.DOCUMENT, "annotated"))
                        .headers()
                        .firstValue(ApiHeaders.DOCUMENT_FLAGS))
                .hasValue("7");
    }

    @Test
    void restoreReplacesAnyNumberOfAttributes() {
        List<String> names =
                IntStream.range(0, 70).mapToObj(index -> "note" + index).toList();
        CLUSTER.putDocument("west", "many-attributes", "{}");
        CLUSTER.waitForDocument("east", "many-attributes", "{}");
        CLUSTER.getLink().cutLink();
        names.forEach(name -> east.fetchBytes(
                ApiRequest.put(ApiPaths.ATTRIBUTE, "many-attributes", name).setBody("1")));
        names.forEach(name -> west.fetchBytes(ApiRequest.put(ApiPaths.ATTRIBUTE, "many-attributes", "west" + name)
                .setBody("2")));
        CLUSTER.getLink().healLink();
        CLUSTER.assertSitesIdentical();
        ConflictJson lastLoser = listConflicts(west, Map.of("key", "many-attributes")).stream()
                .max(Comparator.comparingLong(
                        conflict -> conflict.loser().version().timestamp()))
                .orElseThrow();

        east.fetchBytes(ApiRequest.post(ApiPaths.CONFLICT_RESTORE, lastLoser.id()));

        MetadataJson metadata =
                east.fetchJson(ApiRequest.get(ApiPaths.METADATA, "many-attributes"), MetadataJson.class);
        assertThat(metadata.attributes()).containsOnlyKeys(names);
    }

    @Test
    void restoreKeepsAttributeWithLongestName() {
        String name = "n".repeat(1024);
        CLUSTER.putDocument("west", "long-name", "{}");
        CLUSTER.waitForDocument("east", "long-name", "{}");
        CLUSTER.getLink().cutLink();
        east.fetchBytes(ApiRequest.put(ApiPaths.ATTRIBUTE, "long-name", name).setBody("1"));
        CLUSTER.putDocument("west", "long-name", "newer");
        CLUSTER.getLink().healLink();
        CLUSTER.assertSitesIdentical();

        west.fetchBytes(ApiRequest.post(
                ApiPaths.CONFLICT_RESTORE,
                listConflicts(west, Map.of("key", "long-name")).getFirst().id()));

        MetadataJson metadata = west.fetchJson(ApiRequest.get(ApiPaths.METADATA, "long-name"), MetadataJson.class);
        assertThat(metadata.attributes()).containsOnlyKeys(name);
    }

    @Test
    void exportIsCompleteOnlyOnceUntilHasPassed() {
        int clockSkewBoundSeconds = 5;
        Instant until = Instant.now().plusSeconds(3);

        assertThat(exportConflicts(Map.of("key", "none", "until", until.toString()))
                        .getLast()
                        .summary()
                        .complete())
                .isTrue();
        assertThat(Instant.now()).isAfter(until.plusSeconds(clockSkewBoundSeconds));
        assertThat(exportConflicts(Map.of(
                                "key", "none", "until", until.plusSeconds(3600).toString()))
                        .getLast()
                        .summary()
                        .notes())
                .anyMatch(note -> note.startsWith("until is ahead"));
    }

    @Test
    void purgeIsAuditedDeclaredInExportsAndNeverTurnsLoserIntoApplied() {
        createConflicts(CLUSTER, List.of("export-purged", "export-kept"), "older", "newer");
        long loserTimestamp = listConflicts(west, Map.of("key", "export-purged"))
                .getFirst()
                .loser()
                .version()
                .timestamp();

        try (var client = ApiClient.forNode(CLUSTER.getClusterFile(), NodeName.parse("west-1"))) {
            assertProblem(client, ApiRequest.post(ApiPaths.CONFLICT_PURGE), ProblemCode.INVALID_REQUEST);
            var purge = ApiRequest.post(ApiPaths.CONFLICT_PURGE)
                    .setParameters(Map.of("key_prefix", "export-p", "until", "0s"));
            assertThat(client.fetchJson(purge, PurgeResult.class).purgedCount()).isOne();
        }

        var lines = exportConflicts(Map.of("key_prefix", "export-"));
        assertThat(lines).hasSize(2);
        assertThat(lines.getFirst().conflict().key()).isEqualTo("export-kept");
        assertThat(lines.getLast().summary().purgedRanges())
                .extracting(ConflictExportLine.PurgedRange::recordCount)
                .containsExactly(1L);
        assertThat(CLUSTER.getNode("west-1").readLogTail())
                .contains("username=admin", ApiPaths.CONFLICT_PURGE, "status=200");
        assertProblem(
                east,
                ApiRequest.get(ApiPaths.VERDICT, "export-purged").setParameter("timestamp", loserTimestamp),
                ProblemCode.PURGED);
    }

    @Test
    void queriesSayWhenSiteIsUnreachable() {
        CLUSTER.getLink().cutLink();

        ConflictPage page =
                east.fetchJson(ApiRequest.get(ApiPaths.CONFLICTS).setParameter("scope", "all"), ConflictPage.class);
        var lines = exportConflicts(Map.of());

        assertThat(page.notes()).singleElement().asString().startsWith("leaders at west are unreachable");
        assertThat(lines.getLast().summary().complete()).isFalse();
    }

    @Test
    void listsLoserAtItsWritersSiteByDefault() {
        createConflicts(CLUSTER, List.of("default-scope"), "older", "newer");

        ConflictPage page = east.fetchJson(
                ApiRequest.get(ApiPaths.CONFLICTS).setParameter("key", "default-scope"), ConflictPage.class);

        assertThat(page.conflicts()).extracting(ConflictJson::lostAt).containsExactly("west");
    }

    @Test
    void lastPageDeclaresRecordsThatEarlierPageSkipped() {
        createConflicts(CLUSTER, List.of("gap-1"), "older", "newer");
        CLUSTER.getLink().cutLink();
        for (String key : List.of("gap-2", "gap-3")) {
            CLUSTER.putDocument("west", key, "older");
            CLUSTER.putDocument("east", key, "newer");
        }
        CLUSTER.getLink().healLink();
        CLUSTER.assertSitesIdentical();
        var request = ApiRequest.get(ApiPaths.CONFLICTS)
                .setParameter("key_prefix", "gap-")
                .setParameter("scope", "all");

        CLUSTER.getLink().cutLink();
        ConflictPage firstPage = east.fetchJson(request.setParameter("limit", 1), ConflictPage.class);
        CLUSTER.getLink().healLink();
        CLUSTER.waitUntilHealthy();
        ConflictPage lastPage = east.fetchJson(
                request.setParameter("limit", 10).setParameter("cursor", firstPage.nextCursor()), ConflictPage.class);

        assertThat(firstPage.conflicts()).extracting(ConflictJson::key).containsExactly("gap-2");
        assertThat(lastPage.conflicts()).extracting(ConflictJson::key).containsExactly("gap-3");
        assertThat(lastPage.notes()).singleElement().asString().startsWith("an earlier page lacks");
    }

    @Test
    void listsRecordThatTakesLongToCrossLink() {
        createConflicts(CLUSTER, List.of("slow-link"), "l".repeat(1 << 20), "w".repeat(1 << 20));
        CLUSTER.runTwinsite("link", "set", "--bandwidth=1Mbit").assertSuccess();

        assertThat(listConflicts(east, Map.of("key", "slow-link", "scope", "all"))
                        .size())
                .isOne();
    }

    @Test
    void concurrentReadersOfLargeRecordStopNoNode() {
        createConflicts(CLUSTER, List.of("popular"), "l".repeat(10 << 20), "w".repeat(10 << 20));
        String id = listConflicts(west, Map.of("key", "popular")).getFirst().id();
        var request = createWestRequest(ApiPaths.CONFLICTS + "/" + id);

        try (var client =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
            var responses = Stream.generate(() -> client.sendAsync(request, BodyHandlers.discarding()))
                    .limit(32)
                    .toList();

            assertThat(responses)
                    .map(response -> response.join().statusCode())
                    .contains(200)
                    .isSubsetOf(200, 503);
        }
        assertThat(List.of("west-1", "west-2", "west-3"))
                .allMatch(name -> CLUSTER.getNode(name).isRunning());
    }

    @Test
    void stalledExportsBlockNoOtherExport() throws IOException, InterruptedException {
        List<String> keys =
                IntStream.range(0, 80).mapToObj(index -> "stalled-" + index).toList();
        createConflicts(CLUSTER, keys, "l".repeat(200_000), "w".repeat(200_000));
        String path = ApiPaths.CONFLICT_EXPORT + "?scope=site&key_prefix=";
        var client =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
        try {
            for (int index = 0; index < 2; index++) {
                var stalled = client.send(createWestRequest(path + "stalled-"), BodyHandlers.ofInputStream());
                assertThat(stalled.body().readNBytes(1000)).hasSize(1000);
            }

            Map.of("absent-", 0, "stalled-", keys.size())
                    .forEach((prefix, recordCount) -> assertThat(
                                    client.sendAsync(createWestRequest(path + prefix), BodyHandlers.ofString())
                                            .thenApply(response -> response.body()
                                                    .lines()
                                                    .filter(line -> !line.isBlank())
                                                    .count()))
                            .succeedsWithin(Duration.ofSeconds(20))
                            .isEqualTo(recordCount + 1L));
        } finally {
            client.shutdownNow();
        }
    }

    @Test
    void partialPurgeIsAmbiguous() {
        createConflicts(CLUSTER, List.of("partial-purge"), "older", "newer");
        CLUSTER.getLink().cutLink();

        var purge = ApiRequest.post(ApiPaths.CONFLICT_PURGE)
                .setParameters(Map.of("key", "partial-purge", "until", "0s", "scope", "all"));
        assertThat(assertProblem(east, purge, ProblemCode.AMBIGUOUS)).contains("leaders at west are unreachable");
    }

    @Test
    void agesIgnoreWrongClockOfAnsweringNode() {
        createConflicts(CLUSTER, List.of("recent"), "older", "newer");
        CLUSTER.runTwinsite("node", "clock", "west-1", "--offset=60d").assertSuccess();
        try (var node = ApiClient.forNode(CLUSTER.getClusterFile(), NodeName.parse("west-1"))) {
            var purge = ApiRequest.post(ApiPaths.CONFLICT_PURGE).setParameters(Map.of("key", "recent", "until", "30d"));

            assertThat(node.fetchJson(purge, PurgeResult.class).purgedCount()).isZero();
            assertProblem(node, purge.setParameter("until", "-30d"), ProblemCode.INVALID_REQUEST);
            assertThat(listConflicts(node, Map.of("key", "recent", "since", "1h")))
                    .hasSize(1);
        } finally {
            CLUSTER.runTwinsite("node", "clock", "west-1", "--offset=0s").assertSuccess();
            CLUSTER.waitUntilHealthy();
        }
    }

    @Test
    void leaderWithoutMajorityClaimsNeitherCompletenessNorAbsence() {
        var explanation = west.fetchJson(ApiRequest.get(ApiPaths.EXPLAIN, "a"), Explanation.class);
        String leader = explanation.sites().getLast().leader();
        List<ApiRequest> requests = List.of(
                ApiRequest.get(ApiPaths.CONFLICTS).setParameters(Map.of("key", "a", "scope", "site")),
                ApiRequest.get(ApiPaths.CONFLICT, "YQ.east.1"),
                ApiRequest.get(ApiPaths.CONFLICT_FEED).setParameter("partitions", explanation.partition()),
                ApiRequest.get(ApiPaths.CHANGES).setParameter("partitions", explanation.partition()));

        try (var node = ApiClient.forNode(CLUSTER.getClusterFile(), NodeName.parse(leader))) {
            node.fetchBytes(requests.getFirst());
            Stream.of("west-1", "west-2", "west-3")
                    .filter(name -> !name.equals(leader))
                    .forEach(name -> CLUSTER.getNode(name).pause());

            assertThat(requests.stream()
                            .gather(Gatherers.mapConcurrent(
                                    requests.size(),
                                    request -> node.sendRequest(request).statusCode())))
                    .containsOnly(ProblemCode.UNAVAILABLE.getHttpStatus());
        }
    }

    @Test
    void restoreRefusesWhileOtherSiteMayHaveNewerWrite() {
        createConflicts(CLUSTER, List.of("in-transit"), "older", "newer");
        var restore = ApiRequest.post(
                ApiPaths.CONFLICT_RESTORE,
                listConflicts(west, Map.of("key", "in-transit")).getFirst().id());
        CLUSTER.runTwinsite("replication", "pause").assertSuccess();
        try {
            CLUSTER.putDocument("west", "in-transit", "newest");
            assertThat(assertProblem(east, restore, ProblemCode.PRECONDITION_FAILED))
                    .contains("west has a newer write");
        } finally {
            CLUSTER.runTwinsite("replication", "resume").assertSuccess();
        }
        CLUSTER.waitForDocument("east", "in-transit", "newest");

        CLUSTER.getLink().cutLink();
        assertProblem(west, restore.setHeader("If-Match", "*"), ProblemCode.UNAVAILABLE);
        west.fetchBytes(restore.setParameter("ignore_other_site", true));
        assertThat(CLUSTER.getDocument("west", "in-transit")).isEqualTo("older");
    }

    private static HttpRequest createWestRequest(String path) {
        return ApiAssertions.createRawRequest(CLUSTER.getClusterFile(), "west-1", path);
    }

    private List<ConflictExportLine> exportConflicts(Map<String, String> filter) {
        return fetchLines(
                east,
                ApiRequest.get(ApiPaths.CONFLICT_EXPORT).setParameters(filter).setParameter("scope", "all"),
                ConflictExportLine.class);
    }

    private static List<ConflictJson> listConflicts(ApiClient client, Map<String, String> filter) {
        ApiRequest request = ApiRequest.get(ApiPaths.CONFLICTS)
                .setParameter("scope", "site")
                .setParameters(filter)
                .setParameter("limit", 70);
        var conflicts = new ArrayList<ConflictJson>();
        while (true) {
            ConflictPage page = client.fetchJson(request, ConflictPage.class);
            conflicts.addAll(page.conflicts());
            if (page.nextCursor() == null) {
                return conflicts;
            }
            request.setParameter("cursor", page.nextCursor());
        }
    }
}
