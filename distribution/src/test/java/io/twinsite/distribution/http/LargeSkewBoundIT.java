package io.twinsite.distribution.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.distribution.fixture.TestCluster;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class LargeSkewBoundIT {
    private static final int BOUND_SECONDS = 25;

    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster("--set=clock_skew_bound=" + BOUND_SECONDS + "s");

    @Test
    void exportUntilPresentTimeWaitsForBound() {
        Instant until = Instant.now();

        CLUSTER.runTwinsite("conflicts", "export", "--until=" + until).assertSuccess();

        assertThat(Instant.now()).isAfter(until.plusSeconds(BOUND_SECONDS));
    }
}
