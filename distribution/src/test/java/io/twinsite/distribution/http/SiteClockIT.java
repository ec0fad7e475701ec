package io.twinsite.distribution.http;

import static io.twinsite.distribution.fixture.Conditions.waitUntilAsserted;
import static io.twinsite.distribution.http.StatusAssertions.waitForAlert;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.distribution.fixture.TestCluster;
import io.twinsite.protocol.http.Alert;
import io.twinsite.protocol.http.ClockAcceptance;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** What an operator sees and does when most of a site's clocks are wrong. */
class SiteClockIT {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster();

    @Test
    void followsStepOnlyAfterAcceptanceAndCountsFutureVersionsAfterCorrection() {
        setEastOffsets(50, 50, 50);
        waitForAlert(CLUSTER, Alert.Cause.CLOCK_STEP, "site accept-time east");
        assertThat(CLUSTER.runTwinsite("site", "accept-time", "east")
                        .assertExitCode(1)
                        .stderr())
                .contains("will move forward by");
        CLUSTER.putDocument("east", "before-acceptance", "v1");

        ClockAcceptance acceptance = CLUSTER.runTwinsite("site", "accept-time", "east", "--yes", "--json")
                .assertSuccess()
                .parseJson(ClockAcceptance.class);
        CLUSTER.putDocument("east", "after-acceptance", "v1");
        CLUSTER.waitForDocument("west", "after-acceptance", "v1");
        setEastOffsets(0, 0, 0);

        assertThat(Duration.ofMillis(acceptance.stepMillis()))
                .isBetween(Duration.ofMinutes(49), Duration.ofMinutes(51));
        CLUSTER.waitUntilHealthy();
        waitUntilAsserted(() -> assertThat(CLUSTER.getStatus().sites())
                .map(site -> site.clocks().futureVersionCount())
                .containsExactly(1L, 1L));
        assertThat(CLUSTER.runTwinsite("status").stdout())
                .contains("FUTURE VERSIONS")
                .containsPattern("(?m)^west +3/3 .* 1$");
    }

    @Test
    void refusesAcceptanceWhileClocksDisagree() {
        setEastOffsets(0, 20, 40);
        waitUntilAsserted(
                () -> assertThat(CLUSTER.getStatus().getSite("east").clocks().stepMillis())
                        .isNull());

        waitForAlert(CLUSTER, Alert.Cause.CLOCKS_DISAGREE, "first_node=east-1");
        assertThat(CLUSTER.runTwinsite("site", "accept-time", "east", "--yes")
                        .assertExitCode(1)
                        .stderr())
                .contains("no majority");

        setEastOffsets(0, 0, 0);
        CLUSTER.waitUntilHealthy();
    }

    private static void setEastOffsets(int... offsetMinutes) {
        for (int index = 0; index < offsetMinutes.length; index++) {
            CLUSTER.runTwinsite("node", "clock", "east-" + (index + 1), "--offset=" + offsetMinutes[index] + "m")
                    .assertSuccess();
        }
    }
}
