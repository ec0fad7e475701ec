package io.twinsite.distribution;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.distribution.fixture.TestCluster;
import io.twinsite.protocol.http.ApiPaths;
import io.twinsite.protocol.http.ConflictJson;
import io.twinsite.protocol.http.Explanation;
import io.twinsite.tools.api.ApiRequest;
import java.util.Base64;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class Release040DataIT extends DataCompatibilityIT {
    @RegisterExtension
    static final TestCluster CLUSTER = createCluster("0.4.0");

    private static final String COLLECTION = "fleet.pallets";
    private static final String EXPIRY_TIME = "2100-01-01T00:00:00Z";
    private static final long SOURCE_TIMESTAMP = 1_700_000_000_000_000_000L;

    Release040DataIT() {
        super(CLUSTER);
    }

    @ParameterizedTest
    @ValueSource(strings = {"east", "west"})
    void readsOneKeyInTwoCollections(String site) {
        var request = ApiRequest.get(ApiPaths.DOCUMENT, "attributed").setParameter("collection", COLLECTION);

        assertThat(CLUSTER.getClient(site).fetchResponse(request).body())
                .asString(UTF_8)
                .isEqualTo("in-collection");
        assertThat(CLUSTER.getDocument(site, "attributed")).isEqualTo("body");
    }

    @ParameterizedTest
    @ValueSource(strings = {"east", "west"})
    void readsExpiryTimeAndExpiredDocument(String site) {
        assertThat(getMetadata(site, "expiring").expiresAt()).isEqualTo(EXPIRY_TIME);
        assertThat(getMetadata(site, "expired").deleted()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {"east", "west"})
    void readsMigratedWriteAndDeleteWithSourceTimestamp(String site) {
        var tombstone = getMetadata(site, "migrated-delete");

        assertThat(CLUSTER.getDocument(site, "migrated")).isEqualTo("\"copied\"");
        assertThat(getMetadata(site, "migrated").version().timestamp()).isEqualTo(SOURCE_TIMESTAMP);
        assertThat(tombstone.deleted()).isTrue();
        assertThat(tombstone.version().timestamp()).isEqualTo(SOURCE_TIMESTAMP);
    }

    @Test
    void readsConflictRecordWithCollectionAndExpiryTime() {
        var request = ApiRequest.get(ApiPaths.EXPLAIN, "conflicted").setParameter("collection", COLLECTION);

        var explanation = CLUSTER.getClient("west").fetchJson(request, Explanation.class);

        assertThat(explanation.conflicts()).singleElement().satisfies(conflict -> {
            assertThat(conflict.collection()).isEqualTo(COLLECTION);
            assertThat(conflict.loser().expiresAt()).isEqualTo(EXPIRY_TIME);
            assertThat(Base64.getDecoder().decode(conflict.loser().bodyBase64()))
                    .asString(UTF_8)
                    .isEqualTo("expiring-loser");
        });
    }

    @Test
    void verifiesBackup() {
        String backups =
                CLUSTER.getLocalCluster().getDirectory().resolve("backups").toString();

        var result = CLUSTER.runTwinsite("backup", "list", backups, "--verify").assertSuccess();

        assertThat(result.stdout()).containsPattern("complete .* 207 +- +2 ");
    }

    /** Four more documents, and each site's list of collections. */
    @Override
    long getExpectedDocumentCount() {
        return super.getExpectedDocumentCount() + 6;
    }

    @Override
    ConflictJson.BodyState getExpectedWinnerBodyState() {
        return ConflictJson.BodyState.PRESENT;
    }
}
