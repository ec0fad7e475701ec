package io.twinsite.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.ClusterVersion;
import io.twinsite.model.CollectionName;
import io.twinsite.model.ConflictRecord;
import io.twinsite.model.Key;
import io.twinsite.model.Site;
import io.twinsite.partition.api.Condition;
import io.twinsite.partition.api.ConflictFilter;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.api.Update;
import io.twinsite.partition.testing.Requests;
import io.twinsite.partition.testing.TestSite;
import java.util.List;
import org.junit.jupiter.api.Test;

class CollectionTest {
    private static final Key DEFAULT_KEY = Key.of("pallet-7");
    private static final Key KEY = Key.of(CollectionName.parse("fleet.pallets"), "pallet-7");

    private final TestSite east = new TestSite(Site.EAST);

    @Test
    void refusesWriteUntilBothSitesReadCollections() {
        var clusterVersion = new ClusterVersion();
        east.getContext().setClusterVersion(clusterVersion);

        var refusal = east.executeRequest(Requests.createPut(KEY, "1")).getResponse(Response.Failure.class);
        east.putDocument(DEFAULT_KEY, "2");
        clusterVersion.activateVersion(ClusterVersion.COLLECTIONS);
        east.putDocument(KEY, "3");

        assertThat(refusal.message()).contains("cluster_version=3, required=4");
        assertThat(List.of(east.getBody(DEFAULT_KEY), east.getBody(KEY))).containsExactly("2", "3");
    }

    @Test
    void keepsLockAndConflictsApartFromDefaultCollectionAcrossFailover() {
        east.putDocument(KEY, "1");
        long token = east.lockDocument(KEY);
        east.executeRequest(Requests.createPut(KEY, "2"));

        east.failOver(0);
        east.putDocument(DEFAULT_KEY, "3");
        east.executeRequest(new Request.Write(KEY, new Update.Put(0, new byte[] {'4'}), Condition.ofCas(token)));

        assertThat(List.of(east.getBody(DEFAULT_KEY), east.getBody(KEY))).containsExactly("3", "4");
        assertThat(east.listConflicts()).extracting(ConflictRecord::key).containsExactly(KEY);
        assertThat(TestSite.listConflicts(east.getQueries(), ConflictFilter.ofKey(KEY), 10))
                .hasSize(1);
        assertThat(TestSite.listConflicts(east.getQueries(), ConflictFilter.ofKey(DEFAULT_KEY), 10))
                .isEmpty();
    }
}
