package io.twinsite.distribution.http;

import static io.twinsite.distribution.http.ApiAssertions.assertProblem;
import static io.twinsite.distribution.http.ApiAssertions.fetchLines;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.distribution.fixture.Conditions;
import io.twinsite.distribution.fixture.TestCluster;
import io.twinsite.model.Key;
import io.twinsite.protocol.http.ApiJson;
import io.twinsite.protocol.http.ApiPaths;
import io.twinsite.protocol.http.ChangeJson;
import io.twinsite.protocol.http.ConflictPage;
import io.twinsite.protocol.http.ConflictRestoreResult;
import io.twinsite.protocol.http.Problem;
import io.twinsite.protocol.http.ProblemCode;
import io.twinsite.tools.ToolException;
import io.twinsite.tools.api.ApiClient;
import io.twinsite.tools.api.ApiRequest;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class ExpiredCursorIT {
    private static final int PARTITION_COUNT = 4;
    private static final String[] EAST_NODES = {"east-1", "east-2", "east-3"};

    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster(
            "--partitions=" + PARTITION_COUNT,
            "--shards=1",
            "--set=tombstone_retention=1s",
            "--set=wal_size=8MiB",
            "--set=wal_segment_size=2MiB");

    @Test
    void conflictRestoreNeedsCasZeroOnceLaterDeleteIsPurged() {
        ApiClient client = CLUSTER.getClient("west");
        ApiAssertions.createConflicts(CLUSTER, List.of("restored"), "older", "newer");
        String id = client.fetchJson(
                        ApiRequest.get(ApiPaths.CONFLICTS).setParameter("key", "restored"), ConflictPage.class)
                .conflicts()
                .getFirst()
                .id();
        client.fetchBytes(ApiRequest.delete(ApiPaths.DOCUMENT, "restored"));
        Conditions.waitUntilAsserted(() -> ApiAssertions.assertProblem(
                client, ApiRequest.get(ApiPaths.METADATA, "restored"), ProblemCode.NOT_FOUND));
        var restore = ApiRequest.post(ApiPaths.CONFLICT_RESTORE, id).setParameter("dry_run", true);

        ApiAssertions.assertProblem(client, restore, ProblemCode.PRECONDITION_FAILED);
        for (String condition : List.of("*", "\"12345\"")) {
            ApiAssertions.assertProblem(
                    client, restore.setHeader("If-Match", condition), ProblemCode.PRECONDITION_FAILED);
        }
        assertThat(client.fetchJson(restore.setHeader("If-Match", "\"0\""), ConflictRestoreResult.class)
                        .replaced())
                .isNull();
    }

    @Test
    void refusesCursorBeforePurgedDeleteOnceRingHasLostIt() {
        ApiClient client = CLUSTER.getClient("east");
        String key = "purged";
        CLUSTER.putDocument("east", key, "{}");
        String beforeDelete = fetchLines(client, createRequest(key), ChangeJson.class)
                .getLast()
                .cursor();
        client.fetchBytes(ApiRequest.delete(ApiPaths.DOCUMENT, key));
        Conditions.waitUntilAsserted(
                () -> assertProblem(client, ApiRequest.get(ApiPaths.METADATA, key), ProblemCode.NOT_FOUND));
        ApiRequest resumption = createRequest(key).setParameter("cursor", beforeDelete);
        assertThat(fetchLines(client, resumption, ChangeJson.class))
                .extracting(ChangeJson::kind)
                .containsExactly(ChangeJson.Kind.DELETE);

        // A restart refills the feed from the last flush, which runs in the background.
        Conditions.waitUntilAsserted(() -> {
            fillLogAndRestartEast();
            assertExpired(client, resumption, key);
        });

        assertThat(fetchLines(client, resumption.setParameter("kinds", "put"), ChangeJson.class))
                .noneMatch(change -> change.key().equals(key));
        assertThat(fetchLines(client, createRequest(key), ChangeJson.class))
                .extracting(ChangeJson::key)
                .doesNotContain(key);
    }

    @Test
    void truncatesOpenResponseAndRefusesItsCursorAfterRebuild() {
        ApiClient client = CLUSTER.getClient("west");
        String key = "rebuilt";
        CLUSTER.putDocument("west", key, "{}");
        var changes = new CopyOnWriteArrayList<ChangeJson>();
        var following = CompletableFuture.supplyAsync(
                () -> client.streamJsonLines(
                        createRequest(key).setParameter("follow", true), ChangeJson.class, changes::add),
                Thread::startVirtualThread);
        Conditions.waitUntilAsserted(
                () -> assertThat(changes).extracting(ChangeJson::key).contains(key));

        CLUSTER.runTwinsite("site", "rebuild", "west", "--yes").assertSuccess();

        assertThat(following)
                .failsWithin(Conditions.TIMEOUT)
                .withThrowableOfType(ExecutionException.class)
                .withCauseInstanceOf(ToolException.class);
        assertExpired(
                client,
                createRequest(key).setParameter("cursor", changes.getLast().cursor()),
                key);
        List<ChangeJson> newChanges = fetchLines(client, createRequest(key), ChangeJson.class);
        assertThat(newChanges).extracting(ChangeJson::key).contains(key);
        assertThat(fetchLines(
                        client,
                        createRequest(key)
                                .setParameter("cursor", newChanges.getLast().cursor()),
                        ChangeJson.class))
                .isEmpty();
    }

    private static void fillLogAndRestartEast() {
        byte[] body = new byte[1 << 20];
        new SplittableRandom(1).nextBytes(body);
        for (int count = 0; count < 16; count++) {
            CLUSTER.getClient("east")
                    .fetchBytes(ApiRequest.put(ApiPaths.DOCUMENT, "filler").setBody(body));
        }
        Stream.of(EAST_NODES).forEach(CLUSTER::killAndDeleteRecentChanges);
        CLUSTER.startNodes(EAST_NODES);
        CLUSTER.waitUntilHealthy();
    }

    private static void assertExpired(ApiClient client, ApiRequest request, String key) {
        assertProblem(client, request, ProblemCode.CURSOR_EXPIRED);
        assertThat(ApiJson.fromBytes(client.sendRequest(request).body(), Problem.class)
                        .partitions())
                .containsExactly(getPartition(key));
    }

    private static ApiRequest createRequest(String key) {
        return ApiRequest.get(ApiPaths.CHANGES).setParameter("partitions", getPartition(key));
    }

    private static int getPartition(String key) {
        return Key.of(key).getPartition(PARTITION_COUNT);
    }
}
