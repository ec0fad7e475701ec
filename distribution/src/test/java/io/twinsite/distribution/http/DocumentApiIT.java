package io.twinsite.distribution.http;

import static io.twinsite.distribution.http.ApiAssertions.assertProblem;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.distribution.fixture.Conditions;
import io.twinsite.distribution.fixture.TestCluster;
import io.twinsite.model.Attributes;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.Content;
import io.twinsite.model.Limits;
import io.twinsite.protocol.config.Credentials;
import io.twinsite.protocol.config.NodeName;
import io.twinsite.protocol.config.Role;
import io.twinsite.protocol.http.ApiPaths;
import io.twinsite.protocol.http.ConflictJson;
import io.twinsite.protocol.http.Explanation;
import io.twinsite.protocol.http.LockResult;
import io.twinsite.protocol.http.MetadataJson;
import io.twinsite.protocol.http.ProblemCode;
import io.twinsite.protocol.http.VectorJson;
import io.twinsite.protocol.http.VerdictResult;
import io.twinsite.protocol.http.VerdictResult.Verdict;
import io.twinsite.protocol.http.WriteResult;
import io.twinsite.protocol.scan.PartitionPage;
import io.twinsite.tools.api.ApiClient;
import io.twinsite.tools.api.ApiRequest;
import io.twinsite.tools.local.ManagedProcess;
import java.net.URI;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DocumentApiIT {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster();

    private final ApiClient east = CLUSTER.getClient("east");

    @ParameterizedTest
    @ValueSource(strings = {"east-1", "east-2", "east-3"})
    void everyNodeStoresLargestBodyByteForByte(String node) {
        String key = "dock/7 + ü?#%";
        byte[] body = new byte[Limits.MAX_BODY_BYTES];
        new Random(node.hashCode()).nextBytes(body);

        try (var client = ApiClient.forNode(CLUSTER.getClusterFile(), NodeName.parse(node))) {
            WriteResult result = client.fetchJson(createPut(key).setBody(body), WriteResult.class);
            var response = client.fetchResponse(ApiRequest.get(ApiPaths.DOCUMENT, key));

            assertThat(Arrays.mismatch(response.body(), body)).isNegative();
            assertThat(response.headers().firstValue("ETag")).contains("\"" + result.cas() + "\"");
        }
    }

    @Test
    void refusesInputBeyondLimitsAndKeepsDocument() {
        CLUSTER.putDocument("east", "limits", "kept");

        assertThat(assertProblem(
                        east, createPut("limits").setBody(new byte[Limits.MAX_BODY_BYTES + 1]), ProblemCode.TOO_LARGE))
                .contains("body_bytes=20971521, limit=20971520");
        assertThat(assertProblem(east, createPut("k".repeat(251)), ProblemCode.INVALID_REQUEST))
                .contains("key_bytes=251, limit=250");
        assertThat(assertProblem(
                        east,
                        ApiRequest.post(ApiPaths.LOCK, "limits").setParameter("ttl", "31s"),
                        ProblemCode.INVALID_REQUEST))
                .contains("ttl=31s");
        assertProblem(
                east,
                ApiRequest.put(ApiPaths.ATTRIBUTE, "limits", "note").setBody("1, \"injected\": 2"),
                ProblemCode.INVALID_REQUEST);
        assertProblem(
                east, ApiRequest.put(ApiPaths.ATTRIBUTE, "limits", "_vv").setBody("{}"), ProblemCode.INVALID_REQUEST);
        assertThat(CLUSTER.getDocument("east", "limits")).isEqualTo("kept");
    }

    @Test
    void refusesPartialPut() {
        CLUSTER.putDocument("east", "partial", "whole");

        assertProblem(
                east, createPut("partial").setHeader("Content-Range", "bytes 4-4/5"), ProblemCode.INVALID_REQUEST);

        assertThat(CLUSTER.getDocument("east", "partial")).isEqualTo("whole");
    }

    @Test
    void conditionalWritesRequireCurrentState() {
        assertProblem(east, createPut("conditional").setHeader("If-Match", "*"), ProblemCode.PRECONDITION_FAILED);
        long cas = east.fetchJson(createPut("conditional").setHeader("If-None-Match", "*"), WriteResult.class)
                .cas();

        assertProblem(east, createPut("conditional").setHeader("If-None-Match", "*"), ProblemCode.PRECONDITION_FAILED);
        ApiRequest replace = createPut("conditional").setHeader("If-Match", "\"" + cas + "\"");
        assertThat(east.fetchJson(replace, WriteResult.class).cas()).isGreaterThan(cas);
        assertProblem(east, replace, ProblemCode.PRECONDITION_FAILED);
    }

    @Test
    void lockAndDeleteIgnoreNoCondition() {
        assertProblem(
                east,
                ApiRequest.delete(ApiPaths.DOCUMENT, "guarded").setHeader("If-None-Match", "*"),
                ProblemCode.INVALID_REQUEST);
        long cas = CLUSTER.putDocument("east", "guarded", "body").cas();

        assertProblem(
                east,
                ApiRequest.post(ApiPaths.LOCK, "guarded").setHeader("If-Match", "\"1\""),
                ProblemCode.PRECONDITION_FAILED);
        assertThat(getMetadata("guarded").locked()).isFalse();
        east.fetchBytes(ApiRequest.post(ApiPaths.LOCK, "guarded").setHeader("If-Match", "\"" + cas + "\""));
        assertThat(getMetadata("guarded").locked()).isTrue();
    }

    @Test
    void lockWithStaleConditionIsInvisibleToReaders() {
        CLUSTER.putDocument("east", "stale", "body");
        var lock = ApiRequest.post(ApiPaths.LOCK, "stale").setHeader("If-Match", "\"1\"");

        var attempts = CompletableFuture.runAsync(
                () -> {
                    for (int count = 0; count < 100; count++) {
                        assertProblem(east, lock, ProblemCode.PRECONDITION_FAILED);
                    }
                },
                Thread::startVirtualThread);

        while (!attempts.isDone()) {
            assertThat(getMetadata("stale").locked()).isFalse();
        }
        attempts.join();
    }

    @Test
    void tombstoneHasMetadataButNoBody() {
        CLUSTER.putDocument("east", "deleted", "body");

        WriteResult delete = east.fetchJson(ApiRequest.delete(ApiPaths.DOCUMENT, "deleted"), WriteResult.class);

        assertProblem(east, ApiRequest.get(ApiPaths.DOCUMENT, "deleted"), ProblemCode.NOT_FOUND);
        assertThat(getMetadata("deleted"))
                .isEqualTo(new MetadataJson(
                        delete.version(),
                        new VectorJson(delete.version().timestamp(), 0),
                        Long.toString(delete.cas()),
                        true,
                        false,
                        null,
                        Map.of()));
    }

    @Test
    void deferredWritesLoseToLockHolder() {
        CLUSTER.putDocument("east", "locked", "initial");
        String token = east.fetchJson(ApiRequest.post(ApiPaths.LOCK, "locked"), LockResult.class)
                .token();
        assertProblem(east, ApiRequest.post(ApiPaths.LOCK, "locked"), ProblemCode.LOCKED);
        assertThat(getMetadata("locked").cas()).isEqualTo("18446744073709551615");

        assertThat(east.sendRequest(createPut("locked").setHeader("Prefer", "respond-async"))
                        .statusCode())
                .isEqualTo(202);
        var waitingWrite =
                CompletableFuture.supplyAsync(() -> east.sendRequest(createPut("locked")), Thread::startVirtualThread);
        Conditions.waitUntil(
                "both writes are queued",
                () -> explainKey("locked").sites().getFirst().queuedWriteCount() == 2);
        east.fetchBytes(createPut("locked").setHeader("Lock-Token", token).setBody("scan"));

        assertThat(waitingWrite.join().statusCode()).isEqualTo(409);
        assertThat(CLUSTER.getDocument("east", "locked")).isEqualTo("scan");
        assertThat(explainKey("locked").conflicts())
                .extracting(ConflictJson::lostAt)
                .containsExactly("east", "east");
    }

    @Test
    void queuedContentWriteLosesToLockHolder() {
        String token = createLockedDocument("loaded");
        var body = new ByteWriter();
        body.writeByte(PartitionPage.FORMAT_VERSION);
        new Content(0, Content.RAW, "stale".getBytes(UTF_8), Attributes.EMPTY.withAttribute("route", "1"))
                .writeTo(body);
        var request = ApiRequest.put(ApiPaths.CONTENT, "loaded").setBody(body.toByteArray());
        var waitingWrite = CompletableFuture.supplyAsync(() -> east.sendRequest(request), Thread::startVirtualThread);
        waitUntilQueued("loaded", 1);

        east.fetchBytes(createPut("loaded").setHeader("Lock-Token", token).setBody("scan"));

        assertThat(waitingWrite.join().statusCode()).isEqualTo(409);
        assertThat(CLUSTER.getDocument("east", "loaded")).isEqualTo("scan");
    }

    @Test
    void logsRequestOfAcknowledgedWriteThatFails() {
        String token = createLockedDocument("held");
        east.fetchBytes(ApiRequest.delete(ApiPaths.DOCUMENT, "held").setHeader("Prefer", "respond-async"));
        east.fetchBytes(ApiRequest.put(ApiPaths.ATTRIBUTE, "held", "hold")
                .setHeader("Prefer", "respond-async")
                .setBody("true"));

        east.fetchBytes(ApiRequest.delete(ApiPaths.LOCK, "held").setHeader("Lock-Token", token));
        waitUntilQueued("held", 0);

        assertThat(explainKey("held").conflicts()).singleElement().satisfies(conflict -> {
            assertThat(conflict.loser().attributes()).containsOnlyKeys("hold");
            assertThat(conflict.loser().request().at("/operations/0/value").asText())
                    .isEqualTo("true");
        });
    }

    @Test
    void queuedWritesLeaveBuffersToLockHolder() {
        String token = createLockedDocument("contended");
        byte[] body = new byte[4 << 20];
        var waitingWrites = new ArrayList<CompletableFuture<Integer>>();
        for (int writeCount = 1; writeCount <= 26; writeCount++) {
            waitingWrites.add(CompletableFuture.supplyAsync(
                    () -> east.sendRequest(createPut("contended").setBody(body)).statusCode(),
                    Thread::startVirtualThread));
            waitUntilQueued("contended", writeCount);
        }

        east.fetchBytes(createPut("contended").setHeader("Lock-Token", token).setBody(body));

        assertThat(waitingWrites).map(CompletableFuture::join).containsOnly(409);
    }

    @Test
    void verdictIsPendingUntilRemoteLockIsReleased() {
        ApiClient west = CLUSTER.getClient("west");
        CLUSTER.putDocument("west", "dispatch", "initial");
        String token = west.fetchJson(ApiRequest.post(ApiPaths.LOCK, "dispatch"), LockResult.class)
                .token();
        WriteResult write = CLUSTER.putDocument("east", "dispatch", "loaded");

        Conditions.waitUntilAsserted(
                () -> assertThat(explainKey("dispatch").summary()).contains("not applied at west", "behind a lock"));
        assertThat(getVerdict("dispatch", write, "0s")).isEqualTo(Verdict.PENDING);
        west.fetchBytes(ApiRequest.delete(ApiPaths.LOCK, "dispatch").setHeader("Lock-Token", token));

        assertThat(getVerdict("dispatch", write, "30s")).isEqualTo(Verdict.APPLIED);
    }

    @Test
    void replacedWriteIsAppliedButTimestampThatWasNeverIssuedIsNot() {
        WriteResult replaced = CLUSTER.putDocument("east", "replaced", "first");
        CLUSTER.putDocument("east", "replaced", "second");
        var unissued = ApiRequest.get(ApiPaths.VERDICT, "replaced")
                .setParameter("timestamp", replaced.version().timestamp() - 1)
                .setParameter("wait", "30s");

        assertThat(getVerdict("replaced", replaced, "30s")).isEqualTo(Verdict.APPLIED);
        assertProblem(east, unissued, ProblemCode.NOT_RETAINED);
    }

    @Test
    void concurrentWriteIsPendingDuringOutageAndLostAfterIt() {
        CLUSTER.getLink().cutLink();
        WriteResult loser = CLUSTER.putDocument("east", "concurrent", "older");
        CLUSTER.putDocument("west", "concurrent", "newer");

        assertThat(getVerdict("concurrent", loser, "0s")).isEqualTo(Verdict.PENDING);
        CLUSTER.getLink().healLink();

        assertThat(getVerdict("concurrent", loser, "50s")).isEqualTo(Verdict.LOST);
    }

    @Test
    void localAttributeChangesOnlyCasAndUserAttributeChangesVersion() {
        WriteResult write = CLUSTER.putDocument("east", "imported", "{}");

        WriteResult imported = east.fetchJson(
                ApiRequest.put(ApiPaths.ATTRIBUTE, "imported", "_import")
                        .setHeader("If-Match", "\"" + write.cas() + "\"")
                        .setBody("{\"run\":1}"),
                WriteResult.class);
        WriteResult annotated = east.fetchJson(
                ApiRequest.put(ApiPaths.ATTRIBUTE, "imported", "note").setBody("\"fragile\""), WriteResult.class);

        assertThat(imported.version()).isEqualTo(write.version());
        assertThat(imported.cas()).isGreaterThan(write.cas());
        assertThat(annotated.version().timestamp())
                .isGreaterThan(write.version().timestamp());
        assertThat(getMetadata("imported").attributes()).hasToString("{_import={\"run\":1}, note=\"fragile\"}");
    }

    @Test
    void importerRoleMayChangeOnlyLocalAttributes() {
        CLUSTER.putDocument("east", "restricted", "{}");
        Credentials.User user = CLUSTER.getLocalCluster().getCredentials().getUser(Role.IMPORTER);
        URI url = CLUSTER.getClusterFile().sites().getFirst().nodes().getFirst().httpUrl();

        try (var importer = new ApiClient(List.of(url), user.username(), user.password(), null)) {
            importer.fetchBytes(
                    ApiRequest.put(ApiPaths.ATTRIBUTE, "restricted", "_import").setBody("1"));

            assertProblem(
                    importer,
                    ApiRequest.put(ApiPaths.ATTRIBUTE, "restricted", "note").setBody("1"),
                    ProblemCode.FORBIDDEN);
            assertProblem(importer, createPut("restricted"), ProblemCode.FORBIDDEN);
            assertProblem(importer, ApiRequest.post(ApiPaths.CONFLICT_PURGE), ProblemCode.FORBIDDEN);
        }
    }

    @Test
    void forwardsReadsToNewLeaderAfterKill() {
        assertReadsSurvive(ManagedProcess::kill);
    }

    @Test
    void forwardsReadsToNewLeaderAfterPause() {
        assertReadsSurvive(ManagedProcess::pause);
    }

    private static void assertReadsSurvive(Consumer<ManagedProcess> fault) {
        List<String> keys =
                IntStream.range(0, 30).mapToObj(index -> "forwarded-" + index).toList();
        keys.forEach(key -> CLUSTER.putDocument("east", key, key));

        try (var client = ApiClient.forNode(CLUSTER.getClusterFile(), NodeName.parse("east-1"))) {
            fault.accept(CLUSTER.getNode("east-2"));

            keys.forEach(key -> assertThat(client.sendRequest(ApiRequest.get(ApiPaths.DOCUMENT, key))
                            .body())
                    .asString(UTF_8)
                    .isEqualTo(key));
        }
    }

    private String createLockedDocument(String key) {
        CLUSTER.putDocument("east", key, "initial");
        return east.fetchJson(ApiRequest.post(ApiPaths.LOCK, key), LockResult.class)
                .token();
    }

    private void waitUntilQueued(String key, int writeCount) {
        Conditions.waitUntil(
                "queued_write_count=" + writeCount,
                () -> explainKey(key).sites().getFirst().queuedWriteCount() == writeCount);
    }

    private static ApiRequest createPut(String key) {
        return ApiRequest.put(ApiPaths.DOCUMENT, key).setBody("body");
    }

    private MetadataJson getMetadata(String key) {
        return east.fetchJson(ApiRequest.get(ApiPaths.METADATA, key), MetadataJson.class);
    }

    private Explanation explainKey(String key) {
        return east.fetchJson(ApiRequest.get(ApiPaths.EXPLAIN, key), Explanation.class);
    }

    private Verdict getVerdict(String key, WriteResult write, String wait) {
        var request = ApiRequest.get(ApiPaths.VERDICT, key)
                .setParameter("timestamp", write.version().timestamp())
                .setParameter("wait", wait);
        return east.fetchJson(request, VerdictResult.class).verdict();
    }
}
