package io.twinsite.distribution;

import io.twinsite.distribution.fixture.TestCluster;
import org.junit.jupiter.api.extension.RegisterExtension;

class Release011DataIT extends DataCompatibilityIT {
    @RegisterExtension
    static final TestCluster CLUSTER = createCluster("0.1.1");

    Release011DataIT() {
        super(CLUSTER);
    }
}
