package io.twinsite.distribution;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.distribution.fixture.TestCluster;
import io.twinsite.protocol.http.ApiPaths;
import io.twinsite.protocol.http.ChangeJson;
import io.twinsite.protocol.http.ConflictJson;
import io.twinsite.tools.api.ApiRequest;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class Release030DataIT extends DataCompatibilityIT {
    @RegisterExtension
    static final TestCluster CLUSTER = createCluster("0.3.0");

    Release030DataIT() {
        super(CLUSTER);
    }

    @Test
    void servesChangesThatItsRingsRetained() {
        var changes = new ArrayList<ChangeJson>();

        CLUSTER.getClient("east").streamJsonLines(ApiRequest.get(ApiPaths.CHANGES), ChangeJson.class, changes::add);

        assertThat(changes)
                .noneMatch(ChangeJson::coalesced)
                .filteredOn(change -> change.key().equals("attributed"))
                .extracting(ChangeJson::kind)
                .containsExactly(ChangeJson.Kind.PUT, ChangeJson.Kind.PUT, ChangeJson.Kind.IMPORT);
    }

    @Override
    ConflictJson.BodyState getExpectedWinnerBodyState() {
        return ConflictJson.BodyState.PRESENT;
    }
}
