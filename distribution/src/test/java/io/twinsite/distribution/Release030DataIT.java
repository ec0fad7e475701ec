package io.twinsite.distribution;

import io.twinsite.distribution.fixture.TestCluster;
import io.twinsite.protocol.http.ConflictJson;
import org.junit.jupiter.api.extension.RegisterExtension;

class Release030DataIT extends DataCompatibilityIT {
    @RegisterExtension
    static final TestCluster CLUSTER = createCluster("0.3.0");

    Release030DataIT() {
        super(CLUSTER);
    }

    @Override
    ConflictJson.BodyState getExpectedWinnerBodyState() {
        return ConflictJson.BodyState.PRESENT;
    }
}
