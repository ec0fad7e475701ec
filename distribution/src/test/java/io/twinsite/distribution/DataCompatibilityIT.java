package io.twinsite.distribution;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.distribution.fixture.Commands;
import io.twinsite.distribution.fixture.TestCluster;
import io.twinsite.protocol.http.ApiHeaders;
import io.twinsite.protocol.http.ApiPaths;
import io.twinsite.protocol.http.ConflictJson;
import io.twinsite.protocol.http.Explanation;
import io.twinsite.protocol.http.MetadataJson;
import io.twinsite.protocol.http.SiteStatus;
import io.twinsite.tools.api.ApiRequest;
import java.util.Base64;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Starts this build on the data directories of a killed cluster of a release. The script next to the archive wrote them. */
abstract class DataCompatibilityIT {
    private static final int SHIPMENT_COUNT = 200;

    private final TestCluster testCluster;

    DataCompatibilityIT(TestCluster testCluster) {
        this.testCluster = testCluster;
    }

    static TestCluster createCluster(String release) {
        // The archives' tombstones age with the calendar.
        return new TestCluster("--partitions=4", "--set=tombstone_retention=10000d")
                .setDataArchive(
                        Commands.CHECKOUT.resolve("distribution/src/test/data-directories/" + release + ".tar.gz"));
    }

    long getExpectedDocumentCount() {
        return SHIPMENT_COUNT + 5;
    }

    ConflictJson.BodyState getExpectedWinnerBodyState() {
        return ConflictJson.BodyState.NOT_RECORDED;
    }

    @ParameterizedTest
    @ValueSource(strings = {"east", "west"})
    void readsRawAndCompressedBodies(String site) {
        for (int number = 1; number <= SHIPMENT_COUNT; number++) {
            assertThat(testCluster.getDocument(site, "shipment-" + number))
                    .isEqualTo("{\"number\":%d,\"route\":\"%s\"}", number, "Rotterdam Chicago ".repeat(450));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"east", "west"})
    void readsFlagsAttributesAndTombstone(String site) {
        var response = testCluster.getClient(site).fetchResponse(ApiRequest.get(ApiPaths.DOCUMENT, "attributed"));
        var attributes = getMetadata(site, "attributed").attributes();

        assertThat(response.headers().firstValue(ApiHeaders.DOCUMENT_FLAGS)).contains("7");
        assertThat(attributes.get("owner")).hasToString("\"dispatch\"");
        assertThat(attributes.containsKey("_import")).isEqualTo(site.equals("east"));
        assertThat(getMetadata(site, "deleted").deleted()).isTrue();
    }

    @Test
    void readsConflictRecord() {
        var explanation = testCluster
                .getClient("west")
                .fetchJson(ApiRequest.get(ApiPaths.EXPLAIN, "conflicted"), Explanation.class);

        assertThat(explanation.conflicts())
                .extracting(conflict ->
                        new String(Base64.getDecoder().decode(conflict.loser().bodyBase64()), UTF_8))
                .containsExactly("loser");
        assertThat(explanation.conflicts().getFirst().winner().bodyState()).isEqualTo(getExpectedWinnerBodyState());
    }

    @Test
    void shipsFlushedAndUnflushedBacklog() {
        testCluster.waitForDocument("west", "backlog", "flushed-backlog");
        testCluster.waitForDocument("west", "unflushed", "wal-only");
    }

    @Test
    void appliesQueuedWritesAndConvergesWithoutRebuildingAnyNode() {
        testCluster.waitForDocument("east", "locked", "queued-local");

        testCluster.assertSitesIdentical();
        assertThat(getMetadata("west", "locked").vector().east()).isPositive();
        assertThat(testCluster.getStatus().sites())
                .extracting(SiteStatus::documentCount)
                .containsOnly(getExpectedDocumentCount());
        var cluster = testCluster.getLocalCluster();
        assertThat(cluster.getNodeNames())
                .allSatisfy(name -> assertThat(cluster.getDataDirectory(name).resolve("quarantine"))
                        .doesNotExist());
    }

    MetadataJson getMetadata(String site, String key) {
        return testCluster.getClient(site).fetchJson(ApiRequest.get(ApiPaths.METADATA, key), MetadataJson.class);
    }
}
